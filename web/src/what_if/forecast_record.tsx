import type { VNode } from "preact";
import { Table } from "../common/components";
import {
  formatDateTime,
  formatKpi,
  formatNumber,
  formatPercent,
} from "../common/format";
import { PageLink } from "../common/links";
import { ResourceCard } from "../common/resource_card";
import type { ForecastRecord } from "../data/types";
import { useResource } from "../data/use_resource";

const POLL_INTERVAL_MS = 10_000;

export function ForecastRecordCard(): VNode {
  const record = useResource<ForecastRecord>("v1/forecast/record", {
    pollIntervalMs: POLL_INTERVAL_MS,
  });
  return (
    <ResourceCard title="Earlier forecasts" resource={record}>
      {({ forecasts, compared_count, bias, coverage }) => (
        <>
          {bias !== null && coverage !== null && (
            <p>
              Over {formatNumber(compared_count)} forecasts, the mean was{" "}
              {formatPercent(Math.abs(bias))} too {bias < 0 ? "low" : "high"},
              and P10 to P90 covered {formatPercent(coverage)}.
            </p>
          )}
          <Table
            columns={["From", "P10", "P50", "P90", "Actual jobs"]}
            emptyText="The first is stored one horizon after the start."
            rows={forecasts.map(({ id, from, job_count, actual_job_count }) => [
              <PageLink to={{ kind: "scenario", name: id }}>
                {formatDateTime(from)}
              </PageLink>,
              ...[
                job_count.p10,
                job_count.p50,
                job_count.p90,
                actual_job_count,
              ].map((count) => formatKpi("job_count", count)),
            ])}
          />
        </>
      )}
    </ResourceCard>
  );
}
