import type { VNode } from "preact";
import { Table, Tiles } from "../common/components";
import {
  formatDateTime,
  formatDuration,
  formatIdentifier,
  formatNumber,
} from "../common/format";
import { ResourceCard } from "../common/resource_card";
import type { ClusterStatus } from "../data/types";
import type { Resource } from "../data/use_resource";
import { DiagnosticsCard } from "../plant/diagnostics_card";
import { LIVE_SELECTION } from "../plant/time_selection";
import { RefusalCard } from "./refusal_card";
import { StatusCharts } from "./status_charts";
import type { StatusSample } from "./status_samples";

const UNKNOWN = "unknown";

interface StatusProps {
  status: ClusterStatus;
  /** Whether the node that sent `status` has stopped answering. */
  isStale: boolean;
}

function ClusterSummary({ status, isStale }: StatusProps): VNode {
  const { nodes } = status;
  const hasPlacement = nodes.length > 0;
  const activeCount = nodes.filter(({ state }) => state === "active").length;
  const formatConfirmed = (count: number): string =>
    status.confirmed ? formatNumber(count) : UNKNOWN;
  return (
    <>
      <Tiles
        values={[
          [
            "Commit lag",
            isStale ? UNKNOWN : formatDuration(status.commit_lag_seconds),
          ],
          [
            "Active nodes",
            isStale || !hasPlacement
              ? UNKNOWN
              : `${activeCount} of ${nodes.length}`,
          ],
          ["Sources", formatConfirmed(status.sources.length)],
          ["Epoch", hasPlacement ? formatNumber(status.epoch) : UNKNOWN],
          [
            "Segments to copy",
            status.counts_known
              ? formatConfirmed(status.missing_segment_count)
              : UNKNOWN,
          ],
        ]}
      />
      <p>
        Committed through {formatDateTime(status.commit_point)}, limited by:{" "}
        {status.holding_commit}
      </p>
      {status.warnings.map((warning) => (
        <p class="error">{warning}</p>
      ))}
    </>
  );
}

function NodeTable(props: StatusProps & { isNodeAlive?: boolean }): VNode {
  const { status, isStale, isNodeAlive } = props;
  const getState = ({ index, state }: ClusterStatus["nodes"][0]): string => {
    if (!isStale) return state;
    return index === status.node && !isNodeAlive ? "no answer" : UNKNOWN;
  };
  return (
    <Table
      columns={["Node", "State", "Role", "Primaries", "Replicas", "URL"]}
      emptyText="Unknown: this node has no placement yet"
      rows={[...status.nodes]
        .sort(
          (left, right) =>
            +(left.state === "active") - +(right.state === "active"),
        )
        .map((node) => [
          node.index,
          <span class={getState(node) === "active" ? "" : "error"}>
            {getState(node)}
          </span>,
          status.confirmed && node.index === status.coordinator
            ? "coordinator"
            : node.voter && "voter",
          node.primary_count,
          node.replica_count,
          node.url,
        ])}
    />
  );
}

function SourceTable({ status }: { status: ClusterStatus }): VNode {
  return (
    <Table
      columns={["Source", "State", "Holding", "Lag"]}
      emptyText={status.confirmed ? "None" : "Unknown: no coordinator answers"}
      rows={[...status.sources]
        .sort((left, right) => right.lag_seconds - left.lag_seconds)
        .map((source) => [
          <div class="source-name">{source.name}</div>,
          <span class={source.state === "current" ? "" : "error"}>
            {formatIdentifier(source.state)}
          </span>,
          source.holding ? "yes" : "no",
          formatDuration(source.lag_seconds),
        ])}
    />
  );
}

export function ClusterView(props: {
  status: Resource<ClusterStatus>;
  samples: StatusSample[];
}): VNode {
  const { status, samples } = props;
  const isStale = status.staleSince !== undefined;
  return (
    <main class="cluster-view">
      <ResourceCard title="Cluster" class="wide" resource={status}>
        {(data) => <ClusterSummary status={data} isStale={isStale} />}
      </ResourceCard>
      <StatusCharts samples={samples} staleSince={status.staleSince} />
      <ResourceCard title="Nodes" resource={status}>
        {(data) => (
          <NodeTable
            status={data}
            isStale={isStale}
            isNodeAlive={status.isNodeAlive}
          />
        )}
      </ResourceCard>
      <ResourceCard title="Sources" resource={status}>
        {(data) => <SourceTable status={data} />}
      </ResourceCard>
      <RefusalCard />
      <DiagnosticsCard selection={LIVE_SELECTION} />
    </main>
  );
}
