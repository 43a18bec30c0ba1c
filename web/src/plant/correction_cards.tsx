import type { ComponentChildren, VNode } from "preact";
import { useState } from "preact/hooks";
import {
  ActionError,
  Button,
  TextField,
  takeSubmittedText,
} from "../common/controls";
import { formatDateTime } from "../common/format";
import { ApiError, sendRequest } from "../data/api";
import { correctIdCase } from "../data/bodies";
import { useAction } from "../data/use_action";

const ROUTE_ROLES = { inventory: "ingest", changes: "admin" } as const;

/** A request's body, or a function that computes it or rejects with an ApiError. */
type BodySource = BodyInit | (() => Promise<BodyInit>);

/** A collapsed card whose children post to one route of the live plant. */
function CorrectionCard(props: {
  title: string;
  route: keyof typeof ROUTE_ROLES;
  children: (postBody: (source: BodySource) => void) => ComponentChildren;
}): VNode {
  const action = useAction();
  const [time, setTime] = useState<string>();
  const postBody = (source: BodySource) =>
    action.runTask(async () => {
      setTime(undefined);
      const path = `v1/${props.route}`;
      const body = typeof source === "function" ? await source() : source;
      const response = await sendRequest(path, { method: "POST", body });
      setTime((await response.json()).time);
    });
  return (
    <details class="card correction">
      <summary>{props.title}</summary>
      <fieldset class="column" disabled={action.isPending}>
        {props.children(postBody)}
      </fieldset>
      {time && (
        <p role="status">
          Logged for {formatDateTime(time)}. If the plant cannot apply it, the
          object records the discrepancy "rejected change".
        </p>
      )}
      <ActionError
        error={action.error}
        forbiddenText={`This needs the role ${ROUTE_ROLES[props.route]}.`}
      />
    </details>
  );
}

function TextForm(props: {
  label: string;
  buttonText: string;
  onSubmit: (text: string) => void;
}): VNode {
  const [text, setText] = useState("");
  return (
    <form
      class="column"
      onSubmit={(event) => {
        const submitted = takeSubmittedText(event, "text");
        if (submitted !== "") props.onSubmit(submitted);
      }}
    >
      <TextField
        name="text"
        label={props.label}
        value={text}
        onChange={setText}
      />
      <Button type="submit">{props.buttonText}</Button>
    </form>
  );
}

/** A button that calls `onConfirm` only once `question` is confirmed. */
function ConfirmedButton(props: {
  label: string;
  question: string;
  onConfirm: () => void;
}): VNode {
  const [isAsking, setIsAsking] = useState(false);
  if (!isAsking)
    return <Button onClick={() => setIsAsking(true)}>{props.label}</Button>;
  return (
    <p class="row" role="alert">
      {props.question}
      <Button
        onClick={() => {
          setIsAsking(false);
          props.onConfirm();
        }}
      >
        Confirm
      </Button>
      <Button onClick={() => setIsAsking(false)}>Cancel</Button>
    </p>
  );
}

export function BodyCorrectionCard({ id }: { id: string }): VNode {
  const formatChange = (fields: object) =>
    JSON.stringify({ changes: [{ part: id, ...fields }] });
  return (
    <CorrectionCard title="Correct this body" route="changes">
      {(postBody) => (
        <>
          <TextForm
            label="Object that holds it"
            buttonText="Move body"
            onSubmit={(name) => postBody(formatChange({ move_to: name }))}
          />
          <ConfirmedButton
            label="Remove body from the plant"
            question={`Withdraw ${id} from the live twin?`}
            onConfirm={() => postBody(formatChange({ remove: true }))}
          />
        </>
      )}
    </CorrectionCard>
  );
}

export function ContentsCard({ object }: { object: string }): VNode {
  const formatInventory = (ids: string[]) =>
    JSON.stringify({ objects: { [object]: ids } });
  const readInventory = async (text: string) => {
    const ids = text.split(/[\s,;]+/).filter(Boolean);
    if (ids.length === 0)
      throw new ApiError(400, 'Enter at least one ID, or use "Set as empty".');
    return formatInventory(await correctIdCase(object, ids));
  };
  return (
    <CorrectionCard title="Correct the contents" route="inventory">
      {(postBody) => (
        <>
          <TextForm
            label="All IDs, from the exit backward"
            buttonText="Set contents"
            onSubmit={(text) => postBody(() => readInventory(text))}
          />
          <ConfirmedButton
            label="Set as empty"
            question={`Withdraw all bodies of ${object} from the live twin?`}
            onConfirm={() => postBody(formatInventory([]))}
          />
        </>
      )}
    </CorrectionCard>
  );
}

export function InventoryCard(): VNode {
  const [file, setFile] = useState<File>();
  return (
    <CorrectionCard title="Load an inventory" route="inventory">
      {(postBody) => (
        <>
          <label class="field">
            CSV file with the columns object and id
            <input
              type="file"
              onChange={(event) => setFile(event.currentTarget.files?.[0])}
            />
          </label>
          <Button disabled={!file} onClick={() => file && postBody(file)}>
            Load inventory
          </Button>
        </>
      )}
    </CorrectionCard>
  );
}
