import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { Card, Table, Tiles } from "./components";
import {
  formatClockTime,
  formatDateTime,
  formatKpi,
  formatPercent,
  KPIS,
  MISSING_VALUE,
} from "./format";
import { PlantLink } from "./location";
import { type Series, TimeChart } from "./time_chart";
import type { Bottleneck, Interval, ScenarioResult, Scope } from "./types";

const ROUNDING_ERROR = 1e-9;
const SCENARIO_COLOR = "#7a2fc4";
const BASELINE_COLOR = "#5f6b7a";

function formatTime(time?: string | null): string {
  return time ? formatClockTime(time) : MISSING_VALUE;
}

function IntervalCell(props: {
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

function BottleneckCell({ value }: { value?: Bottleneck }): VNode | null {
  return value?.object ? (
    <>
      <PlantLink kind="object" name={value.object} />{" "}
      <span class="note">in {formatPercent(value.probability)} of runs</span>
    </>
  ) : null;
}

function KpiTable({ scope }: { scope: Scope }): VNode {
  const columnCount = scope.job_count.baseline ? 4 : 2;
  const rows = Object.entries(KPIS).map(([kpi, { label }]) => [
    label,
    <IntervalCell kpi={kpi} interval={scope[kpi]} />,
    <IntervalCell kpi={kpi} interval={scope[kpi].baseline} />,
    <IntervalCell kpi={kpi} interval={scope[kpi].difference} isDifference />,
  ]);
  rows.push([
    "Bottleneck",
    <BottleneckCell value={scope.bottleneck} />,
    <BottleneckCell value={scope.bottleneck.baseline} />,
  ]);
  return (
    <Table
      columns={["", "Scenario", "Baseline", "Difference"].slice(0, columnCount)}
      rows={rows.map((cells) => cells.slice(0, columnCount))}
    />
  );
}

function KpiChart(props: {
  result: ScenarioResult;
  initialKpi: string;
}): VNode {
  const [kpi, setKpi] = useState(props.initialKpi);
  const { times, [kpi]: estimate } = props.result.series;
  const createSeries = (
    label: string,
    color: string,
    interval?: Interval<(number | null)[]>,
  ): Series[] =>
    interval
      ? [
          {
            label,
            color,
            values: interval.mean,
            lows: interval.low,
            highs: interval.high,
          },
        ]
      : [];
  return (
    <div>
      <select
        aria-label="Charted KPI"
        value={kpi}
        onChange={(event) => setKpi(event.currentTarget.value)}
      >
        {Object.entries(KPIS).map(([name, { label }]) => (
          <option value={name}>{label}</option>
        ))}
      </select>
      <TimeChart
        title={KPIS[kpi].label}
        times={times.map(Date.parse)}
        formatValue={KPIS[kpi].formatValue}
        series={[
          ...createSeries("Scenario", SCENARIO_COLOR, estimate),
          ...createSeries("Baseline", BASELINE_COLOR, estimate.baseline),
        ]}
      />
    </div>
  );
}

function listAnswers(result: ScenarioResult): [string, string][] {
  const { target, plant } = result;
  const answers: [string, string][] = [
    ["Jobs, whole plant", formatKpi("job_count", plant.job_count.mean)],
  ];
  const { difference } = plant.job_count;
  if (difference) {
    answers.push(["Against baseline", formatKpi("job_count", difference.mean)]);
  }
  if (target) {
    answers.push(["Chance of target", formatPercent(target.probability)]);
  }
  if (target?.baseline) {
    const chance = formatPercent(target.baseline.probability);
    answers.push(["Chance in baseline", chance]);
  }
  for (const { id, time } of result.departures) {
    answers.push([`${id} leaves at`, formatTime(time?.mean)]);
  }
  return answers;
}

export function ResultCards(props: {
  result: ScenarioResult;
  /** Empty for the whole plant. */
  area: string;
  onAreaChange: (area: string) => void;
}): VNode {
  const { result, area } = props;
  return (
    <>
      <Card title="Result" class="speculative">
        <p class="consistency">
          <b class="badge speculative">speculative</b>
          {formatDateTime(result.from)} to {formatDateTime(result.to)},
          replications: {result.replication_count}
        </p>
        <Tiles values={listAnswers(result)} />
        <p class="row">
          <select
            aria-label="Area"
            value={area}
            onChange={(event) => props.onAreaChange(event.currentTarget.value)}
          >
            <option value="">Whole plant</option>
            {Object.keys(result.areas).map((name) => (
              <option>{name}</option>
            ))}
          </select>
          <span class="note">
            Bands and brackets are 95% confidence intervals. A bold difference
            excludes 0.
          </span>
        </p>
        <div class="chart-grid">
          <KpiChart result={result} initialKpi="jobs_per_hour" />
          <KpiChart result={result} initialKpi="work_in_progress" />
        </div>
        <KpiTable scope={area ? result.areas[area] : result.plant} />
      </Card>
      <Card title="Areas" class="speculative">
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
            <BottleneckCell value={scope.bottleneck} />,
          ])}
        />
      </Card>
    </>
  );
}
