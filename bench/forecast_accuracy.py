"""Backtest: compares each shift's forecast with an independent simulation.

The twin starts on the running plant. The exit status is 1 if a target is missed.
"""

import argparse
import concurrent.futures
import functools
import itertools
import math
import statistics
import sys
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable

import tracking_accuracy as accuracy
from ground_truth.objects import Deviations
from ground_truth.readings import Sampling, list_readings
from ground_truth.simulation import GroundTruth, Sample
from ground_truth.situations import (
    HOUR,
    Situation,
    create_plants,
    distort_series,
    get_start_time,
)
from ground_truth.small_plants import create_paint_shop
from tracking_convergence import SENSOR_SETS

SHIFT = 8 * HOUR
SHIFTS_PER_DAY = 3
# The first scored forecast has this many shifts of readings.
LEARNING_SHIFT_COUNT = 5
# The targets, in percent.
MAX_BIAS = 2
COVERAGE_RANGE = (70, 90)
MAX_CONTENT_ERROR_GROWTH = 2
PLANTS = ("car", "car-repaint", "paint-shop-1", "paint-shop-2", "paint-shop-3")


@dataclass(frozen=True)
class Shift:
    job_count: int
    forecast_counts: list[int]

    def is_covered(self) -> bool:
        low, *_, high = statistics.quantiles(self.forecast_counts, n=10)
        return low <= self.job_count <= high


@dataclass(frozen=True)
class Run:
    shifts: list[Shift]
    # The mean of compute_content_error for each day since the twin's start.
    content_errors: list[float]


def load_plants(name: str, situation: Situation) -> tuple[Any, Any]:
    """Returns the plant files of the ground truth and of the twin."""
    if name.startswith("paint-shop-"):
        plant = create_paint_shop(int(name.removeprefix("paint-shop-")))
        return create_plants(plant, situation | Situation.REPAINT)
    if name.endswith("-repaint"):
        return load_plants(name.removesuffix("-repaint"), situation | Situation.REPAINT)
    path = str(accuracy.EXAMPLE_PLANT) if name == "car" else name
    return create_plants(accuracy.load_plant(path), situation)


def get_situation(options: argparse.Namespace) -> Situation:
    return Situation.NONE if options.known_start else Situation.EMPTY_START


def replay_readings(
    options: argparse.Namespace,
    plant: Any,
    truth: GroundTruth,
    sensor_set: str,
    directory: Path,
    horizon: int = SHIFT,
    arguments: Iterable[str] = (),
) -> list[Any]:
    """Returns the twin's sample after each `horizon`, with a forecast of the next."""
    situation = get_situation(options)
    sensors = accuracy.Case(sensor_set).select_sensors(plant)
    series = {
        name: distort_series(
            list_readings(truth, sensor, options.sampling), truth, sensor, situation
        )
        for name, sensor in sensors.items()
    }
    directory.mkdir(parents=True, exist_ok=True)
    samples = accuracy.simulate_readings(
        plant | {"sensors": list(sensors.values())},
        truth,
        series,
        directory,
        get_start_time(situation),
        horizon,
        [
            f"--forecast-replications={options.replications}",
            f"--parameters={options.parameters}",
            *arguments,
        ],
    )
    return list(samples)


def compute_content_error(truth: GroundTruth, sample: Sample, twin: Any) -> float:
    """Returns the sum of the areas' errors, in percent of the plant's bodies."""
    areas = {member.name: member.area for member in truth.body_objects}
    errors = Counter(areas[name] for name in sample.locations.values())
    errors.subtract(
        areas[x["object"]] for x in twin["locations"] if x["object"] in areas
    )
    return 100 * sum(abs(error) for error in errors.values()) / len(sample.locations)


def run_backtest(
    options: argparse.Namespace, plant_name: str, seed: int
) -> dict[str, Run]:
    """Returns the result for each set of sensors."""
    start = get_start_time(get_situation(options))
    actual, modeled = load_plants(plant_name, get_situation(options))
    duration = start + (LEARNING_SHIFT_COUNT + options.shifts) * SHIFT
    deviations = Deviations(options.time_factor, options.failure_factor)
    truth = GroundTruth(actual, seed, duration, deviations)
    samples = [
        sample
        for sample in truth.sample_run(math.gcd(start, SHIFT))
        if sample.time > start and (sample.time - start) % SHIFT == 0
    ]
    runs = {}
    for sensor_set in options.sensors:
        with tempfile.TemporaryDirectory(prefix="twinwarp-") as name:
            directory = Path(options.output or name)
            directory /= f"{plant_name}-{sensor_set}-{seed}"
            twins = replay_readings(options, modeled, truth, sensor_set, directory)
            accuracy.write_true_samples(directory, samples)
        shifts = [
            Shift(end.job_count - begin.job_count, twin["forecast_job_counts"])
            for (begin, end), twin in zip(itertools.pairwise(samples), twins)
        ]
        errors = [compute_content_error(truth, *pair) for pair in zip(samples, twins)]
        runs[sensor_set] = Run(
            shifts[LEARNING_SHIFT_COUNT - 1 :],
            [
                statistics.mean(errors[index : index + SHIFTS_PER_DAY])
                for index in range(0, len(errors), SHIFTS_PER_DAY)
            ],
        )
    return runs


