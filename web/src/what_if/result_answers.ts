import type { Tile } from "../common/components";
import {
  formatDateTime,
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
} from "../data/types";

function describeTarget({ kpi, area, at_least, at_most }: Target): string {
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

function formatProbabilityInterval({ low, high }: Probability): string {
  return `chance ${formatPercent(low)} to ${formatPercent(high)}`;
}

function describeJobs(label: string, { mean, low, high }: Interval): Tile {
  const [value, lowText, highText] = [mean, low, high].map((count) =>
    formatKpi("job_count", count),
  );
  return [
    label,
    value,
    low === null ? "from one run" : `mean ${lowText} to ${highText}`,
  ];
}

export function describeDeparture(
  departure: Departure,
  runCount: number,
): Tile {
  const { id, time, probability } = departure;
  const notes = [formatProbabilityInterval(departure)];
  if (time?.mean) {
    const range =
      time.low && time.high
        ? ` (mean ${formatTimeRange(time.low, time.high)})`
        : "";
    notes.push(`in those runs at about ${formatDateTime(time.mean)}${range}`);
  }
  return [
    `${id} leaves within the horizon`,
    formatRunCount(probability, runCount),
    notes.join("; "),
  ];
}

/** Returns the answers to the questions of a request, with their intervals. */
export function listAnswers(result: ScenarioResult, target?: Target): Tile[] {
  const { job_count: jobs } = result.plant;
  const runCount = result.replication_count;
  const answers = [describeJobs("Jobs, whole plant", jobs)];
  if (jobs.difference) {
    answers.push(describeJobs("Against baseline", jobs.difference));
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
  return answers;
}
