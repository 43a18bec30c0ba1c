import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { formatDateTime } from "./format";

const STEPS_PER_HALF = 500;

interface TimeSliderProps {
  /** All times are milliseconds since the Unix epoch. */
  startTime: number;
  commitPoint: number;
  /** Absent while there is no forecast. */
  forecastEnd?: number;
  /** Absent to follow the commit point. */
  time?: number;
  onChange: (time?: number) => void;
}

/**
 * The left half is committed history, the right half the forecast. The scale is
 * quadratic, so that it is finest near the commit point.
 */
export function TimeSlider(props: TimeSliderProps): VNode {
  const { startTime, commitPoint, time = commitPoint, onChange } = props;
  const [draggedStep, setDraggedStep] = useState<number>();
  const getEnd = (direction: number): number =>
    direction < 0 ? startTime : (props.forecastEnd ?? commitPoint);
  const convertToTime = (step: number): number =>
    commitPoint +
    Math.trunc((getEnd(step) - commitPoint) * (step / STEPS_PER_HALF) ** 2);
  const offset = time - commitPoint;
  const step =
    Math.sign(offset) *
    STEPS_PER_HALF *
    Math.sqrt(offset / (getEnd(offset) - commitPoint || 1));
  return (
    <div class="time-slider">
      <button
        type="button"
        aria-pressed={props.time === undefined}
        onClick={() => onChange()}
      >
        Live
      </button>
      <div>
        <input
          type="range"
          aria-label="Time"
          min={-STEPS_PER_HALF}
          max={STEPS_PER_HALF}
          value={draggedStep ?? Math.round(step)}
          onInput={(event) => setDraggedStep(event.currentTarget.valueAsNumber)}
          onChange={(event) => {
            const selected = convertToTime(event.currentTarget.valueAsNumber);
            setDraggedStep(undefined);
            onChange(selected === commitPoint ? undefined : selected);
          }}
        />
        <p>
          <span>Committed since {formatDateTime(startTime)}</span>
          <b>
            {draggedStep === undefined
              ? "commit point"
              : formatDateTime(convertToTime(draggedStep))}
          </b>
          <span>
            {props.forecastEnd
              ? `Forecast until ${formatDateTime(props.forecastEnd)}`
              : "No forecast"}
          </span>
        </p>
      </div>
    </div>
  );
}
