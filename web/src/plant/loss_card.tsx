import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Card, StatusLabel, Table } from "../common/components";
import { Button } from "../common/controls";
import {
  formatDuration,
  formatPercent,
  formatTimeRange,
} from "../common/format";
import { PlantLink } from "../common/links";
import { ResourceView } from "../common/resource_card";
import { getStatusColor } from "../common/statuses";
import { formatQuery } from "../data/api";
import type { LossReport } from "../data/types";
import { useResource } from "../data/use_resource";
import type { TimeSelection } from "./time_selection";

const WAITS = ["starved", "blocked"] as const;

function sumWaits(entry: LossReport | LossReport["causes"][0]): number {
  return entry.starved_seconds + entry.blocked_seconds;
}

function ParetoChart({ report }: { report: LossReport }): VNode {
  let cumulativeSeconds = 0;
  const rows = report.causes.map((cause) => {
    cumulativeSeconds += sumWaits(cause);
    return [
      <span title={`down for ${formatDuration(cause.down_seconds)}`}>
        <PlantLink kind="object" name={cause.object} namedAt={report.to} />
      </span>,
      <div class="share-bar">
        {WAITS.map((wait) => (
          <div
            style={{
              width: `${(100 * cause[`${wait}_seconds`]) / sumWaits(report.causes[0])}%`,
              background: getStatusColor(wait),
            }}
          />
        ))}
      </div>,
      formatDuration(sumWaits(cause)),
      formatPercent(cumulativeSeconds / sumWaits(report)),
    ];
  });
  return (
    <>
      <p class="consistency">
        <b class="badge committed">committed</b>
        {formatTimeRange(report.from, report.to)}
      </p>
      <p class="row">
        {WAITS.map((wait) => (
          <StatusLabel name={wait} />
        ))}
      </p>
      <Table
        columns={["Cause", "", "Waits", "Cumulative"]}
        rows={rows}
        emptyText="No station has waited."
      />
    </>
  );
}

/** Reads the history of a whole shift, and therefore only on request. */
export function LossCard(props: {
  area?: string;
  selection: TimeSelection;
}): VNode {
  const { time, isForecast } = props.selection;
  const to = isForecast ? undefined : time;
  const path = `v1/losses${formatQuery({ area: props.area, to, limit: "10" })}`;
  const [request, setRequest] = useState({ path: "", count: 0 });
  const isRequested = request.path === path;
  const report = useResource<LossReport>(isRequested ? path : undefined, {
    revision: String(request.count),
    followsCommit: to === undefined,
  });
  return (
    <Card title="Losses by cause">
      {isRequested && (
        <ResourceView resource={report}>
          {(data) => <ParetoChart report={data} />}
        </ResourceView>
      )}
      <p>
        <Button onClick={() => setRequest({ path, count: request.count + 1 })}>
          {isRequested ? "Refresh" : "Find the causes"}
        </Button>
      </p>
    </Card>
  );
}
