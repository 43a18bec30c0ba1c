import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Card } from "./common/components";
import { Button, TextField, takeSubmittedText } from "./common/controls";
import { parseToken, signIn } from "./data/session";

export function SignInForm({ reason }: { reason: string }): VNode {
  const [text, setText] = useState("");
  const [error, setError] = useState(reason);
  const submitToken = (event: Event): void => {
    const token = parseToken(takeSubmittedText(event, "token"));
    if (token) signIn(token);
    else setError("This is not a token. Paste the content of a .token file.");
  };
  return (
    <Card title="Sign in" class="token-form">
      <form class="column" onSubmit={submitToken}>
        <TextField
          name="token"
          label="Token with the role read or plan"
          isSecret
          value={text}
          error={error || undefined}
          onChange={setText}
        />
        <Button type="submit">Sign in</Button>
        <p class="note">
          Signing out removes the token from this tab only. Other tabs, also
          those of other nodes, stay signed in until you close them or an
          administrator revokes the token.
        </p>
      </form>
    </Card>
  );
}
