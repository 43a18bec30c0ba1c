import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { sendRequest } from "./api";
import { Card } from "./components";
import { NameInput } from "./name_input";
import type { PlantGeometry } from "./plant_geometry";
import type { Change } from "./types";

/** The label and an example value of each kind of change. */
const CHANGE_KINDS: Record<string, [string, string]> = {
  stop_for: ["Stop for", "30m"],
  cycle_time: ["Cycle time", "55s or -2s"],
  capacity: ["Capacity", "20 or +10"],
  count: ["AGVs or carriers", "12 or -3"],
  batch_size: ["Color batch size", "8"],
  rework_rate: ["Rework rate", "0.1 or *2"],
  scrap_rate: ["Scrap rate", "0.005 or *2"],
  overtime: ["Overtime", "1h"],
  calendar: ["Calendar", "a calendar's name"],
  variant_mix: ["Model mix", "sedan=60, suv=40"],
  color_mix: ["Color mix", "white=70, red=30"],
  mtbf: ["MTBF", "6h or *0.5"],
  mttr: ["MTTR", "5m or *2"],
  interval: ["Source interval", "60s"],
  travel_time: ["Travel time", "20s"],
  dwell_time: ["Oven dwell time", "30m"],
  watch: ["When does a body leave?", "a body's ID"],
};

interface ChangeFields {
  target: string;
  type: string;
  kind: string;
  value: string;
  after: string;
}

const EMPTY_CHANGE: ChangeFields = {
  target: "",
  type: "",
  kind: "stop_for",
  value: "",
  after: "",
};

/** Text that cannot be converted is sent as it is, for the server to refuse. */
function convertValue(kind: string, text: string): unknown {
  if (kind.endsWith("_mix")) {
    const entries = text.split(",").map((entry) => entry.split("="));
    return Object.fromEntries(
      entries.map(([name, weight]) => [name.trim(), Number(weight)]),
    );
  }
  return kind !== "calendar" && /^\d+(\.\d+)?$/.test(text)
    ? Number(text)
    : text;
}

function convertChange(geometry: PlantGeometry, fields: ChangeFields): Change {
  const { kind } = fields;
  const target = fields.target.trim();
  const value = fields.value.trim();
  if (kind === "watch") return { watch: value };
  const selector = geometry.objectIndexes.has(target) ? "object" : "area";
  return {
    [selector]: target || undefined,
    type: fields.type || undefined,
    after: fields.after.trim() || undefined,
    ...(kind === "stop_for"
      ? { stop_for: value }
      : { set: { [kind]: convertValue(kind, value) } }),
  };
}

function ChangeEditor(props: {
  geometry: PlantGeometry;
  fields: ChangeFields;
  /** Called without an argument to remove the change. */
  onChange: (fields?: ChangeFields) => void;
}): VNode {
  const { geometry, fields, onChange } = props;
  const bindField = (
    name: keyof ChangeFields,
    handler = "onInput",
  ): object => ({
    name,
    value: fields[name],
    [handler]: (event: { currentTarget: { value: string } }) =>
      onChange({ ...fields, [name]: event.currentTarget.value }),
  });
  return (
    <fieldset class="field-grid">
      <label>
        Change
        <select {...bindField("kind", "onChange")}>
          {Object.entries(CHANGE_KINDS).map(([kind, [label]]) => (
            <option value={kind}>{label}</option>
          ))}
        </select>
      </label>
      <label>
        Value
        <input
          required
          placeholder={CHANGE_KINDS[fields.kind][1]}
          {...bindField("value")}
        />
      </label>
      {fields.kind !== "watch" && (
        <>
          <NameInput
            geometry={geometry}
            label="Object or area"
            value={fields.target}
            onInput={(target) => onChange({ ...fields, target })}
          />
          <select aria-label="Object type" {...bindField("type", "onChange")}>
            <option value="">of any type</option>
            {geometry.types.map((type) => (
              <option value={type}>{type}</option>
            ))}
          </select>
          <input
            aria-label="Start after"
            placeholder="Start after, e.g. 2h"
            {...bindField("after")}
          />
        </>
      )}
      <button type="button" onClick={() => onChange()}>
        Remove
      </button>
    </fieldset>
  );
}

export function ScenarioForm(props: {
  geometry: PlantGeometry;
  onSubmitted: (id: string) => void;
}): VNode {
  const { geometry } = props;
  const [changes, setChanges] = useState([EMPTY_CHANGE]);
  const [error, setError] = useState<Error>();

  const submitScenario = async (form: FormData): Promise<void> => {
    const target = form.get("target");
    const body = JSON.stringify({
      name: form.get("name"),
      horizon: form.get("horizon"),
      replications: Number(form.get("replications")),
      baseline: changes.length > 0,
      changes: changes.map((fields) => convertChange(geometry, fields)),
      target: target
        ? { kpi: "job_count", at_least: Number(target) }
        : undefined,
    });
    const response = await sendRequest("v1/scenarios", {
      method: "POST",
      body,
    });
    setError(undefined);
    props.onSubmitted((await response.json()).id);
  };

  return (
    <Card title="New what-if" error={error}>
      <form
        class="column"
        onSubmit={(event) => {
          event.preventDefault();
          submitScenario(new FormData(event.currentTarget)).catch(setError);
        }}
      >
        <div class="field-grid">
          <label>
            Name
            <input name="name" placeholder="optional" />
          </label>
          <label>
            Horizon
            <input name="horizon" defaultValue="8h" required />
          </label>
          <label>
            Replications
            <input name="replications" type="number" defaultValue="10" />
          </label>
          <label>
            Target, in jobs
            <input name="target" type="number" placeholder="optional" />
          </label>
        </div>
        {changes.map((fields, index) => (
          <ChangeEditor
            geometry={geometry}
            fields={fields}
            onChange={(edited) =>
              setChanges(
                changes.flatMap((other, otherIndex) =>
                  otherIndex === index ? (edited ?? []) : other,
                ),
              )
            }
          />
        ))}
        <div class="field-grid">
          <button
            type="button"
            onClick={() => setChanges([...changes, EMPTY_CHANGE])}
          >
            Add a change
          </button>
          <button type="submit">Run</button>
        </div>
      </form>
    </Card>
  );
}
