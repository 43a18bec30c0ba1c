import type { VNode } from "preact";
import { useMemo } from "preact/hooks";
import {
  ConsistencyLabel,
  ErrorMessage,
  StatusLabel,
  Table,
} from "../common/components";
import { formatNumber } from "../common/format";
import { PageLink, PlantLink } from "../common/links";
import {
  pushLocation,
  replaceParameters,
  useLocation,
} from "../common/location";
import { ResourceCard, ResourceNotice } from "../common/resource_card";
import { STATUSES } from "../common/statuses";
import type { ClusterStatus, MapAnswer, PartAnswer } from "../data/types";
import type { Resource } from "../data/use_resource";
import { AlarmCard } from "./alarm_card";
import { BodyPanel } from "./body_panel";
import {
  BodyCorrectionCard,
  ContentsCard,
  InventoryCard,
} from "./correction_cards";
import { DiagnosticsCard } from "./diagnostics_card";
import { KpiPanel } from "./kpi_panel";
import { LossCard } from "./loss_card";
import { createMapState, type MapState } from "./map_state";
import { ObjectPanel } from "./object_panel";
import type { Area, PlantGeometry } from "./plant_geometry";
import { PlantMap } from "./plant_map";
import { RenameNotice } from "./rename_notice";
import { StatusHistory } from "./status_history";
import type { TimeSelection } from "./time_selection";
import { TimeSlider } from "./time_slider";
import { useAreaRename } from "./use_area_rename";

const MAX_LISTED_OBJECT_COUNT = 200;

function StatusCounts(props: {
  counts: [status: number, count: number][];
}): VNode {
  return (
    <p class="row status-counts">
      {props.counts
        .filter(([, count]) => count > 0)
        .map(([status, count]) => (
          <span>
            <StatusLabel name={STATUSES[status].name} />{" "}
            <b>{formatNumber(count)}</b>
          </span>
        ))}
    </p>
  );
}

function Legend({ areaCounts }: MapState): VNode {
  return (
    <StatusCounts
      counts={STATUSES.map((_, status) => [
        status,
        areaCounts.reduce((sum, area) => sum + area[status], 0),
      ])}
    />
  );
}

/** Lists the objects that are down, in `area` or in the whole plant. */
function DownObjects(props: {
  geometry: PlantGeometry;
  state: MapState;
  area?: Area;
}): VNode {
  const { geometry, state, area } = props;
  const objects = state.downIndexes
    .map((index) => geometry.objects[index])
    .filter((object) => !area || geometry.areas[object.area] === area);
  const omittedCount = objects.length - MAX_LISTED_OBJECT_COUNT;
  return (
    <p class="row name-list">
      {objects.length === 0 && <span class="note">None</span>}
      {objects.slice(0, MAX_LISTED_OBJECT_COUNT).map(({ name }) => (
        <PlantLink kind="object" name={name} />
      ))}
      {omittedCount > 0 && `and ${formatNumber(omittedCount)} more`}
    </p>
  );
}

/** Lists each stalled area with its stations, the most frequent status first. */
function StalledAreas({
  state,
  area,
}: {
  state: MapState;
  area?: Area;
}): VNode {
  return (
    <Table
      columns={["Area", "Stations"]}
      rows={state.stalledAreas
        .filter((entry) => !area || entry.area === area)
        .map((entry) => [
          <PlantLink kind="area" name={entry.area.name} />,
          <StatusCounts
            counts={[...entry.stationCounts.entries()].sort(
              (left, right) => right[1] - left[1],
            )}
          />,
        ])}
    />
  );
}

function selectTime(time: number | undefined, isContinuation: boolean): void {
  const at = time === undefined ? undefined : new Date(time).toISOString();
  if (isContinuation) replaceParameters({ at });
  else pushLocation({ parameters: { at } });
}

