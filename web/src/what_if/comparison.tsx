import type { ComponentChildren, VNode } from "preact";
import { Table } from "../common/components";
import { formatKpi, KPIS } from "../common/format";
import type {
  Alternative,
  ScenarioResult,
  Target,
  Totals,
} from "../data/types";
import { countUndecidedOrders } from "./due_orders";
import {
  describeDeparture,
  describeTarget,
  describeThreshold,
  formatProbabilityInterval,
  formatRunCount,
} from "./result_answers";
import {
  BottleneckCell,
  formatPercentiles,
  IntervalCell,
} from "./result_tables";

type Row = [
  label: string,
  renderCell: (entry: Alternative) => ComponentChildren,
];

/** Shows the alternatives side by side, best first. */
export function ComparisonTable(props: {
  result: ScenarioResult;
  area: string;
  rankKpi?: string;
  target?: Target;
}): VNode {
  const { result, area, rankKpi = "job_count" } = props;
  const { alternatives = [], replication_count: runCount } = result;
  const selectScope = (totals: Totals): Totals["plant"] =>
    area ? totals.areas[area] : totals.plant;
  const renderCost = (totals?: Totals): VNode => (
    <IntervalCell
      kpi="job_count"
      interval={totals && selectScope(totals).job_count.difference}
      isDifference
    />
  );
  const plantSuffix = area ? ", whole plant" : "";
  const rankRows: Row[] = [
    [
      `Rank: ${KPIS[rankKpi].label}${result.extension ? ", overall" : ""}${plantSuffix}`,
      ({ rank }) => rank,
    ],
    [
      `Against the best${plantSuffix}`,
      (entry) => (
        <IntervalCell
          kpi={rankKpi}
          interval={entry.difference_from_best}
          isDifference
        />
      ),
    ],
  ];
  const rows: Row[] = [
    ...(alternatives[0]?.rank === null ? [] : rankRows),
    [
      "Jobs, P10 / P50 / P90",
      (entry) => formatPercentiles("job_count", selectScope(entry).job_count),
    ],
    ["Jobs against baseline", renderCost],
  ];
  if (result.extension) {
    rows.push([
      "Beyond the window",
      ({ extension }) => renderCost(extension?.beyond),
    ]);
  }
  if (result.extension?.overall) {
    rows.push([
      "Overall",
      ({ extension }) => renderCost(extension?.overall ?? undefined),
    ]);
  }
  if (result.is_settled != null) {
    rows.push(
      [
        `Jobs of difference still in the plant${plantSuffix}`,
        (entry) => formatKpi("job_count", entry.pending_job_difference ?? null),
      ],
      ["Effect", ({ is_settled }) => (is_settled ? "settled" : "not settled")],
    );
  }
  if (props.target) {
    rows.push([
      `Target met: ${describeTarget(props.target)}${props.target.area ? "" : plantSuffix}`,
      ({ target }) =>
        target &&
        `${formatRunCount(target.probability, runCount)}; ${formatProbabilityInterval(target)}`,
    ]);
  }
  for (const [index, departure] of result.departures.entries()) {
    rows.push([
      describeDeparture(departure, result)[0],
      ({ departures }) =>
        describeDeparture(departures[index], result).slice(1).join("; "),
    ]);
  }
  for (const [index, threshold] of (result.thresholds ?? []).entries()) {
    rows.push([
      describeThreshold(threshold, runCount)[0],
      ({ thresholds }) =>
        thresholds &&
        describeThreshold(thresholds[index], runCount).slice(1).join("; "),
    ]);
  }
  if (alternatives.some(({ orders }) => orders)) {
    rows.push(
      ["Orders probably late", (entry) => entry.late_order_count],
      [
        "Orders that the simulated time does not decide",
        ({ orders = [] }) => countUndecidedOrders(orders),
      ],
    );
  }
  for (const [kpi, { label }] of Object.entries(KPIS)) {
    rows.push([
      label,
      (entry) => <IntervalCell kpi={kpi} interval={selectScope(entry)[kpi]} />,
    ]);
  }
  rows.push([
    "Bottleneck",
    (entry) => (
      <BottleneckCell
        runCount={runCount}
        value={selectScope(entry).bottleneck}
      />
    ),
  ]);
  return (
    <Table
      columns={["", ...alternatives.map(({ name }) => name)]}
      rows={rows.map(([label, renderCell]) => [
        label,
        ...alternatives.map(renderCell),
      ])}
    />
  );
}
