"""Scores the twin in each situation of a running plant, alone and all together.

The figures cover the time from two lead times after the twin's start. The exit
status is 1 if a target is missed.
"""

import argparse
import concurrent.futures
import functools
import itertools
import statistics
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable, Optional

import tracking_accuracy as accuracy
from ground_truth.readings import list_readings
from ground_truth.simulation import GroundTruth, Sample
from ground_truth.situations import (
    HOUR,
    OUTAGE,
    TAG_OUTAGE,
    Situation,
    create_plants,
    distort_series,
    get_start_time,
)
from tracking_accuracy import AREA_SHARE, VIOLATION_COUNT, Metric, Results, Scores

SAMPLE_INTERVAL = HOUR // 2
FORECAST_TIME = 8 * HOUR
# Bad quality would leave a stop in effect.
FINAL_VALUES = {"fault": "0", "running": "1"}

OUTPUT_ERROR = Metric("output_error", "Output error, %", 0)
# The mean over the samples.
WIP_ERROR = Metric("wip_error", "WIP error, %", 0)
# Beyond what verdicts have reported. The twin's file has no `scrap_rate`.
FALSE_SCRAP = Metric("false_scrap", "False scrap", 0)
# Of the jobs in FORECAST_TIME after all sensors have ended with bad quality. It
# has a sign, and includes the plant's deviations from its file.
FORECAST_ERROR = Metric("forecast_error", "Forecast error, %", 0)

SENSOR_SETS = (
    "line-counters",
    "line-counters+levels",
    "readers",
    "readers+line-counters",
    "readers+line-counters+levels+verdicts+faults+running",
)
SITUATIONS = {str(x.name).lower(): x for x in Situation.__members__.values()}
# The plant cannot both run and stand still during its outage.
SITUATIONS["all"] = ~Situation.TAG_OUTAGE


@dataclass(frozen=True)
class Case(accuracy.Case):
    # A key of SITUATIONS.
    situation: str = "none"

    def __str__(self) -> str:
        return f"{self.situation}:{self.sensor_set}"

    def get_targets(self) -> Scores:
        targets: Scores = {OUTPUT_ERROR: 1, FALSE_SCRAP: 0, VIOLATION_COUNT: 0}
        # Counters alone do not determine what lies between them.
        if self.sensor_set != "line-counters":
            targets[WIP_ERROR] = 5
        return targets


def score_samples(
    truth: GroundTruth,
    samples: list[Sample],
    twin_samples: list[Any],
    case: Case,
) -> Scores:
    """`samples` has one more than `twin_samples`: the first is at the twin's start."""
    pairs = list(zip(samples[1:], twin_samples, strict=True))
    end = len(pairs) - 1 - FORECAST_TIME // SAMPLE_INTERVAL
    jobs_per_sample = (samples[-1].job_count - samples[0].job_count) / len(pairs)
    mean_wip = statistics.mean(len(sample.locations) for sample in samples)
    output_begin = begin = round(2 * mean_wip / jobs_per_sample)
    if case.situation == "tag_outage":
        begin += TAG_OUTAGE[1] // SAMPLE_INTERVAL
        # Counters also determine the jobs of the outage itself.
        output_begin = 0 if "counters" in case.sensor_set else begin
    if begin >= end:
        raise ValueError(f"--hours must exceed {begin * SAMPLE_INTERVAL / HOUR + 1}")

    def compute_job_error(first: int, last: int) -> float:
        expected = pairs[last][0].job_count - pairs[first][0].job_count
        counts = [pairs[x][1]["kpis"]["plant"]["job_count"] for x in (first, last)]
        return float(100 * ((counts[1] - counts[0]) / expected - 1))

    areas = {member.name: member.area for member in truth.body_objects}
    wip_errors, area_shares = [], []
    for sample, twin_sample in pairs[begin:end]:
        bodies = {
            x["id"]: areas[x["object"]]
            for x in twin_sample["locations"]
            if x["object"] in areas
        }
        wip_errors.append(abs(len(bodies) / len(sample.locations) - 1))
        area_shares += [bodies.get(x) == areas[y] for x, y in sample.locations.items()]
    scrap_count = pairs[end][0].scrap_count - samples[0].scrap_count
    units_per_body = 1 + sum(len(x.components) for x in truth.stations)
    false_scrap = pairs[end][1]["parts"]["scrapped"]
    if "verdicts" in case.sensor_set:
        # A body may carry a component of the next one.
        false_scrap = max(round(false_scrap / units_per_body) - scrap_count, 0)
    return {
        OUTPUT_ERROR: abs(compute_job_error(output_begin, end)),
        WIP_ERROR: 100 * statistics.mean(wip_errors),
        FALSE_SCRAP: false_scrap,
        AREA_SHARE: 100 * statistics.mean(area_shares),
        FORECAST_ERROR: compute_job_error(end, -1),
        VIOLATION_COUNT: sum(
            accuracy.count_violations(truth, x["locations"]) for x in twin_samples
        ),
    }


