import type { VNode } from "preact";
import { formatDuration, formatList, formatNodes } from "../common/format";
import { formatLocation, useLocation } from "../common/location";
import { Age } from "../common/resource_card";
import type { ClusterStatus } from "../data/types";
import type { Resource } from "../data/use_resource";

const MAX_NODE_LINK_COUNT = 4;
const CONTROL_QUORUM = 3;
const SOURCE_PROBLEMS = {
  stalled: "The watermark does not advance for",
  late: "Late data from",
  expired: "Late or no data from",
  behind: "Delayed data from",
  wrong_clock: "Wrong clock at",
};

export function HealthLine(props: { status: Resource<ClusterStatus> }): VNode {
  const { data, error, staleSince, isNodeAlive } = props.status;
  if (!data || staleSince !== undefined) {
    const hasFailed = data || error;
    const problem = isNodeAlive ? "status delayed" : "no answer";
    return (
      <p class="health">
        {hasFailed ? <b class="badge alarm">{problem}</b> : "Connecting…"}
      </p>
    );
  }
  return (
    <p class="health" title={data.holding_commit}>
      <b class={data.healthy ? "badge" : "badge alarm"}>
        {data.healthy ? "healthy" : "unhealthy"}
      </b>
      commit lag {formatDuration(data.commit_lag_seconds)}, limited by:{" "}
      {data.holding_commit}
    </p>
  );
}

/** Links to the current page on other nodes. */
function NodeLinks({ status }: { status: ClusterStatus }): VNode | null {
  const fragment = formatLocation(useLocation());
  const nodes = status.nodes.filter(
    ({ index, state, url }) =>
      index !== status.node && state === "active" && /^https?:/.test(url),
  );
  return nodes.length === 0 ? null : (
    <span class="row">
      Open this page on
      {nodes.slice(0, MAX_NODE_LINK_COUNT).map(({ index, url }) => (
        <a href={`${url}/${fragment}`}>node {index}</a>
      ))}
    </span>
  );
}

function listProblems(status: ClusterStatus): string[] {
  const problems = Object.entries(SOURCE_PROBLEMS).flatMap(([state, text]) => {
    const names = status.sources
      .filter((source) => source.state === state)
      .map(
        ({ name, lag_seconds }) =>
          `"${name}" (watermark ${formatDuration(lag_seconds)} old)`,
      );
    const noun = names.length === 1 ? "source" : "sources";
    return names.length > 0 ? [`${text} ${noun} ${formatList(names, 3)}.`] : [];
  });
  if (status.disagreement_count > 0) {
    const names = status.disagreements.map(({ object }) => `"${object}"`);
    problems.push(
      `The twin keeps disagreeing with the sensors of ${formatList(names, 3, status.disagreement_count)}.`,
    );
  }
  if (status.awaited_nodes.length > 0) {
    problems.unshift(
      `The cluster waits for ${formatNodes(status.awaited_nodes)}.`,
    );
  } else if (!status.confirmed) {
    problems.unshift("No coordinator answers, so nothing is being committed.");
  }
  const voters = status.voters.filter(
    (node) => !status.absent_nodes.includes(node),
  );
  if (status.confirmed && voters.length === CONTROL_QUORUM) {
    problems.unshift(
      `The cluster stops if one more of ${formatNodes(voters)} fails.`,
    );
  }
  if (status.absent_nodes.length > 0) {
    problems.unshift(`Absent: ${formatNodes(status.absent_nodes)}.`);
  }
  return problems;
}

/** Names, on every view, what makes the figures less trustworthy. */
export function HealthBanner(props: {
  status: Resource<ClusterStatus>;
}): VNode | null {
  const { data, error, staleSince, isNodeAlive } = props.status;
  if (!data) return null;
  if (staleSince !== undefined) {
    return (
      <p class="banner alarm row" role="alert">
        <span>
          No status from node {data.node} for <Age time={staleSince} />
          {error?.status ? `: ${error.message}` : ""}. The figures are stale.
          {isNodeAlive && " The node runs, but may find no coordinator."}
        </span>
        <NodeLinks status={data} />
      </p>
    );
  }
  const problems = listProblems(data);
  return problems.length === 0 ? null : (
    <p class={data.confirmed ? "banner" : "banner alarm"}>
      {problems.join(" ")}
    </p>
  );
}
