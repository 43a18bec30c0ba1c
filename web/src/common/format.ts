export const MISSING_VALUE = "–";

const NUMBER_FORMAT = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3,
});
const INTEGER_FORMAT = new Intl.NumberFormat("en", {
  maximumFractionDigits: 0,
});
const DATE_TIME_FORMAT = new Intl.DateTimeFormat("en-GB", {
  dateStyle: "medium",
  timeStyle: "long",
});
export const ROUNDING_ERROR = 1e-9;
const MAX_LISTED_NODE_COUNT = 20;

export function formatNumber(value: number): string {
  return (Math.abs(value) < 100 ? NUMBER_FORMAT : INTEGER_FORMAT).format(value);
}

export function formatPercent(fraction: number): string {
  // Adding 0 removes the sign of -0.
  return `${(Math.round(1000 * fraction) / 10 + 0).toFixed(1)}%`;
}

export function formatDuration(seconds: number): string {
  const magnitude = Math.abs(seconds);
  if (magnitude < 1) return `${Math.round(seconds * 1000)} ms`;
  if (magnitude < 120) return `${formatNumber(seconds)} s`;
  if (magnitude < 7200) return `${formatNumber(seconds / 60)} min`;
  return `${formatNumber(seconds / 3600)} h`;
}

/** Returns the time of day, for an axis whose title has the date and zone. */
export function formatClockTime(time: string | number): string {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** Returns the date, the time and the name of the browser's time zone. */
export function formatDateTime(time: string | number): string {
  return DATE_TIME_FORMAT.format(new Date(time));
}

/** Formats each UTC time in a server's `text` like formatDateTime. */
export function localizeTimes(text: string): string {
  return text.replace(/\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{9}Z/g, (time) =>
    Number.isNaN(Date.parse(time)) ? time : formatDateTime(time),
  );
}

export function formatTimeRange(
  from: string | number,
  to: string | number,
): string {
  const [start, end] = [from, to].map(formatDateTime);
  // Each is "DATE, TIME ZONE".
  const [startDate, startTime, startZone] = start.split(/,? (\d+:\S+) /);
  const isSameDay = end.startsWith(startDate) && end.endsWith(startZone);
  return isSameDay
    ? `${startDate}, ${startTime} to ${formatClockTime(to)} ${startZone}`
    : `${start} to ${end}`;
}

/** Returns an API name such as "off_shift" as words. */
export function formatIdentifier(name: string): string {
  return name.replaceAll("_", " ");
}

export function formatList(
  items: (string | number)[],
  maxCount: number,
  totalCount = items.length,
): string {
  const text = items.slice(0, maxCount).join(", ");
  const omittedCount = totalCount - maxCount;
  return omittedCount > 0 ? `${text} and ${omittedCount} more` : text;
}

export function formatNodes(indexes: number[]): string {
  const noun = indexes.length === 1 ? "node" : "nodes";
  return `${noun} ${formatList(indexes, MAX_LISTED_NODE_COUNT)}`;
}

interface KpiDescription {
  label: string;
  formatValue: (value: number) => string;
}

export const KPIS: Record<string, KpiDescription> = {
  jobs_per_hour: { label: "Jobs per hour", formatValue: formatNumber },
  job_count: { label: "Jobs", formatValue: formatNumber },
  work_in_progress: { label: "Work in progress", formatValue: formatNumber },
  lead_time_seconds: { label: "Lead time", formatValue: formatDuration },
  first_pass_yield: { label: "First-pass yield", formatValue: formatPercent },
  oee: { label: "OEE", formatValue: formatPercent },
  working_share: { label: "Working", formatValue: formatPercent },
  starved_share: { label: "Starved", formatValue: formatPercent },
  blocked_share: { label: "Blocked", formatValue: formatPercent },
  down_share: { label: "Down", formatValue: formatPercent },
  setup_share: { label: "Setup", formatValue: formatPercent },
  off_shift_share: { label: "Off shift", formatValue: formatPercent },
};

export function formatKpi(name: string, value?: number | null): string {
  if (value == null) return MISSING_VALUE;
  return (KPIS[name]?.formatValue ?? formatNumber)(
    Math.abs(value) < ROUNDING_ERROR ? 0 : value,
  );
}
