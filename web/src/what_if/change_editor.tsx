import type { VNode } from "preact";
import { useMemo } from "preact/hooks";
import {
  Button,
  type FieldProps,
  SelectField,
  TextField,
} from "../common/controls";
import type { NameIndex } from "../plant/names";
import { CHANGE_KINDS, type ChangeFields } from "./form_fields";

export function ChangeEditor(props: {
  names: NameIndex;
  types: string[];
  fields: ChangeFields;
  getError: (name: keyof ChangeFields) => string | undefined;
  /** Called without an argument to remove the change. */
  onChange: (fields?: Partial<ChangeFields>) => void;
}): VNode {
  const { names, fields, onChange } = props;
  const bindField = (name: keyof ChangeFields, label: string): FieldProps => ({
    name,
    label,
    value: fields[name],
    error: props.getError(name),
    onChange: (value) => onChange({ [name]: value }),
  });
  const suggestions = useMemo(
    () => names.listMatches(fields.target).map(({ name }) => name),
    [names, fields.target],
  );
  return (
    <fieldset class="field-grid">
      <SelectField
        {...bindField("kind", "Change")}
        options={Object.entries(CHANGE_KINDS).map(([kind, [label]]) => [
          kind,
          label,
        ])}
      />
      <TextField
        {...bindField("value", "Value")}
        placeholder={CHANGE_KINDS[fields.kind][1]}
      />
      {fields.kind !== "watch" && (
        <>
          <TextField
            {...bindField("target", "Object or area")}
            suggestions={suggestions}
          />
          <SelectField
            {...bindField("type", "Of type")}
            options={["", ...props.types].map((type) => [type, type || "any"])}
          />
          <TextField
            {...bindField("after", "Start")}
            placeholder="30m or 10:00"
          />
          <TextField
            {...bindField("alternative", "In alternative")}
            placeholder="all"
          />
        </>
      )}
      <Button onClick={() => onChange()}>Remove</Button>
    </fieldset>
  );
}
