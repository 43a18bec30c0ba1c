import type { VNode } from "preact";
import type { UndeterminedValue, UndeterminedValues } from "../data/types";

const MAX_LISTED_OBJECT_COUNT = 3;

function describeValue(value: UndeterminedValue): string {
  const { quantity, objects, object_count: objectCount, min, max } = value;
  const names = objects.slice(0, MAX_LISTED_OBJECT_COUNT);
  const omittedCount = objectCount - names.length;
  const subject = quantity === "job_count" ? "Jobs of" : "Bodies in";
  const suffix = omittedCount > 0 ? ` and ${omittedCount} more` : "";
  const bounds = max === null ? `at least ${min}` : `${min} to ${max}`;
  return `${subject} ${names.join(", ")}${suffix}: ${bounds}`;
}

/** Lists the values for which `answer` uses a guess, with their bounds. */
export function UndeterminedList(props: {
  answer?: UndeterminedValues;
}): VNode | null {
  const { undetermined = [], undetermined_count: count } = props.answer ?? {};
  if (!count) return null;
  return (
    <details class="undetermined">
      <summary>Values that the sensors do not determine: {count}</summary>
      <ul>
        {undetermined.map((value) => (
          <li>{describeValue(value)}</li>
        ))}
      </ul>
    </details>
  );
}
