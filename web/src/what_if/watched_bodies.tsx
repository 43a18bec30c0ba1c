import type { VNode } from "preact";
import { ErrorMessage, Tiles } from "../common/components";
import { sendRequest } from "../data/api";
import { findBody, formatBodyPath } from "../data/bodies";
import type {
  Change,
  Departure,
  PartAnswer,
  ScenarioResult,
} from "../data/types";
import { useResource } from "../data/use_resource";
import { describeDeparture } from "./result_answers";
import type { FieldErrors } from "./scenario_request";

// Such an ID can belong to a body that a source has yet to release.
const GENERATED_ID = /^p\d+-\d+$/i;

async function hasOrders(): Promise<boolean> {
  const { orders } = await (await sendRequest("v1/orders")).json();
  return orders.length > 0;
}

/** Corrects the case of the watched IDs, and returns those that cannot leave. */
export async function resolveWatchedBodies(
  formIndexes: Map<Change, number>,
): Promise<FieldErrors> {
  const errors: FieldErrors = {};
  for (const [change, index] of formIndexes) {
    if (!change.watch) continue;
    const body = await findBody(change.watch);
    if (body?.present) {
      change.watch = body.id;
    } else if (body) {
      errors[`${index}.value`] = `${body.id} has already left the plant.`;
    } else if (GENERATED_ID.test(change.watch)) {
      change.watch = change.watch.toUpperCase();
    } else if (!(await hasOrders())) {
      errors[`${index}.value`] = `No body has the ID "${change.watch}".`;
    }
  }
  return errors;
}

/** Shows when a body leaves, and suggests another case for an unknown ID. */
export function DepartureAnswer(props: {
  departure: Departure;
  result: ScenarioResult;
}): VNode {
  const { departure, result } = props;
  const body = useResource<PartAnswer>(
    departure.status === "unknown" ? formatBodyPath(departure.id) : undefined,
  ).data;
  return (
    <>
      <Tiles values={[describeDeparture(departure, result)]} />
      {body && body.id !== departure.id && (
        <ErrorMessage message={`Did you mean "${body.id}"?`} />
      )}
    </>
  );
}