def score_situation(
    plant: Any, hours: int, output: Optional[Path], cases: list[Case], seed: int
) -> list[Scores]:
    """All `cases` have one situation. With `output`, leaves their files under it."""
    situation = SITUATIONS[cases[0].situation]
    actual, modeled = create_plants(plant, situation)
    for entry in modeled["objects"]:
        entry.pop("scrap_rate", None)
    start = get_start_time(situation)
    end = start + hours * HOUR
    stop = [start + time for time in OUTAGE if Situation.PLC_OUTAGE in situation]
    truth = GroundTruth(actual, seed, end + FORECAST_TIME, stop_edges=stop)
    samples = [truth.take_sample(), *truth.sample_run(SAMPLE_INTERVAL)]
    samples = [sample for sample in samples if sample.time >= start]
    scores = []
    for case in cases:
        sensors, series = [], {}
        for name, sensor in case.select_sensors(plant).items():
            if Situation.COUNTER_RESETS in situation:
                sensor = {key: sensor[key] for key in sensor if key != "max"}
            sensors.append(sensor)
            exact = list_readings(truth, sensor, case.sampling)
            readings = distort_series(exact, truth, sensor, situation)
            series[name] = [x for x in readings if x[0] <= end]
            series[name].append((end + 1, FINAL_VALUES.get(sensor["kind"], "null")))
        with tempfile.TemporaryDirectory(prefix="twinwarp-") as name:
            directory = output / f"{case}-{seed}" if output else Path(name)
            directory.mkdir(parents=True, exist_ok=True)
            twin_plant = modeled | {"sensors": sensors}
            twin_samples = accuracy.simulate_readings(
                twin_plant, truth, series, directory, start, SAMPLE_INTERVAL
            )
            scores.append(score_samples(truth, samples, [*twin_samples], case))
            accuracy.write_true_samples(directory, samples[1:])
    return scores


def score_cases(
    plant: Any,
    cases: list[Case],
    seeds: Iterable[int],
    hours: int,
    process_count: int,
    output: Optional[Path] = None,
) -> Results:
    task = functools.partial(score_situation, plant, hours, output)
    groups = [list(x) for _, x in itertools.groupby(cases, lambda x: x.situation)]
    runs = list(itertools.product(groups, seeds))
    results: Results = {case: [] for case in cases}
    with concurrent.futures.ProcessPoolExecutor(process_count) as executor:
        for (group, _), scores in zip(runs, executor.map(task, *zip(*runs))):
            for case, case_scores in zip(group, scores):
                results[case].append(case_scores)
    return results


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    accuracy.add_run_options(parser)
    parser.add_argument("--sensors", nargs="+", default=SENSOR_SETS)
    parser.add_argument(
        "--situations", nargs="+", choices=SITUATIONS, default=list(SITUATIONS)
    )
    options = parser.parse_args()
    plant = options.plant
    cases = [
        Case(sensor_set, situation=situation)
        for situation in options.situations
        for sensor_set in options.sensors
    ]
    results = score_cases(
        plant, cases, options.seeds, options.hours, options.jobs, options.output
    )
    accuracy.print_table(results)
    return int(accuracy.has_missed_target(results))


if __name__ == "__main__":
    sys.exit(main())
