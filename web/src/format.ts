export const MISSING_VALUE = "–";

const NUMBER_FORMAT = new Intl.NumberFormat("en", {
  maximumSignificantDigits: 3,
});
const INTEGER_FORMAT = new Intl.NumberFormat("en", {
  maximumFractionDigits: 0,
});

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

/** Returns the time of day in the browser's time zone. */
export function formatClockTime(time: string | number): string {
  return new Date(time).toLocaleTimeString("en-GB");
}

export function formatDateTime(time: string | number): string {
  return new Date(time).toLocaleString("en-GB", {
    dateStyle: "medium",
    timeStyle: "long",
  });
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
  return value == null ? MISSING_VALUE : KPIS[name].formatValue(value);
}