def compute_bias(runs: list[Run]) -> float:
    """Returns the percentage by which the forecasts' means exceed the jobs."""
    shifts = [shift for run in runs for shift in run.shifts]
    forecast_count = sum(statistics.mean(shift.forecast_counts) for shift in shifts)
    return 100 * (forecast_count / sum(shift.job_count for shift in shifts) - 1)


def compute_coverage(runs: list[Run]) -> float:
    """Returns the percentage of the shifts whose jobs are between P10 and P90."""
    return 100 * statistics.mean(x.is_covered() for run in runs for x in run.shifts)


def compute_standard_error(values: list[float]) -> float:
    return statistics.pstdev(values) / math.sqrt(max(len(values) - 1, 1))


def report_case(name: str, runs: list[Run]) -> bool:
    """Prints the figures of one plant and set of sensors. Returns whether it passes."""
    bias = compute_bias(runs)
    bias_error = compute_standard_error([compute_bias([run]) for run in runs])
    last_day = min(len(runs[0].content_errors), 14)
    first_error = statistics.mean(run.content_errors[1] for run in runs)
    growths = [x.content_errors[last_day - 1] - x.content_errors[1] for x in runs]
    growth = statistics.mean(growths)
    is_met = abs(bias) <= MAX_BIAS and growth <= MAX_CONTENT_ERROR_GROWTH
    print(
        f"{name}: bias {bias:+.2f}% (standard error {bias_error:.2f}), "
        f"coverage {compute_coverage(runs):.0f}%, content error {first_error:.1f}% "
        f"on day 2 and {first_error + growth:.1f}% on day {last_day}; "
        + ("met" if is_met else "MISSED")
    )
    return is_met


def add_twin_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--jobs", type=int, default=4, help="parallel processes")
    parser.add_argument(
        "--parameters", choices=["modeled", "estimated"], default="estimated"
    )
    parser.add_argument(
        "--known-start", action="store_true", help="both start with `initial_parts`"
    )
    parser.add_argument("--sampling", type=Sampling, default=Sampling.EDGES)
    parser.add_argument("--replications", type=int, default=30)
    parser.add_argument("--time-factor", type=float, default=Deviations.time_factor)
    parser.add_argument(
        "--failure-factor", type=float, default=Deviations.failure_rate_factor
    )


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    add_twin_options(parser)
    parser.add_argument(
        "--plants",
        nargs="+",
        default=PLANTS,
        help="car, paint-shop-SEED or a small plant; -repaint adds a repaint loop",
    )
    parser.add_argument(
        "--sensors", nargs="+", default=[*SENSOR_SETS, "readers+line-counters+levels"]
    )
    parser.add_argument("--shifts", type=int, default=40, help="scored in each run")
    parser.add_argument("--seeds", type=int, nargs="+", default=[1000, 2000, 3000])
    parser.add_argument("--output", type=Path, help="keeps the files of each run")
    return parser


def main() -> int:
    options = create_parser().parse_args()
    tasks = list(itertools.product(options.plants, options.seeds))
    cases = defaultdict(list)
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        results = executor.map(functools.partial(run_backtest, options), *zip(*tasks))
        for (plant_name, _), result in zip(tasks, results):
            for sensor_set, run in result.items():
                cases[f"{plant_name}, {sensor_set}"].append(run)
    outcomes = [report_case(name, runs) for name, runs in cases.items()]
    coverage = compute_coverage([run for runs in cases.values() for run in runs])
    is_met = COVERAGE_RANGE[0] <= coverage <= COVERAGE_RANGE[1]
    print(f"all: coverage {coverage:.0f}%; {'met' if is_met else 'MISSED'}")
    return int(not (is_met and all(outcomes)))


if __name__ == "__main__":
    sys.exit(main())
