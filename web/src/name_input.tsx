import type { VNode } from "preact";
import { useId, useMemo } from "preact/hooks";
import type { PlantGeometry } from "./plant_geometry";

const MAX_SUGGESTION_COUNT = 12;

function findNames(geometry: PlantGeometry, text: string): string[] {
  const lowerCaseText = text.toLowerCase();
  const names: string[] = [];
  for (const entries of [geometry.areas, geometry.objects]) {
    for (const { name } of entries) {
      if (names.length === MAX_SUGGESTION_COUNT) return names;
      if (name.toLowerCase().includes(lowerCaseText)) names.push(name);
    }
  }
  return names;
}

/** A text field that suggests the names of areas and objects. */
export function NameInput(props: {
  geometry: PlantGeometry;
  label: string;
  value: string;
  onInput: (value: string) => void;
}): VNode {
  const { geometry, value } = props;
  const listId = useId();
  const names = useMemo(() => findNames(geometry, value), [geometry, value]);
  return (
    <>
      <input
        list={listId}
        aria-label={props.label}
        placeholder={props.label}
        value={value}
        onInput={(event) => props.onInput(event.currentTarget.value)}
      />
      <datalist id={listId}>
        {names.map((name) => (
          <option value={name} />
        ))}
      </datalist>
    </>
  );
}
