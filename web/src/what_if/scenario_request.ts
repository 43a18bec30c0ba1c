import type { Change } from "../data/types";
import type { NameIndex } from "../plant/names";
import {
  allowsPrecision,
  type ChangeFields,
  type FormFields,
} from "./form_fields";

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
const WINDOW = /^(.*?\d:\d\d)\s*(?:[-–/]|to)\s*(.+)$/;
// A start in RFC 3339, whose UTC offset WINDOW would take for the end.
const OFFSET_WINDOW =
  /^(.*?T[\d:.]+(?:Z|[+-]\d\d:\d\d))\s*(?:[-–/]|to)\s*(.+)$/;
const THRESHOLD = /^\s*(.+?)\s*(<=|>=)\s*(\d+)\s*$/;
const CHANGE_ERROR =
  /^(?:alternatives\[(\d+)\]\.)?changes\[(\d+)\]\.(\w+)(?:[^=:]*=.*?["\d}])?: (.*)/s;
const SETTING_ERROR =
  /^(name|horizon|window|shift|replications|precision|target|thresholds)\b/;
const FORM_FIELD_NAMES: Record<string, string> = {
  object: "target",
  area: "target",
  type: "type",
  after: "after",
  at: "after",
  window: "horizon",
  shift: "horizon",
};

/** Returns "" for a change of all alternatives; "all" is the field's placeholder. */
function getAlternativeName({ alternative }: ChangeFields): string {
  return alternative.trim().replace(/^all$/i, "");
}

function isCompared(fields: ChangeFields): boolean {
  const { kind, value, after } = fields;
  return (
    kind !== "watch" &&
    ((value + after).includes(";") || getAlternativeName(fields) !== "")
  );
}

/** Whether a list of mixes could also be one mix, since no name repeats. */
function isAmbiguousMixList(text: string): boolean {
  const names = text.split(/[,;]/).map((entry) => entry.split("=")[0].trim());
  return text.includes(";") && new Set(names).size === names.length;
}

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
  if (DURATION_KINDS.test(kind)) return parseDuration(text) ?? text;
  return kind !== "calendar" && NUMBER.test(text) ? Number(text) : text;
}

/** Builds the body of POST /v1/scenarios, and collects the mistakes. */
export class RequestBuilder {
  readonly errors: FieldErrors = {};

  /** Each change object of the request, with its index in the form. */
  readonly formIndexes = new Map<Change, number>();
  private readonly commonChanges: Change[] = [];
  private readonly alternatives = new Map<string, Change[]>();

  private hasWindow = false;

  constructor(private readonly names: NameIndex) {}

  buildRequest(fields: FormFields): object {
    const period = this.readPeriod(fields.horizon.trim());
    this.hasWindow = !("horizon" in period);
    const study = this.readStudy(fields);
    for (const index of fields.changes.keys())
      if (!study || index > 0) this.addChange(fields.changes, index);
    const alternatives = [...this.alternatives].map(([name, changes]) => ({
      name,
      changes,
    }));
    if (alternatives.length === 1)
      alternatives.push({ name: "without it", changes: [] });
    const hasTarget = fields.target.trim() !== "";
    return {
      name: fields.name,
      ...period,
      replications: this.readCount("replications", fields.replications),
      precision: this.readPrecision(fields),
      thresholds: this.readThresholds(fields.thresholds),
      parameters: fields.parameters === "modeled" ? "modeled" : undefined,
      ...study,
      baseline: !study && fields.changes.length > 0,
      changes: this.commonChanges,
      alternatives: alternatives.length > 0 ? alternatives : undefined,
      target: hasTarget
        ? {
            kpi: "job_count",
            at_least: this.readCount("target", fields.target),
          }
        : undefined,
    };
  }

  /** The first change of the form is the question of a study. */
  private readStudy(fields: FormFields): object | undefined {
    const [change] = fields.changes;
    if (!fields.study || !change) return undefined;
    const { kind: parameter, target, type } = change;
    const text = change.value.trim();
    if (!text) this.errors["0.value"] = "Enter a value.";
    if (change.after.trim())
      this.errors["0.after"] = "This change applies from the start.";
    if (fields.study === "sensitivity") {
      if (type) this.errors["0.type"] = "All types are ranked.";
      const scope = target.trim() ? this.readTarget("0.target", change) : {};
      if (scope.object) this.errors["0.target"] = "Enter an area, or nothing.";
      const value = convertValue(parameter, text);
      return { sensitivity: { ...scope, parameter, value } };
    }
    const [min, max] = text
      .split("..")
      .map((bound) => convertValue(parameter, bound.trim()));
    if (max === undefined) this.errors["0.value"] = "Enter MIN..MAX.";
    const scope = this.readTarget("0.target", change);
    const probability = Number(fields.probability);
    return {
      search: {
        ...scope,
        type: type || undefined,
        parameter,
        min,
        max,
        probability,
      },
    };
  }

  private readThresholds(text: string): object[] {
    return text
      .split(";")
      .filter((entry) => entry.trim() !== "")
      .map((entry) => {
        const [, object, operator, count] = THRESHOLD.exec(entry) ?? [];
        if (!object)
          this.errors.thresholds = "Enter OBJECT <= COUNT or OBJECT >= COUNT.";
        const bound = operator === "<=" ? "at_most" : "at_least";
        return { object, part_count: { [bound]: Number(count) } };
      });
  }

  /** Assigns an error of the server to the field that its message starts with. */
  locateServerError(message: string): FieldErrors | undefined {
    const change = CHANGE_ERROR.exec(message);
    if (change) {
      const [, alternative, position, field, reason] = change;
      const changes =
        [...this.alternatives.values()][Number(alternative)] ??
        this.commonChanges;
      const index = this.formIndexes.get(changes[Number(position)]);
      return { [`${index}.${FORM_FIELD_NAMES[field] ?? "value"}`]: reason };
    }
    if (message.startsWith("search.probability"))
      return { probability: "Enter a number above 0, and at most 1." };
    if (/^(search|sensitivity)[.:]/.test(message))
      return { "0.value": message };
    if (message.includes("changes: after=")) {
      return { horizon: "Every change must start within the horizon." };
    }
    const setting = SETTING_ERROR.exec(message)?.[1];
    return setting
      ? { [FORM_FIELD_NAMES[setting] ?? setting]: message.replace("=", " ") }
      : undefined;
  }

  private readPeriod(text: string): object {
    const window = OFFSET_WINDOW.exec(text) ?? WINDOW.exec(text);
    if (window) return { window: { from: window[1], to: window[2] } };
    if (/^[\d+-]|^$/.test(text))
      return { horizon: this.readDuration("horizon", text) };
    return { shift: text.replace(/^shift /, "") };
  }

  /** A list of values or of starts becomes one alternative for each. */
  private addChange(allFields: ChangeFields[], index: number): void {
    const fields = allFields[index];
    const isWatch = fields.kind === "watch";
    const key = isWatch || fields.value.includes(";") ? "value" : "after";
    const texts = fields[key].split(";").map((text) => text.trim());
    if (texts.length > 1 && texts.includes("")) {
      this.errors[`${index}.${key}`] = "The list has an empty entry.";
      return;
    }
    if (fields.kind.endsWith("_mix") && isAmbiguousMixList(fields.value)) {
      this.errors[`${index}.value`] =
        'Separate the weights of one mix with commas. To compare mixes, name an entry in both, as in "a=1, b=0; b=1".';
      return;
    }
    if (
      !isWatch &&
      texts.length > 1 &&
      allFields.filter(isCompared).length > 1
    ) {
      this.errors[`${index}.${key}`] =
        "A list excludes other lists and alternatives.";
    }
    for (const text of new Set(texts)) {
      const change = this.buildChange({ ...fields, [key]: text }, index);
      const name = texts.length > 1 ? text : getAlternativeName(fields);
      if (name && !change.watch) {
        this.alternatives.set(name, [
          ...(this.alternatives.get(name) ?? []),
          change,
        ]);
      } else {
        this.commonChanges.push(change);
      }
      this.formIndexes.set(change, index);
    }
  }

  private readStart(field: string, kind: string, text: string): Change {
    if (text.includes(":")) return { at: text };
    const after = text ? this.readDuration(field, text) : undefined;
    // Without a start, these two define the shift.
    const isSchedule = !text && ["calendar", "overtime"].includes(kind);
    return this.hasWindow && !isSchedule
      ? { at: `start+${after ?? "0s"}` }
      : { after };
  }

  private buildChange(fields: ChangeFields, index: number): Change {
    const { kind, type, after } = fields;
    const value = fields.value.trim();
    if (!value) this.errors[`${index}.value`] = "Enter a value.";
    if (kind === "watch") return { watch: value };
    return {
      ...this.readTarget(`${index}.target`, fields),
      type: type || undefined,
      ...this.readStart(`${index}.after`, kind, after.trim()),
      ...(kind === "stop_for"
        ? { stop_for: this.readDuration(`${index}.value`, value) }
        : {
            set: {
              [kind]: kind.endsWith("_mix")
                ? this.readMix(`${index}.value`, value)
                : convertValue(kind, value),
            },
          }),
    };
  }

  private readMix(field: string, text: string): Record<string, number> {
    const weights = new Map<string, number>();
    for (const entry of text.split(",")) {
      const [name, weight, ...rest] = entry
        .split("=")
        .map((token) => token.trim());
      if (
        !name ||
        !weight ||
        rest.length > 0 ||
        !Number.isFinite(Number(weight))
      ) {
        this.errors[field] ??= `"${entry.trim()}" is not NAME=WEIGHT.`;
      } else if (weights.has(name)) {
        this.errors[field] ??= `"${name}" has more than one weight.`;
      }
      weights.set(name, Number(weight));
    }
    return Object.fromEntries(weights);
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

  private readPrecision(fields: FormFields): object | undefined {
    const text = fields.precision.trim();
    if (!text || !allowsPrecision(fields)) return undefined;
    if (!NUMBER.test(text) || Number(text) === 0)
      this.errors.precision = "Enter a positive number, or nothing.";
    return { kpi: "job_count", half_width: Number(text) };
  }

  private readCount(field: string, text: string): number {
    if (!/^\d+$/.test(text.trim()))
      this.errors[field] = "Enter a whole number.";
    return Number(text);
  }
}
