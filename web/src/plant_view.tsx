import type { VNode } from "preact";
import { useMemo, useState } from "preact/hooks";
import { encodePath } from "./api";
import { ConsistencyLabel, ErrorMessage, StatusLabel } from "./components";
import { formatNumber } from "./format";
import type { PageLocation } from "./location";
import { createMapState } from "./map_renderer";
import type { PlantGeometry } from "./plant_geometry";
import { PlantMap } from "./plant_map";
import {
  BodyPanel,
  formatInstantQuery,
  KpiPanel,
  ObjectPanel,
  type TimeSelection,
} from "./plant_panels";
import { STATUSES } from "./statuses";
import { TimeSlider } from "./time_slider";
import type { ClusterStatus, Forecast, MapAnswer, PartAnswer } from "./types";
import { useResource } from "./use_resource";

const MAP_POLL_INTERVAL_MS = 2000;
const FORECAST_POLL_INTERVAL_MS = 10_000;

function Legend({ areaCounts }: { areaCounts: number[][] }): VNode {
  return (
    <p class="row">
      {STATUSES.map(({ name }, status) => {
        const count = areaCounts.reduce((sum, area) => sum + area[status], 0);
        return (
          count > 0 && (
            <span>
              <StatusLabel name={name} /> <b>{formatNumber(count)}</b>
            </span>
          )
        );
      })}
    </p>
  );
}

export function PlantView(props: {
  geometry: PlantGeometry;
  status: ClusterStatus;
  page: PageLocation;
}): VNode {
  const { geometry, status } = props;
  const { kind, name = "" } = props.page;
  const [selection, setSelection] = useState<TimeSelection>({
    isForecast: false,
  });
  const query = formatInstantQuery(selection);
  const map = useResource<MapAnswer>(
    `v1/map${query}`,
    selection.time ? undefined : MAP_POLL_INTERVAL_MS,
  );
  const state = useMemo(
    () => map.data && createMapState(geometry, map.data.statuses),
    [geometry, map.data],
  );
  const forecast = useResource<Forecast>(
    "v1/forecast",
    FORECAST_POLL_INTERVAL_MS,
  );
  const body = useResource<PartAnswer>(
    kind === "body" ? encodePath`v1/parts/${name}` + query : undefined,
  );
  const bodyObject = body.error ? undefined : body.data?.locations[0].object;
  const objectName = kind === "object" ? name : bodyObject;
  const object =
    geometry.objects[geometry.objectIndexes.get(objectName ?? "") ?? -1];
  const area = geometry.areas.find(
    (candidate) => kind === "area" && candidate.name === name,
  );
  const commitPoint = Date.parse(status.commit_point);

  return (
    <main class="plant-view">
      <section class="card">
        <div class="row map-heading">
          {map.data && <ConsistencyLabel answer={map.data} />}
          {state && <Legend areaCounts={state.areaCounts} />}
        </div>
        <ErrorMessage error={map.error} />
        <div class={`map ${map.data?.consistency}`}>
          {state && (
            <PlantMap
              geometry={geometry}
              state={state}
              selectedArea={area}
              selectedObject={object}
            />
          )}
        </div>
        <TimeSlider
          // Parsing rounds down to a millisecond, to before the history.
          startTime={Date.parse(status.start_time) + 1}
          commitPoint={commitPoint}
          forecastEnd={forecast.data && Date.parse(forecast.data.result.to)}
          time={selection.time ? Date.parse(selection.time) : undefined}
          onChange={(time) =>
            setSelection({
              time: time ? new Date(time).toISOString() : undefined,
              isForecast: (time ?? commitPoint) > commitPoint,
            })
          }
        />
      </section>
      {kind === "object" ? (
        <ObjectPanel key={name} name={name} selection={selection} />
      ) : kind === "body" ? (
        <BodyPanel id={name} body={body} />
      ) : (
        <KpiPanel area={area?.name} selection={selection} />
      )}
    </main>
  );
}
