import { useRef } from "preact/hooks";
import type { ClusterStatus } from "../data/types";

// How long a watermark must stay constant before its source counts as stalled:
// from the first status that lists the source, and from an advance.
const FIRST_SILENCE_MS = 3000;
const LATE_SILENCE_MS = 30_000;
const MAX_CURRENT_LEAD_SECONDS = 2;

interface Observation {
  watermark: string;
  state: "expired" | "late";
  /** In the cluster's time, as milliseconds since the Unix epoch. */
  silenceDeadline: number;
}

/**
 * Returns `status` with each source that lags without a hold marked "late" or
 * "stalled", once successive statuses show whether its watermark still advances.
 * A current source with a watermark in the future is marked "ahead".
 */
export function useSourceStates(
  status?: ClusterStatus,
): ClusterStatus | undefined {
  const observations = useRef(new Map<string, Observation>());
  if (!status) return undefined;
  const now = Date.parse(status.now);
  const previous = observations.current;
  observations.current = new Map();
  const sources = status.sources.map((source) => {
    if (
      source.state === "current" &&
      -source.lag_seconds > MAX_CURRENT_LEAD_SECONDS
    )
      return { ...source, state: "ahead" };
    if (source.holding || source.state === "wrong_clock") return source;
    const { name, watermark } = source;
    let observation: Observation = previous.get(name) ?? {
      watermark,
      state: "expired",
      silenceDeadline: now + FIRST_SILENCE_MS,
    };
    if (watermark > observation.watermark) {
      observation = {
        watermark,
        state: "late",
        silenceDeadline: now + LATE_SILENCE_MS,
      };
    }
    observations.current.set(name, observation);
    return {
      ...source,
      state: now < observation.silenceDeadline ? observation.state : "stalled",
    };
  });
  return { ...status, sources };
}
