import type { VNode } from "preact";
import { SelectField } from "../common/controls";
import {
  formatDateTime,
  formatNumber,
  formatTimeRange,
} from "../common/format";
import { ResourceView } from "../common/resource_card";
import { type Series, TimeChart } from "../common/time_chart";
import { encodePath } from "../data/api";
import type { Sensor, Trend } from "../data/types";
import { type TimeSelection, useInterval } from "./time_selection";

const STEP_MS = 60_000;
const MAX_LISTED_INTERVAL_COUNT = 5;

function formatTrendValue(value: number): string {
  return String(Number(value.toPrecision(6)));
}

function TrendChart(props: { sensor: Sensor; trend: Trend }): VNode {
  const { sensor, trend } = props;
  const isUnobserved = ({ time }: { time: string }): boolean =>
    trend.unobserved.some(
      ({ from, to }) =>
        Date.parse(from) <= Date.parse(time) &&
        Date.parse(to) > Date.parse(time) - STEP_MS,
    );
  const firstIndex = trend.points.findIndex(
    (point) => point.count > 0 || isUnobserved(point),
  );
  if (firstIndex < 0) return <p class="note">No reading in 8 h.</p>;
  // A step without readings has null values, which interrupt the line.
  const points = trend.points.slice(firstIndex);
  const lastReportedPoint = points.filter(({ count }) => count > 0).at(-1);
  // The last step is incomplete, so its reading may be yet to come.
  const isSilent = points.slice(-2).every(({ count }) => count === 0);
  const bounds = [sensor.min, sensor.max]
    .concat(points.flatMap(({ min, max }) => [min ?? [], max ?? []].flat()))
    .filter((value) => value !== undefined);
  const shadeUnobserved = (value: number): (number | null)[] =>
    points.map((point) => (isUnobserved(point) ? value : null));
  const series: Series[] = [
    {
      label: sensor.unit ? `mean, ${sensor.unit}` : "mean",
      color: "#0b57d0",
      values: points.map((point) => point.mean),
      lows: points.map((point) => point.min),
      highs: points.map((point) => point.max),
    },
  ];
  for (const label of ["min", "max"] as const) {
    const limit = sensor[label];
    if (limit === undefined) continue;
    series.push({ label, color: "#d7301f", values: points.map(() => limit) });
  }
  if (trend.unobserved.length > 0) {
    series.push({
      label: "unobserved",
      color: "#666666",
      values: [],
      lows: shadeUnobserved(Math.min(...bounds)),
      highs: shadeUnobserved(Math.max(...bounds)),
    });
  }
  const omittedCount = trend.unobserved.length - MAX_LISTED_INTERVAL_COUNT;
  return (
    <>
      <TimeChart
        title={`Trend of ${sensor.name}`}
        times={points.map((point) => Date.parse(point.time))}
        series={series}
        formatValue={formatTrendValue}
        fitsValues
      />
      {isSilent && lastReportedPoint && (
        <p class="note">
          <b class="badge warning">silent</b>No reading since{" "}
          {formatDateTime(lastReportedPoint.time)}
        </p>
      )}
      {trend.unobserved.slice(-MAX_LISTED_INTERVAL_COUNT).map((interval) => (
        <p class="note">
          Unobserved {formatTimeRange(interval.from, interval.to)}
        </p>
      ))}
      {omittedCount > 0 && (
        <p class="note">and {formatNumber(omittedCount)} earlier intervals</p>
      )}
    </>
  );
}

function TrendView(props: { sensor: Sensor; selection: TimeSelection }): VNode {
  const trend = useInterval<Trend>(
    encodePath`v1/sensors/${props.sensor.name}/trend`,
    props.selection,
    STEP_MS,
    { step: `${STEP_MS}ms` },
  );
  return (
    <ResourceView resource={trend}>
      {(data) => <TrendChart sensor={props.sensor} trend={data} />}
    </ResourceView>
  );
}

/** Reads 8 h of history, and so only once the user has chosen a sensor. */
export function SensorTrend(props: {
  sensors: Sensor[];
  selection: TimeSelection;
  name: string;
  onChange: (name: string) => void;
}): VNode | null {
  const sensors = props.sensors.filter(({ kind }) => kind === "analog");
  const sensor = sensors.find((entry) => entry.name === props.name);
  if (sensors.length === 0) return null;
  return (
    <div class="column trend">
      <SelectField
        name="trend"
        label="Trend"
        value={sensor?.name ?? ""}
        onChange={props.onChange}
        options={[
          ["", "none"],
          ...sensors.map((x): [string, string] => [x.name, x.name]),
        ]}
      />
      {sensor && <TrendView sensor={sensor} selection={props.selection} />}
    </div>
  );
}
