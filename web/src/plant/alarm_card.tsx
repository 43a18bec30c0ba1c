import type { VNode } from "preact";
import { Table } from "../common/components";
import { formatDateTime, formatNumber } from "../common/format";
import { PageLink, PlantLink } from "../common/links";
import { ResourceCard } from "../common/resource_card";
import type { Alarm, Alarms, SensorValue } from "../data/types";
import { type RevisionHistory, useReadingUnit } from "./reading_unit";
import { formatValue, roundValue } from "./sensor_list";
import { type TimeSelection, useInstant } from "./time_selection";

// The request reads the whole plant.
const POLL_INTERVAL_MS = 5000;

/** Marks a rounded value, which may equal the limit that it has crossed. */
function AlarmValue(props: { value: SensorValue; unit?: string }): VNode {
  const rounded = roundValue(props.value, {});
  return (
    <b class="error" title={String(props.value)}>
      {rounded !== props.value && "≈ "}
      {formatValue(rounded, props.unit)}
    </b>
  );
}

function AlarmRow(props: { alarm: Alarm; history: RevisionHistory }): VNode {
  const { alarm, history } = props;
  const { object, station = object, sensor, since, value } = alarm;
  // Sensors without a unit, such as fault bits, often have old values.
  const unit = useReadingUnit(
    history,
    object,
    { name: sensor, unit: alarm.unit },
    alarm.unit && alarm.value_time,
  );
  return (
    <>
      <p class="row spread">
        <PageLink to={{ kind: "object", name: object }}>{sensor}</PageLink>
        {value != null && <AlarmValue value={value} unit={unit} />}
      </p>
      <p class="note">
        at <PlantLink kind="object" name={station} /> since{" "}
        {formatDateTime(since)}
      </p>
    </>
  );
}

/** Lists the alarms in `area`, or in the whole plant. */
export function AlarmCard(props: {
  area?: string;
  history: RevisionHistory;
  selection: TimeSelection;
}): VNode {
  const { area, history, selection } = props;
  const resource = useInstant<Alarms>(
    "v1/alarms",
    selection,
    POLL_INTERVAL_MS,
    { area, detail: "full" },
  );
  return (
    <ResourceCard
      title="Alarms"
      class={resource.data?.consistency}
      resource={resource}
    >
      {({ alarms, alarm_count }) => (
        <>
          <Table
            rows={alarms.map((alarm) => [
              <AlarmRow alarm={alarm} history={history} />,
            ])}
          />
          {alarm_count > alarms.length && (
            <p class="error">
              Older alarms that are no longer kept in this list:{" "}
              {formatNumber(alarm_count - alarms.length)}. Select{" "}
              {area ? "an object" : "an area"} to see its own.
            </p>
          )}
        </>
      )}
    </ResourceCard>
  );
}
