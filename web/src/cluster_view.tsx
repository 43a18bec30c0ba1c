import type { VNode } from "preact";
import { Card, Table, Tiles } from "./components";
import { formatClockTime, formatDuration, formatNumber } from "./format";
import { PlantLink } from "./location";
import { TimeChart } from "./time_chart";
import type { ClusterStatus, Diagnostics, Refusals } from "./types";
import { useResource } from "./use_resource";

// These requests involve every node.
const POLL_INTERVAL_MS = 15_000;

export type StatusSample = Pick<
  ClusterStatus,
  "now" | "commit_lag_seconds" | "committed_event_count" | "rolled_back_count"
>;

/** The counters restart in each epoch; such a sample has no rate. */
function computeRates(
  samples: StatusSample[],
  counter: "committed_event_count" | "rolled_back_count",
): (number | null)[] {
  return samples.map((sample, index) => {
    const previous = samples[index - 1] ?? sample;
    const seconds = (Date.parse(sample.now) - Date.parse(previous.now)) / 1000;
    const count = sample[counter] - previous[counter];
    return seconds > 0 && count >= 0 ? count / seconds : null;
  });
}

function Charts({ samples }: { samples: StatusSample[] }): VNode {
  const times = samples.map((sample) => Date.parse(sample.now));
  return (
    <>
      <Card title="Commit lag">
        <TimeChart
          title="Commit lag"
          times={times}
          formatValue={formatDuration}
          series={[
            {
              label: "Wall-clock minus commit point",
              color: "#0b57d0",
              values: samples.map((sample) => sample.commit_lag_seconds),
            },
          ]}
        />
      </Card>
      <Card title="Live events per second">
        <TimeChart
          title="Live events per second"
          times={times}
          formatValue={formatNumber}
          series={[
            {
              label: "Committed",
              color: "#1b9e77",
              values: computeRates(samples, "committed_event_count"),
            },
            {
              label: "Rolled back",
              color: "#d7301f",
              values: computeRates(samples, "rolled_back_count"),
            },
          ]}
        />
      </Card>
    </>
  );
}

function RefusalCard(): VNode {
  const { data, error } = useResource<Refusals>(
    "v1/refusals?limit=20",
    POLL_INTERVAL_MS,
  );
  return (
    <Card title="Newest refused readings" error={error}>
      <Table
        columns={["Refused at", "Source", "Code", "Message"]}
        rows={(data?.refusals ?? []).map((refusal) => [
          formatClockTime(refusal.refused_at),
          refusal.source,
          refusal.code,
          refusal.message,
        ])}
      />
    </Card>
  );
}

function DiagnosticsCard(): VNode {
  const { data, error } = useResource<Diagnostics>(
    "v1/diagnostics",
    POLL_INTERVAL_MS,
  );
  const problems = [
    ...(data?.deadlocks ?? []).map((cycle) => [
      cycle[0],
      `deadlock: ${cycle.join(" → ")}`,
    ]),
    ...(data?.failed_objects ?? []).map(({ name, code }) => [
      name,
      `handler failed with code ${code}`,
    ]),
    ...(data?.discrepancy_objects ?? []).map(({ name, count }) => [
      name,
      `${count} discrepancies between sensors and model`,
    ]),
  ];
  return (
    <Card title="Plant diagnostics" error={error}>
      <Table
        columns={["Object", "Problem"]}
        rows={problems.map(([name, problem]) => [
          <PlantLink kind="object" name={name} />,
          problem,
        ])}
      />
    </Card>
  );
}

export function ClusterView(props: {
  status: ClusterStatus;
  samples: StatusSample[];
}): VNode {
  const { status } = props;
  const activeNodes = status.nodes.filter(({ state }) => state === "active");
  return (
    <main class="cluster-view">
      <Card title="Cluster" class="wide">
        <Tiles
          values={[
            ["Commit lag", formatDuration(status.commit_lag_seconds)],
            ["Commit point", formatClockTime(status.commit_point)],
            ["Active nodes", `${activeNodes.length} of ${status.nodes.length}`],
            ["Sources", formatNumber(status.sources.length)],
            ["Epoch", formatNumber(status.epoch)],
            ["Segments to copy", formatNumber(status.missing_segment_count)],
          ]}
        />
        <h3>What holds the commit point</h3>
        {status.holding_commit}
        {status.warnings.map((warning) => (
          <p class="error">{warning}</p>
        ))}
      </Card>
      <Charts samples={props.samples} />
      <Card title="Nodes">
        <Table
          columns={["Node", "State", "Role", "Primaries", "Replicas", "URL"]}
          rows={status.nodes.map((node) => [
            node.index,
            <span class={node.state === "active" ? "" : "error"}>
              {node.state}
            </span>,
            node.index === status.coordinator
              ? "coordinator"
              : node.voter && "voter",
            node.primary_count,
            node.replica_count,
            node.url,
          ])}
        />
      </Card>
      <Card title="Sources">
        <Table
          columns={["Source", "State", "Holding", "Lag"]}
          rows={[...status.sources]
            .sort((left, right) => right.lag_seconds - left.lag_seconds)
            .map((source) => [
              source.name,
              source.state,
              source.holding ? "yes" : "no",
              formatDuration(source.lag_seconds),
            ])}
        />
      </Card>
      <RefusalCard />
      <DiagnosticsCard />
    </main>
  );
}
