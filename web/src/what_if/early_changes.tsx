import type { VNode } from "preact";
import { formatDateTime, formatList } from "../common/format";
import type { Change, Scenario, ScenarioResult } from "../data/types";
import { convertToMilliseconds } from "./durations";

const MAX_LISTED_CHANGE_COUNT = 16;

function getStartTime({ at, after = "0s" }: Change, forkTime: string): number {
  return at
    ? Date.parse(at)
    : Date.parse(forkTime) + convertToMilliseconds(after);
}

/** Lists the changes that start before the window of `result`. */
export function EarlyChangeNotice(props: {
  request: Scenario["request"];
  result: ScenarioResult;
}): VNode | null {
  const { request, result } = props;
  const groups = [
    { name: "", changes: request.changes },
    ...(request.alternatives ?? []),
  ];
  const descriptions = groups.flatMap(({ name, changes = [] }) =>
    changes.flatMap((change) => {
      const target = change.object ?? change.area ?? change.type;
      const startTime = getStartTime(change, request.at);
      return target && startTime < Date.parse(result.from)
        ? `${target} at ${formatDateTime(startTime)}${name && ` (alternative ${name})`}`
        : [];
    }),
  );
  if (descriptions.length === 0) return null;
  return (
    <p>
      <b class="badge warning">before the window</b> These changes start before
      the window, and what they cost until then is not counted:{" "}
      {formatList(descriptions, MAX_LISTED_CHANGE_COUNT)}.
    </p>
  );
}
