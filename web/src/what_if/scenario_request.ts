import type { Change } from "../data/types";
import type { NameIndex } from "../plant/names";
import type { ChangeFields, FormFields } from "./form_fields";

/** Messages by field: "horizon", or "0.value" for a field of a change. */
export type FieldErrors = Record<string, string>;

const DURATION_KINDS = /^(stop_for|overtime|mtbf|mttr|interval|.*_time)$/;
const DURATION = /^[+-]?(\d+(\.\d+)?(ms|s|m|h))+$/;
const DURATION_UNITS: [RegExp, string][] = [
  [/(?<=\d)(hours?|hrs?)/g, "h"],
  [/(?<=\d)(minutes?|mins?)/g, "m"],
  [/(?<=\d)(seconds?|secs?)/g, "s"],
];
const DURATION_ADVICE = "a duration such as 45s, 30m or 1h30m";
const NUMBER = /^\d+(\.\d+)?$/;

/** Converts spellings such as "30 min". Returns undefined for other text. */
function parseDuration(text: string): string | undefined {
  const duration = DURATION_UNITS.reduce(
    (result, [pattern, unit]) => result.replace(pattern, unit),
    text.toLowerCase().replace(/(?<=\D)\s+|\s+(?=\D)/g, ""),
  );
  return DURATION.test(duration) ? duration : undefined;
}

/** Text that cannot be converted is sent as it is, for the server to refuse. */
function convertValue(kind: string, text: string): unknown {
  if (kind.endsWith("_mix")) {
    const entries = text.split(",").map((entry) => entry.split("="));
    return Object.fromEntries(
      entries.map(([name, weight]) => [name.trim(), Number(weight)]),
    );
  }
  if (DURATION_KINDS.test(kind)) return parseDuration(text) ?? text;
  return kind !== "calendar" && NUMBER.test(text) ? Number(text) : text;
}

/** Builds the body of POST /v1/scenarios, and collects the mistakes. */
export class RequestBuilder {
  readonly errors: FieldErrors = {};

  constructor(private readonly names: NameIndex) {}

  buildRequest(fields: FormFields): {
    changes: Change[];
    [field: string]: unknown;
  } {
    const hasTarget = fields.target.trim() !== "";
    return {
      name: fields.name,
      horizon: this.readDuration("horizon", fields.horizon),
      replications: this.readCount("replications", fields.replications),
      baseline: fields.changes.length > 0,
      changes: fields.changes.map((change, index) =>
        this.buildChange(change, index),
      ),
      target: hasTarget
        ? {
            kpi: "job_count",
            at_least: this.readCount("target", fields.target),
          }
        : undefined,
    };
  }

  private buildChange(fields: ChangeFields, index: number): Change {
    const { kind, type, after } = fields;
    const value = fields.value.trim();
    if (!value) this.errors[`${index}.value`] = "Enter a value.";
    if (kind === "watch") return { watch: value };
    return {
      ...this.readTarget(`${index}.target`, fields),
      type: type || undefined,
      after: after.trim()
        ? this.readDuration(`${index}.after`, after)
        : undefined,
      ...(kind === "stop_for"
        ? { stop_for: this.readDuration(`${index}.value`, value) }
        : { set: { [kind]: convertValue(kind, value) } }),
    };
  }

  private readTarget(field: string, { target, type }: ChangeFields): Change {
    if (!target.trim()) {
      if (!type) this.errors[field] = "Enter an object or an area.";
      return {};
    }
    const entry = this.names.findEntry(target);
    if (entry) return { [entry.kind]: entry.name };
    this.errors[field] =
      `No object or area is named "${target.trim()}".${this.names.formatSuggestion(target)}`;
    return {};
  }

  private readDuration(field: string, text: string): string | undefined {
    const duration = parseDuration(text.trim());
    if (duration === undefined) {
      this.errors[field] = text.trim()
        ? `"${text}" is not ${DURATION_ADVICE}.`
        : `Enter ${DURATION_ADVICE}.`;
    }
    return duration;
  }

  private readCount(field: string, text: string): number {
    if (!/^\d+$/.test(text.trim()))
      this.errors[field] = "Enter a whole number.";
    return Number(text);
  }
}

const CHANGE_ERROR = /^changes\[(\d+)\]\.(\w+)(?:[^=:]*=.*?["\d}])?: (.*)/s;
const SETTING_ERROR = /^(name|horizon|replications|target)\b/;
const FORM_FIELD_NAMES: Record<string, string> = {
  object: "target",
  area: "target",
  type: "type",
  after: "after",
};

/** Assigns an error of the server to the field that its message starts with. */
export function locateServerError(message: string): FieldErrors | undefined {
  const change = CHANGE_ERROR.exec(message);
  if (change) {
    const [, index, field, reason] = change;
    return { [`${index}.${FORM_FIELD_NAMES[field] ?? "value"}`]: reason };
  }
  if (message.startsWith("changes: after=")) {
    return { horizon: "Every change must start within the horizon." };
  }
  const setting = SETTING_ERROR.exec(message);
  return setting ? { [setting[1]]: message.replace("=", " ") } : undefined;
}
