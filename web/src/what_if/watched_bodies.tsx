import type { VNode } from "preact";
import { ErrorMessage, Tiles } from "../common/components";
import { ResourceView } from "../common/resource_card";
import { ApiError, encodePath, formatQuery, sendRequest } from "../data/api";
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

function formatBodyPath(id: string, at?: string): string {
  return (
    encodePath`v1/parts/${id}` +
    formatQuery({ at, limit: "1", ignore_case: "true" })
  );
}

async function findBody(id: string): Promise<PartAnswer | undefined> {
  try {
    return await (await sendRequest(formatBodyPath(id))).json();
  } catch (error) {
    if (error instanceof ApiError && error.status === 404) return undefined;
    throw error;
  }
}

/** Corrects the case of the IDs in `changes`, and returns those that cannot leave. */
export async function resolveWatchedBodies(
  changes: Change[],
): Promise<FieldErrors> {
  const errors: FieldErrors = {};
  for (const [index, change] of changes.entries()) {
    if (!change.watch) continue;
    const body = await findBody(change.watch);
    if (body?.present) {
      change.watch = body.id;
    } else if (body) {
      errors[`${index}.value`] = `${body.id} has already left the plant.`;
    } else if (GENERATED_ID.test(change.watch)) {
      change.watch = change.watch.toUpperCase();
    } else {
      errors[`${index}.value`] = `No body has the ID "${change.watch}".`;
    }
  }
  return errors;
}

/** Shows when a body leaves, or that it was not in the plant to begin with. */
export function DepartureAnswer(props: {
  departure: Departure;
  result: ScenarioResult;
}): VNode {
  const { departure, result } = props;
  const { id, probability } = departure;
  const body = useResource<PartAnswer>(
    probability === 0 ? formatBodyPath(id, result.from) : undefined,
  );
  const tiles = (
    <Tiles values={[describeDeparture(departure, result.replication_count)]} />
  );
  // After 410, the history that could explain the result has expired.
  if (probability > 0 || body.error?.status === 410) return tiles;
  const absence = `No body with the ID "${id}" was in the plant when this what-if started, and none leaves within the horizon.`;
  if (body.error?.status === 404) return <ErrorMessage message={absence} />;
  return (
    <ResourceView resource={body}>
      {(data) => {
        if (data.id !== id)
          return (
            <ErrorMessage message={`${absence} Did you mean "${data.id}"?`} />
          );
        return data.present ? (
          tiles
        ) : (
          <ErrorMessage
            message={`${id} left the plant before this what-if started.`}
          />
        );
      }}
    </ResourceView>
  );
}
