/** The label and an example value of each kind of change. */
export const CHANGE_KINDS: Record<string, [string, string]> = {
  stop_for: ["Stop for", "30m"],
  cycle_time: ["Cycle time", "55s or -2s"],
  capacity: ["Capacity", "20 or +10"],
  count: ["AGVs, carriers or crew", "12 or -3"],
  batch_size: ["Color batch size", "8"],
  rework_rate: ["Rework rate", "0.1 or *2"],
  scrap_rate: ["Scrap rate", "0.005 or *2"],
  overtime: ["Overtime", "1h"],
  calendar: ["Calendar", "a calendar's name"],
  variant_mix: ["Model mix", "sedan=60, suv=40"],
  color_mix: ["Color mix", "white=70, red=30"],
  mtbf: ["MTBF", "6h or *0.5"],
  mttr: ["MTTR", "5m or *2"],
  remaining_repair_time: ["Remaining repair time", "20m"],
  repair_priority: ["Repair priority", "1"],
  interval: ["Source interval", "60s"],
  travel_time: ["Travel time", "20s"],
  dwell_time: ["Oven dwell time", "30m"],
  watch: ["When does a body leave?", "a body's ID"],
};

export const EMPTY_CHANGE = {
  target: "",
  type: "",
  kind: "stop_for",
  value: "",
  after: "",
  alternative: "",
};
const DEFAULT_SETTINGS = {
  name: "",
  horizon: "8h",
  replications: "30",
  precision: "3",
  parameters: "estimated",
  target: "",
  thresholds: "",
  study: "",
  probability: "0.9",
};

export type ChangeFields = typeof EMPTY_CHANGE;
export type Settings = typeof DEFAULT_SETTINGS;

/** The text of the what-if form, as the user typed it. */
export interface FormFields extends Settings {
  changes: ChangeFields[];
}

/** A precision needs five replications, and a probability needs all. */
export function allowsPrecision({
  replications,
  target,
  thresholds,
  study,
}: Settings): boolean {
  return (
    Number(replications) >= 5 && (target + thresholds + study).trim() === ""
  );
}

/** Returns `defaults` with the strings that `source` has under the same keys. */
function copyStrings<T extends object>(defaults: T, source: unknown): T {
  const entries = Object.entries(source ?? {}).filter(
    ([key, value]) => Object.hasOwn(defaults, key) && typeof value === "string",
  );
  return { ...defaults, ...Object.fromEntries(entries) };
}

/** Reads the JSON in a URL. What is missing or malformed gets its default. */
export function parseFormFields(text = "{}"): FormFields {
  let source: { changes?: unknown } | null = null;
  try {
    source = JSON.parse(text);
  } catch {
    // A truncated link opens the default form.
  }
  const changes = Array.isArray(source?.changes) ? source.changes : [{}];
  return {
    ...copyStrings(DEFAULT_SETTINGS, source),
    changes: changes
      .map((change) => copyStrings(EMPTY_CHANGE, change))
      .filter(({ kind }) => Object.hasOwn(CHANGE_KINDS, kind)),
  };
}

export function serializeFormFields(fields: FormFields): string {
  // An empty field is omitted, unless its default is not empty.
  return JSON.stringify(fields, (key, value) =>
    value === "" && !DEFAULT_SETTINGS[key as keyof Settings]
      ? undefined
      : value,
  );
}
