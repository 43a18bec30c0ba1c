import type { VNode } from "preact";
import { useMemo, useState } from "preact/hooks";
import { TextField, takeSubmittedText } from "../common/controls";
import { selectInPlant } from "../common/links";
import type { NameIndex } from "./names";

export function SearchForm(props: {
  names: NameIndex;
  /** The selected body's ID, if the plant has no such body. */
  unknownId?: string;
}): VNode {
  const { names, unknownId } = props;
  const [text, setText] = useState("");
  const matches = useMemo(() => names.listMatches(text), [names, text]);
  const isUnknown = unknownId === text.trim() && !names.findEntry(text);
  const error = useMemo(
    () =>
      isUnknown
        ? `No object, area or body is named "${unknownId}".${names.formatSuggestion(text)}`
        : undefined,
    [names, isUnknown, text],
  );
  const submitSearch = (event: Event): void => {
    const name = takeSubmittedText(event, "search");
    const entry = names.findEntry(name);
    selectInPlant(entry?.kind ?? "body", entry?.name ?? name);
  };
  return (
    <form class="search" onSubmit={submitSearch}>
      <TextField
        name="search"
        label="Search"
        placeholder="Find an object, area or body"
        value={text}
        suggestions={matches.map(({ name }) => name)}
        error={error}
        onChange={setText}
      />
    </form>
  );
}
