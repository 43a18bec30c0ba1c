import type { VNode } from "preact";
import { encodePath } from "./api";
import {
  Card,
  ConsistencyLabel,
  StatusLabel,
  Table,
  Tiles,
} from "./components";
import {
  formatClockTime,
  formatDateTime,
  formatKpi,
  formatNumber,
  KPIS,
  MISSING_VALUE,
} from "./format";
import { PlantLink } from "./location";
import { STATUSES } from "./statuses";
import type {
  KpiReport,
  ObjectAnswer,
  ObjectHistory,
  ObjectState,
  PartAnswer,
} from "./types";
import { type Resource, useResource } from "./use_resource";

const KPI_POLL_INTERVAL_MS = 10_000;
const OBJECT_POLL_INTERVAL_MS = 1000;
const HISTORY_POLL_INTERVAL_MS = 5000;

/** The instant that the plant view shows. */
export interface TimeSelection {
  /** RFC 3339; absent to follow the commit point. */
  time?: string;
  isForecast: boolean;
}

export function formatInstantQuery(selection: TimeSelection): string {
  if (!selection.time) return "";
  const consistency = selection.isForecast ? "speculative" : "committed";
  return `?at=${selection.time}&consistency=${consistency}`;
}

/** Fetches the committed interval that ends at or before `selection`. */
function useInterval<T>(
  path: string,
  { time, isForecast }: TimeSelection,
  pollIntervalMs: number,
): Resource<T> {
  const isFixed = time && !isForecast;
  return useResource<T>(
    isFixed ? `${path}?to=${time}` : path,
    isFixed ? undefined : pollIntervalMs,
  );
}

export function KpiPanel(props: {
  area?: string;
  selection: TimeSelection;
}): VNode {
  const { data, error } = useInterval<KpiReport>(
    "v1/kpis",
    props.selection,
    KPI_POLL_INTERVAL_MS,
  );
  const kpis = props.area ? data?.areas[props.area] : data?.plant;
  return (
    <Card title={props.area ?? "Whole plant"} error={error}>
      {data && kpis && (
        <>
          <p class="consistency">
            <b class="badge committed">committed</b>
            {formatClockTime(data.from)} to {formatClockTime(data.to)}
          </p>
          <Tiles
            values={Object.keys(KPIS)
              .filter((name) => !name.endsWith("_share"))
              .map((name) => [KPIS[name].label, formatKpi(name, kpis[name])])}
          />
          <h3>Share of station time</h3>
          <Table
            rows={STATUSES.filter(({ name }) => `${name}_share` in KPIS).map(
              ({ name, color }) => [
                <StatusLabel name={name} />,
                <div class="share-bar">
                  <div
                    style={{
                      width: `${100 * (kpis[`${name}_share`] ?? 0)}%`,
                      background: color,
                    }}
                  />
                </div>,
                formatKpi(`${name}_share`, kpis[`${name}_share`]),
              ],
            )}
          />
          <h3>Bottleneck</h3>
          {kpis.bottleneck ? (
            <PlantLink kind="object" name={kpis.bottleneck} />
          ) : (
            MISSING_VALUE
          )}
        </>
      )}
    </Card>
  );
}

function ObjectDetails({ state }: { state: ObjectState }): VNode {
  return (
    <>
      <Table
        rows={[
          ["status", <StatusLabel name={state.status} />],
          ["type", state.type],
          ["area", <PlantLink kind="area" name={state.area} />],
          ["departed", state.departed_count],
          ["failures", state.failure_count],
          ...Object.entries(state.parameters ?? {}),
        ]}
      />
      <h3>Bodies</h3>
      <Table
        rows={(state.parts ?? []).map((part) => [
          <PlantLink kind="body" name={part.id} />,
          `${part.variant}, ${part.color}`,
          formatClockTime(part.arrival_time),
        ])}
      />
      <h3>Last readings</h3>
      <Table
        rows={Object.entries(state.sensors).map(([name, { time, value }]) => [
          name,
          typeof value === "number"
            ? formatNumber(value)
            : String(value ?? "bad quality"),
          formatClockTime(time),
        ])}
      />
    </>
  );
}

export function ObjectPanel(props: {
  name: string;
  selection: TimeSelection;
}): VNode {
  const { name, selection } = props;
  const path = encodePath`v1/objects/${name}`;
  const { data, error } = useResource<ObjectAnswer>(
    path + formatInstantQuery(selection),
    selection.time ? undefined : OBJECT_POLL_INTERVAL_MS,
  );
  const history = useInterval<ObjectHistory>(
    `${path}/history`,
    selection,
    HISTORY_POLL_INTERVAL_MS,
  );
  const transitions = (history.data?.states ?? []).filter(
    ({ state }, index, states) =>
      state.status !== states[index - 1]?.state.status,
  );
  return (
    <Card title={name} class={data?.consistency} error={error ?? history.error}>
      {data && <ConsistencyLabel answer={data} />}
      {data && <ObjectDetails state={data.state} />}
      <h3>Committed status changes</h3>
      <Table
        rows={transitions
          .reverse()
          .map(({ time, state }) => [
            formatClockTime(time),
            <StatusLabel name={state.status} />,
          ])}
      />
    </Card>
  );
}

export function BodyPanel(props: {
  id: string;
  body: Resource<PartAnswer>;
}): VNode {
  const { data, error } = props.body;
  return (
    <Card title={`Body ${props.id}`} class={data?.consistency} error={error}>
      {data && !error && (
        <>
          <ConsistencyLabel answer={data} />
          <p>
            {data.locations[0].variant}, {data.locations[0].color}
            {data.last_seen &&
              `; left the plant after ${formatDateTime(data.last_seen)}`}
          </p>
          <Table
            columns={["Arrival", "Object"]}
            rows={data.locations.map(({ arrival_time, object }) => [
              formatClockTime(arrival_time),
              <PlantLink kind="object" name={object} />,
            ])}
          />
        </>
      )}
    </Card>
  );
}
