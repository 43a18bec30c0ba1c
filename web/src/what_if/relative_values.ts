import { encodePath, sendRequest } from "../data/api";
import type { Change, ObjectAnswer } from "../data/types";
import { convertToMilliseconds } from "./durations";
import type { FieldErrors } from "./scenario_request";

/**
 * Returns an error for each decrease that exceeds an object's duration, since
 * the model would clamp the result.
 */
export async function validateDecreases(
  formIndexes: Map<Change, number>,
): Promise<FieldErrors> {
  const errors: FieldErrors = {};
  for (const [{ object, set = {} }, index] of formIndexes) {
    for (const [parameter, value] of Object.entries(set)) {
      const decreaseMs = convertToMilliseconds(
        /^-(.*)/.exec(String(value))?.[1] ?? "",
      );
      // Another change may increase the duration first.
      const isSetTwice = [...formIndexes].some(
        ([other, otherIndex]) =>
          otherIndex !== index &&
          other.set?.[parameter] &&
          (other.object ?? object) === object,
      );
      if (!object || !decreaseMs || isSetTwice) continue;
      const response = await sendRequest(encodePath`v1/objects/${object}`);
      const { state }: ObjectAnswer = await response.json();
      const modeled = String(state.parameters?.[parameter]);
      const estimated = String(
        state.estimates?.[parameter]?.estimated ?? modeled,
      );
      if (
        decreaseMs >
        Math.max(...[modeled, estimated].map(convertToMilliseconds))
      ) {
        errors[`${index}.value`] =
          `The decrease ${value} exceeds the current value ${modeled}.`;
      }
    }
  }
  return errors;
}