export function PlantView(props: {
  geometry: PlantGeometry;
  status: ClusterStatus;
  selection: TimeSelection;
  map: Resource<MapAnswer>;
  body: Resource<PartAnswer>;
}): VNode {
  const { geometry, status, selection, map, body } = props;
  const { forecast } = selection;
  const { kind, name = "", parameters } = useLocation();
  const state = useMemo(
    () => map.data && createMapState(geometry, map.data),
    [geometry, map.data],
  );
  const objectName = kind === "object" ? name : body.data?.locations[0]?.object;
  const object =
    geometry.objects[geometry.objectIndexes.get(objectName ?? "") ?? -1];
  const areaName = kind === "area" ? name : undefined;
  const area = geometry.areas.find((entry) => entry.name === areaName);
  useAreaRename(geometry, areaName);
  const history = { revision: geometry.revision, versions: status.versions };
  const mapClass = map.staleSince ? "stale" : "";
  const renderMapCard = (
    title: string,
    renderState: (data: MapState) => VNode,
  ): VNode => (
    <ResourceCard
      title={title}
      class={map.data?.consistency}
      resource={{ ...map, data: state }}
    >
      {(data) => (
        <>
          {map.data?.consistency === "speculative" && (
            <ConsistencyLabel answer={map.data} />
          )}
          {renderState(data)}
        </>
      )}
    </ResourceCard>
  );

  return (
    <main class="plant-view">
      <section class="card" aria-label="Map">
        <div class="row spread map-heading">
          {map.data && <ConsistencyLabel answer={map.data} />}
          {map.data && !selection.time && (
            <PageLink to={{ parameters: { at: map.data.time } }}>
              This instant
            </PageLink>
          )}
          {state && <Legend {...state} />}
        </div>
        <div class={`map ${map.data?.consistency ?? ""} ${mapClass}`}>
          <PlantMap
            geometry={geometry}
            state={state}
            selectedArea={area}
            selectedObject={object}
          />
          <ResourceNotice resource={map} />
        </div>
        <TimeSlider
          // Parsing rounds down to a millisecond, to before the history.
          startTime={Date.parse(status.history_start) + 1}
          commitPoint={Date.parse(status.commit_point)}
          forecastEnd={forecast.data && Date.parse(forecast.data.result.to)}
          time={selection.time ? Date.parse(selection.time) : undefined}
          onChange={selectTime}
        />
      </section>
      <aside class="column">
        {parameters.at && !selection.time && (
          <ErrorMessage
            message={`at="${parameters.at}" is not an RFC 3339 time. The page shows the live plant.`}
          />
        )}
        {(kind === "object" || body.error?.status === 404) && (
          <RenameNotice
            key={`${kind} ${parameters.named_at} ${name}`}
            name={name}
            geometry={map.data && geometry}
            versions={status.versions}
          />
        )}
        {kind === "object" ? (
          <>
            <ObjectPanel name={name} history={history} selection={selection} />
            <StatusHistory name={name} selection={selection} />
            {!selection.time && <ContentsCard key={name} object={name} />}
          </>
        ) : kind === "body" ? (
          <>
            <BodyPanel id={name} selection={selection} body={body} />
            {!selection.time && body.data?.present && (
              <BodyCorrectionCard key={name} id={body.data.id} />
            )}
          </>
        ) : areaName && !area ? (
          <ErrorMessage
            message={`The plant has no area named "${areaName}" at this time.`}
          />
        ) : (
          <>
            {renderMapCard("Down", (data) => (
              <DownObjects geometry={geometry} state={data} area={area} />
            ))}
            {renderMapCard("Stalled areas", (data) => (
              <StalledAreas state={data} area={area} />
            ))}
            <AlarmCard
              area={area?.name}
              history={history}
              selection={selection}
            />
            <KpiPanel area={areaName} selection={selection} />
            <LossCard area={areaName} selection={selection} />
            {!areaName && <DiagnosticsCard selection={selection} />}
            {!areaName && !selection.time && <InventoryCard />}
          </>
        )}
      </aside>
    </main>
  );
}
