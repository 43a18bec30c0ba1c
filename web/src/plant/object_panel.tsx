import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { ConsistencyLabel, StatusLabel, Table } from "../common/components";
import { formatDateTime, formatIdentifier } from "../common/format";
import { PlantLink } from "../common/links";
import { ResourceCard, ResourceView } from "../common/resource_card";
import { encodePath } from "../data/api";
import type { ObjectAnswer, ObjectState, Sensor } from "../data/types";
import { useResource } from "../data/use_resource";
import { BodyFlags } from "./body_panel";
import { formatCatalogPath, type RevisionHistory } from "./reading_unit";
import { SensorList } from "./sensor_list";
import { SensorTrend } from "./sensor_trend";
import { type TimeSelection, useInstant } from "./time_selection";

const POLL_INTERVAL_MS = 1000;

function describeRepair(awaitsCrew?: boolean): string | undefined {
  if (awaitsCrew === undefined) return undefined;
  return awaitsCrew ? "waits for its crew" : "is being repaired";
}

function ObjectFacts({ state }: { state: ObjectState }): VNode {
  const { stopped_until, last_discrepancy: discrepancy } = state;
  const rows = [
    ["stopped until", stopped_until && formatDateTime(stopped_until)],
    ["repair", describeRepair(state.awaits_crew)],
    ["repair priority", state.repair_priority],
    ...(state.repairs ?? []).map(({ object, awaits_crew }) => [
      <PlantLink kind="object" name={object} />,
      describeRepair(awaits_crew),
    ]),
    ["type", state.type],
    ["area", <PlantLink kind="area" name={state.area} />],
    ["departed", state.departed_count],
    ["unaccounted", state.unaccounted_count || undefined],
    ["failures", state.failure_count],
    [
      "discrepancies",
      discrepancy &&
        `${state.discrepancy_count}; last: ${formatIdentifier(discrepancy.kind)}, ${formatDateTime(discrepancy.time)}`,
    ],
    ...Object.entries(state.parameters ?? {}).map(([name, value]) => [
      formatIdentifier(name),
      state.estimates?.[name]
        ? `${value}; estimated ${state.estimates[name].estimated} from ${state.estimates[name].sample_count} observations`
        : value,
    ]),
  ];
  return <Table rows={rows.filter(([, value]) => value !== undefined)} />;
}

function BodyList({ state }: { state: ObjectState }): VNode {
  return (
    <Table
      rows={(state.parts ?? []).map((part) => [
        <>
          <p class="row spread">
            <span>
              <BodyFlags part={part} />
              <PlantLink kind="body" name={part.id} />
            </span>
            {part.variant}, {part.color}
          </p>
          <p class="note">arrival {formatDateTime(part.arrival_time)}</p>
        </>,
      ])}
    />
  );
}

export function ObjectPanel(props: {
  name: string;
  history: RevisionHistory;
  selection: TimeSelection;
}): VNode {
  const { name, selection } = props;
  const path = encodePath`v1/objects/${name}`;
  const object = useInstant<ObjectAnswer>(path, selection, POLL_INTERVAL_MS);
  const catalog = useResource<{ sensors: Sensor[] }>(
    formatCatalogPath(name, props.history.revision),
  );
  // Outside the card, whose content is removed while another time loads.
  const [trendName, setTrendName] = useState("");
  return (
    <ResourceCard
      title={name}
      class={object.data?.consistency}
      resource={object}
    >
      {({ state, ...answer }) => (
        <>
          <ConsistencyLabel answer={answer} />
          <p class="row object-status">
            <StatusLabel name={state.status} />
            {state.structure?.removed && (
              <b class="badge warning">out of service</b>
            )}
            {state.slowed && <b class="badge warning">slowed</b>}
          </p>
          <h3>Sensors</h3>
          <ResourceView resource={catalog}>
            {({ sensors }) => (
              <>
                <SensorList
                  state={state}
                  declaredSensors={sensors}
                  object={name}
                  history={props.history}
                />
                <SensorTrend
                  name={trendName}
                  onChange={setTrendName}
                  sensors={sensors}
                  selection={selection}
                />
              </>
            )}
          </ResourceView>
          <h3>Bodies</h3>
          <BodyList state={state} />
          <h3>Details</h3>
          <ObjectFacts state={state} />
        </>
      )}
    </ResourceCard>
  );
}
