import type { Tile } from "../common/components";
import {
  formatDateTime,
  formatDuration,
  formatKpi,
  formatPercent,
  formatTimeRange,
  KPIS,
} from "../common/format";
import type {
  Departure,
  Interval,
  Probability,
  ScenarioResult,
  Target,
  ThresholdEstimate,
} from "../data/types";

export function describeTarget({
  kpi,
  area,
  at_least,
  at_most,
}: Target): string {
  const bounds = [
    at_least !== undefined && `≥ ${formatKpi(kpi, at_least)}`,
    at_most !== undefined && `≤ ${formatKpi(kpi, at_most)}`,
  ].filter(Boolean);
  const label = KPIS[kpi]?.label ?? kpi;
  return `${label}${area ? ` in ${area}` : ""} ${bounds.join(" and ")}`;
}

/** States the count of runs, since 10 of 10 is not a certainty. */
export function formatRunCount(probability: number, runCount: number): string {
  return `${Math.round(probability * runCount)} of ${runCount} runs`;
}

export function formatProbabilityInterval({ low, high }: Probability): string {
  return `chance ${formatPercent(low)} to ${formatPercent(high)}`;
}

function describeMeanJobs(label: string, { mean, low, high }: Interval): Tile {
  const [value, lowText, highText] = [mean, low, high].map((count) =>
    formatKpi("job_count", count),
  );
  return [
    label,
    value,
    low === null ? "from one run" : `mean ${lowText} to ${highText}`,
  ];
}

function describeJobRange(label: string, jobs: Interval): Tile {
  if (jobs.p50 == null) return describeMeanJobs(label, jobs);
  const [p10, p50, p90] = [jobs.p10, jobs.p50, jobs.p90].map((count) =>
    formatKpi("job_count", count),
  );
  return [label, `${p10} to ${p90}`, `P10 to P90; P50 ${p50}`];
}

/** The value covers the horizon, and the note also the extension. */
export function describeDeparture(
  departure: Departure,
  { replication_count: runCount, to, extension }: ScenarioResult,
): Tile {
  const { id, time, probability, status, left_at, fate } = departure;
  if (status === "left") {
    const note = left_at
      ? `${fate} at ${formatDateTime(left_at)}`
      : "before this what-if started";
    return [id, "has already left the plant", note];
  }
  if (status === "unknown") {
    const note = departure.reason ?? "no body or order has this ID";
    return [id, "is unknown", note];
  }
  const withinHorizon = departure.within_horizon ?? departure;
  const notes = [formatProbabilityInterval(withinHorizon)];
  if (extension) {
    const seconds = (Date.parse(extension.to) - Date.parse(to)) / 1000;
    notes.push(
      `${formatRunCount(probability, runCount)} by ${formatDateTime(extension.to)}, ${formatDuration(seconds)} after the horizon`,
    );
  }
  if (time?.mean) {
    const range =
      time.low && time.high
        ? ` (mean ${formatTimeRange(time.low, time.high)})`
        : "";
    notes.push(`in those runs at about ${formatDateTime(time.mean)}${range}`);
  }
  return [
    `${id} ${status === "not_started" ? "has not started yet, and " : ""}leaves within the horizon`,
    formatRunCount(withinHorizon.probability, runCount),
    notes.join("; "),
  ];
}

export function describeThreshold(
  threshold: ThresholdEstimate,
  runCount: number,
): Tile {
  const { at_most, at_least } = threshold.part_count;
  const bound = at_most === undefined ? `≥ ${at_least}` : `≤ ${at_most}`;
  const times = Object.entries(threshold.time).flatMap(([name, time]) =>
    time ? [`${name.toUpperCase()} ${formatDateTime(time)}`] : [],
  );
  return [
    `${threshold.object} reaches ${bound} parts`,
    formatRunCount(threshold.probability, runCount),
    [formatProbabilityInterval(threshold), ...times].join("; "),
  ];
}

/** Returns the answers to the questions of a request, with their intervals. */
export function listAnswers(result: ScenarioResult, target?: Target): Tile[] {
  const { job_count: jobs } = result.plant;
  const runCount = result.replication_count;
  const answers = [describeJobRange("Jobs, whole plant", jobs)];
  if (jobs.difference) {
    answers.push(describeMeanJobs("Against baseline", jobs.difference));
  }
  if (result.extension) {
    const { to, beyond, overall } = result.extension;
    const periods = {
      [`Beyond the window, until ${formatDateTime(to)}`]: beyond,
      Overall: overall,
    };
    for (const [label, totals] of Object.entries(periods)) {
      if (!totals) continue;
      const { plant } = totals;
      answers.push(
        describeMeanJobs(label, plant.job_count.difference ?? plant.job_count),
      );
    }
  }
  if (jobs.difference && result.is_settled != null) {
    answers.push([
      "Effect",
      result.is_settled ? "settled" : "not settled",
      `${formatKpi("job_count", result.pending_job_difference ?? null)} jobs of difference still in the plant`,
    ]);
  }
  const addProbabilityTile = (label: string, estimate?: Probability): void => {
    if (!estimate) return;
    const value = formatRunCount(estimate.probability, runCount);
    answers.push([label, value, formatProbabilityInterval(estimate)]);
  };
  if (target) {
    addProbabilityTile(describeTarget(target), result.target);
    addProbabilityTile("The same in the baseline", result.target?.baseline);
  }
  for (const threshold of result.thresholds ?? [])
    answers.push(describeThreshold(threshold, runCount));
  return answers;
}
