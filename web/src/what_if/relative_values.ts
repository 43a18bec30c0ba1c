import { encodePath, sendRequest } from "../data/api";
import type { Change, ObjectAnswer, PlantFile } from "../data/types";
import type { PlantGeometry } from "../plant/plant_geometry";
import { convertToMilliseconds } from "./durations";
import type { FieldErrors } from "./scenario_request";

// Each checked object costs one request.
const MAX_CHECKED_OBJECT_COUNT = 32;

function listSelectedObjects(
  change: Change,
  geometry: PlantGeometry,
): string[] {
  return geometry.objects
    .filter(
      ({ name, type, area }) =>
        (!change.object || change.object === name) &&
        (!change.type || change.type === type) &&
        (!change.area || change.area === geometry.areas[area].name),
    )
    .map(({ name }) => name);
}

/** Limits `names` to the objects with the least `parameter` in the plant file. */
async function selectShortestObjects(
  names: string[],
  parameter: string,
  revision: number,
): Promise<string[]> {
  if (names.length <= MAX_CHECKED_OBJECT_COUNT) return names;
  const response = await sendRequest(`v1/plant?revision=${revision}`);
  const { objects }: PlantFile = await response.json();
  const selectedNames = new Set(names);
  return objects
    .filter(({ name }) => selectedNames.has(name))
    .map(({ name, [parameter]: value }) => {
      const mean = (value as { mean?: string } | undefined)?.mean ?? value;
      const durationMs =
        convertToMilliseconds(String(mean)) || Number.MAX_VALUE;
      return { name, durationMs };
    })
    .sort((left, right) => left.durationMs - right.durationMs)
    .slice(0, MAX_CHECKED_OBJECT_COUNT)
    .map(({ name }) => name);
}

/** Returns the value from which a relative change of `parameter` starts. */
async function fetchCurrentValue(
  name: string,
  parameter: string,
  usesEstimates: boolean,
): Promise<string> {
  const response = await sendRequest(encodePath`v1/objects/${name}`);
  const { state }: ObjectAnswer = await response.json();
  const estimate = usesEstimates ? state.estimates?.[parameter] : undefined;
  return String(estimate?.estimated ?? state.parameters?.[parameter]);
}

/**
 * Returns an error for each decrease that exceeds an object's duration, since
 * the model would clamp the result.
 */
export async function validateDecreases(
  formIndexes: Map<Change, number>,
  geometry: PlantGeometry,
  usesEstimates: boolean,
): Promise<FieldErrors> {
  const errors: FieldErrors = {};
  for (const [change, index] of formIndexes) {
    for (const [parameter, value] of Object.entries(change.set ?? {})) {
      const decreaseMs = convertToMilliseconds(
        /^-(.*)/.exec(String(value))?.[1] ?? "",
      );
      if (!decreaseMs) continue;
      // Another change may increase the duration first.
      const increasedNames = new Set(
        [...formIndexes].flatMap(([other, otherIndex]) =>
          otherIndex !== index &&
          /^[^-]/.test(String(other.set?.[parameter] ?? ""))
            ? listSelectedObjects(other, geometry)
            : [],
        ),
      );
      const names = await selectShortestObjects(
        listSelectedObjects(change, geometry).filter(
          (name) => !increasedNames.has(name),
        ),
        parameter,
        geometry.revision,
      );
      for (const name of names) {
        const current = await fetchCurrentValue(name, parameter, usesEstimates);
        const currentMs = convertToMilliseconds(current);
        // An area or a type may include objects that do not use `parameter`.
        if (decreaseMs > currentMs && (change.object || currentMs > 0)) {
          errors[`${index}.value`] =
            `The decrease ${value} exceeds the current value ${current} of "${name}".`;
          break;
        }
      }
    }
  }
  return errors;
}
