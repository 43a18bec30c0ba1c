import type { VNode } from "preact";
import { useState } from "preact/hooks";
import { takeSubmittedText } from "../common/controls";
import { formatDateTime } from "../common/format";

const STEPS_PER_HALF = 500;
// The keys move by a duration, since one step near the commit point is none.
const KEY_OFFSETS_MS: Record<string, number> = {
  ArrowLeft: -10_000,
  ArrowDown: -10_000,
  ArrowRight: 10_000,
  ArrowUp: 10_000,
  PageDown: -600_000,
  PageUp: 600_000,
};

interface TimeSliderProps {
  /** All times are milliseconds since the Unix epoch. */
  startTime: number;
  commitPoint: number;
  /** Absent while there is no forecast. */
  forecastEnd?: number;
  /** Absent to follow the commit point. */
  time?: number;
  /** `isContinuation`: a key has moved a time that was already selected. */
  onChange: (time: number | undefined, isContinuation: boolean) => void;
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
  const handleKey = (event: KeyboardEvent): void => {
    const offsetMs = KEY_OFFSETS_MS[event.key];
    // With Alt, the arrow keys move through the browser's history.
    if (!offsetMs || event.altKey) return;
    event.preventDefault();
    const selected = Math.max(startTime, Math.min(time + offsetMs, getEnd(1)));
    onChange(
      selected === commitPoint ? undefined : selected,
      props.time !== undefined,
    );
  };
  const shownTime =
    draggedStep === undefined ? props.time : convertToTime(draggedStep);
  const timeText =
    shownTime === undefined ? "commit point" : formatDateTime(shownTime);
  return (
    <div class="time-slider">
      <button
        type="button"
        aria-pressed={props.time === undefined}
        onClick={() => onChange(undefined, false)}
      >
        Live
      </button>
      <div>
        <input
          type="range"
          aria-label="Time"
          aria-valuetext={timeText}
          onKeyDown={handleKey}
          min={-STEPS_PER_HALF}
          max={STEPS_PER_HALF}
          value={draggedStep ?? Math.round(step)}
          onInput={(event) => setDraggedStep(event.currentTarget.valueAsNumber)}
          onChange={(event) => {
            const selected = convertToTime(event.currentTarget.valueAsNumber);
            setDraggedStep(undefined);
            onChange(selected === commitPoint ? undefined : selected, false);
          }}
        />
        <p>
          <span>Since {formatDateTime(startTime)}</span>
          <b>{timeText}</b>
          <span>
            {props.forecastEnd
              ? `Forecast to ${formatDateTime(props.forecastEnd)}`
              : "No forecast"}
          </span>
        </p>
      </div>
      <form
        onSubmit={(event) =>
          onChange(
            new Date(takeSubmittedText(event, "instant")).getTime(),
            false,
          )
        }
      >
        <input
          type="datetime-local"
          name="instant"
          aria-label="Go to a time"
          step={1}
          max="2261-12-31T23:59"
          required
        />
        <button type="submit">Go</button>
      </form>
    </div>
  );
}
