import { useLocation } from "../common/location";
import { formatQuery, type QueryParameters } from "../data/api";
import type { ClusterStatus, Forecast } from "../data/types";
import { type Resource, useResource } from "../data/use_resource";

const FORECAST_POLL_INTERVAL_MS = 10_000;

/** The instant that the plant view shows. */
export interface TimeSelection {
  /** RFC 3339; absent to follow the commit point. */
  time?: string;
  isForecast: boolean;
  /** The current rolling forecast. */
  forecast: Resource<Forecast>;
}

export const LIVE_SELECTION: TimeSelection = {
  isForecast: false,
  forecast: {},
};

/** Converts RFC 3339 or Unix nanoseconds to milliseconds, and other text to NaN. */
function parseTime(text: string): number {
  if (/^\d{19}$/.test(text)) return Number(text.slice(0, -6));
  // Date.parse would read a truncated time in the browser's time zone.
  return /:.*(Z|[+-]\d\d:\d\d)$/i.test(text) ? Date.parse(text) : Number.NaN;
}

/** Reads the URL's parameter `at`. */
export function useTimeSelection(status?: ClusterStatus): TimeSelection {
  const { view, parameters } = useLocation();
  const forecast = useResource<Forecast>(
    view === "plant" ? "v1/forecast" : undefined,
    {
      pollIntervalMs: FORECAST_POLL_INTERVAL_MS,
      followsCommit: true,
    },
  );
  const time = parseTime(parameters.at ?? "");
  if (Number.isNaN(time)) return { isForecast: false, forecast };
  return {
    time: new Date(time).toISOString(),
    isForecast: time > Date.parse(status?.commit_point ?? ""),
    forecast,
  };
}

/** Fetches the answer for the instant `selection`, again for each forecast. */
export function useInstant<T>(
  path: string | undefined,
  { time, isForecast, forecast }: TimeSelection,
  pollIntervalMs: number,
  parameters: QueryParameters = {},
): Resource<T> {
  const consistency = isForecast ? "speculative" : undefined;
  const revision = isForecast ? forecast.data?.result.from : undefined;
  const resource = useResource<T>(
    path && path + formatQuery({ ...parameters, at: time, consistency }),
    time ? { revision } : { pollIntervalMs, followsCommit: true },
  );
  return isForecast && resource.data
    ? { ...resource, staleSince: resource.staleSince ?? forecast.staleSince }
    : resource;
}

/** Fetches the committed interval that ends at or before `selection`. */
export function useInterval<T>(
  path: string,
  { time, isForecast }: TimeSelection,
  pollIntervalMs: number,
  parameters: QueryParameters = {},
): Resource<T> {
  const to = isForecast ? undefined : time;
  return useResource<T>(
    path + formatQuery({ ...parameters, to }),
    to ? {} : { pollIntervalMs, followsCommit: true },
  );
}
