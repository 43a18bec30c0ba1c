import type { VNode } from "preact";
import { BottleneckCandidates } from "../common/bottleneck_candidates";
import { Table } from "../common/components";
import {
  formatDateTime,
  formatKpi,
  KPIS,
  MISSING_VALUE,
  ROUNDING_ERROR,
} from "../common/format";
import { PlantLink } from "../common/links";
import type {
  Bottleneck,
  Interval,
  ScenarioResult,
  Scope,
} from "../data/types";
import { formatRunCount } from "./result_answers";

function formatTime(time?: string | null): string {
  return time ? formatDateTime(time) : MISSING_VALUE;
}

export function formatPercentiles(
  kpi: string,
  { p10, p50, p90 }: Interval,
): string {
  if (p50 == null) return MISSING_VALUE;
  return [p10, p50, p90].map((value) => formatKpi(kpi, value)).join(" / ");
}

export function IntervalCell(props: {
  kpi: string;
  interval?: Interval;
  isDifference?: boolean;
}): VNode {
  const { mean = null, low = null, high = null } = props.interval ?? {};
  const formatValue = (value: number | null): string =>
    (props.isDifference && Number(value) > ROUNDING_ERROR ? "+" : "") +
    formatKpi(props.kpi, value);
  const hasBounds = low !== null && high !== null;
  const isSignificant =
    props.isDifference &&
    hasBounds &&
    (low > ROUNDING_ERROR || high < -ROUNDING_ERROR);
  return (
    <>
      <span class={isSignificant ? "significant" : ""}>
        {formatValue(mean)}
      </span>{" "}
      {hasBounds && (
        <span class="note">
          [{formatValue(low)}, {formatValue(high)}]
        </span>
      )}
    </>
  );
}

export function BottleneckCell(props: {
  value?: Bottleneck;
  runCount: number;
}): VNode | null {
  const { value, runCount } = props;
  return value?.object ? (
    <>
      <PlantLink kind="object" name={value.object} />{" "}
      <span class="note">in {formatRunCount(value.probability, runCount)}</span>
      <BottleneckCandidates names={value.candidates} />
    </>
  ) : (
    <BottleneckCandidates names={value?.candidates} />
  );
}

export function KpiTable(props: { scope: Scope; runCount: number }): VNode {
  const { scope, runCount } = props;
  const columnCount = scope.job_count.baseline ? 5 : 3;
  const rows = Object.entries(KPIS).map(([kpi, { label }]) => [
    label,
    formatPercentiles(kpi, scope[kpi]),
    <IntervalCell kpi={kpi} interval={scope[kpi]} />,
    <IntervalCell kpi={kpi} interval={scope[kpi].baseline} />,
    <IntervalCell kpi={kpi} interval={scope[kpi].difference} isDifference />,
  ]);
  rows.push([
    "Bottleneck",
    "",
    <BottleneckCell runCount={runCount} value={scope.bottleneck} />,
    <BottleneckCell runCount={runCount} value={scope.bottleneck.baseline} />,
  ]);
  return (
    <Table
      columns={["", "P10 / P50 / P90", "Mean", "Baseline", "Difference"].slice(
        0,
        columnCount,
      )}
      rows={rows.map((cells) => cells.slice(0, columnCount))}
    />
  );
}

export function AreaTable({ result }: { result: ScenarioResult }): VNode {
  const runCount = result.replication_count;
  return (
    <Table
      columns={[
        "Area",
        "Jobs per hour",
        "Against baseline",
        "Starved from",
        "Blocked from",
        "Bottleneck",
      ]}
      rows={Object.entries(result.areas).map(([name, scope]) => [
        <PlantLink kind="area" name={name} />,
        <IntervalCell kpi="jobs_per_hour" interval={scope.jobs_per_hour} />,
        <IntervalCell
          kpi="jobs_per_hour"
          interval={scope.jobs_per_hour.difference}
          isDifference
        />,
        formatTime(scope.starved_from),
        formatTime(scope.blocked_from),
        <BottleneckCell runCount={runCount} value={scope.bottleneck} />,
      ])}
    />
  );
}
