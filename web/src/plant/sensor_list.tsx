import type { VNode } from "preact";
import { Table } from "../common/components";
import {
  formatDateTime,
  formatIdentifier,
  formatNumber,
} from "../common/format";
import type { Gate, ObjectState, Sensor, SensorValue } from "../data/types";
import { type RevisionHistory, useReadingUnit } from "./reading_unit";

const SIGNIFICANT_DIGITS = 6;

/** Keeps all digits if the rounded value would seem to be at a limit. */
export function roundValue(
  value: SensorValue,
  { min, max }: Pick<Sensor, "min" | "max">,
): SensorValue {
  if (typeof value !== "number" || Number.isInteger(value)) return value;
  const roundNumber = (number?: number): number =>
    Number(number?.toPrecision(SIGNIFICANT_DIGITS));
  const rounded = roundNumber(value);
  return [min, max].map(roundNumber).includes(rounded) ? value : rounded;
}

export function formatValue(value: SensorValue, unit?: string): string {
  return unit ? `${value} ${unit}` : String(value);
}

function formatLimits({ kind, min, max, unit }: Sensor): string {
  if (kind !== "analog") return formatIdentifier(kind);
  if (max === undefined) {
    return min === undefined
      ? "no limits"
      : `at least ${formatValue(min, unit)}`;
  }
  return min === undefined
    ? `at most ${formatValue(max, unit)}`
    : `limits ${min} to ${formatValue(max, unit)}`;
}

function GateNotes({ gate }: { gate: Gate }): VNode {
  return (
    <>
      {gate.status !== "closed" && (
        <p class="note">
          <b class="badge warning">estimated</b>the model counts here:{" "}
          {formatIdentifier(gate.status)}
        </p>
      )}
      {gate.debt > 0 && (
        <p class="note">
          Passed, but not counted yet: {formatNumber(gate.debt)}
        </p>
      )}
    </>
  );
}

interface ReadingProps {
  state: ObjectState;
  object: string;
  history: RevisionHistory;
}

function SensorReading(props: ReadingProps & { sensor: Sensor }): VNode {
  const { sensor, state } = props;
  const reading = state.sensors[sensor.name];
  const alarm = state.alarms?.find((entry) => entry.sensor === sensor.name);
  const gate = state.gates?.find((entry) => entry.sensor === sensor.name);
  const goodValue = reading?.value ?? undefined;
  const hasSameName = ({ name }: Sensor): boolean => name === sensor.name;
  const readingTime = goodValue === undefined ? undefined : reading.time;
  const unit = useReadingUnit(props.history, props.object, sensor, readingTime);
  return (
    <div class="sensor" data-sensor={sensor.name}>
      <p class="row spread">
        <span>{sensor.name}</span>
        <b class={alarm && "error"}>
          {goodValue === undefined
            ? "no value"
            : formatValue(roundValue(goodValue, sensor), unit)}
        </b>
      </p>
      <p class="row spread note">
        <span>{formatLimits(sensor)}</span>
        {goodValue !== undefined && formatDateTime(reading.time)}
      </p>
      {state.structure && !state.structure.sensors.some(hasSameName) && (
        <p class="note">
          <b class="badge warning">out of service</b>
        </p>
      )}
      {alarm && (
        <p class="note">
          <b class="badge alarm">alarm</b>since {formatDateTime(alarm.since)}
        </p>
      )}
      {gate && <GateNotes gate={gate} />}
      {reading?.bad_quality_at && (
        <p class="note">
          <b class="badge warning">bad quality</b>
          {formatDateTime(reading.bad_quality_at)}
        </p>
      )}
    </div>
  );
}

/** Lists every sensor of an object, also those that have never reported. */
export function SensorList(
  props: ReadingProps & {
    declaredSensors: Sensor[];
  },
): VNode {
  const { state, declaredSensors } = props;
  const sensors = new Map<string, Sensor>();
  for (const sensor of [
    ...Object.keys(state.sensors).map((name) => ({ name, kind: "" })),
    ...declaredSensors,
    ...(state.structure?.sensors ?? []),
  ]) {
    sensors.set(sensor.name, { ...sensors.get(sensor.name), ...sensor });
  }
  return (
    <Table
      rows={[...sensors.values()].map((sensor) => [
        <SensorReading {...props} sensor={sensor} />,
      ])}
    />
  );
}
