"""Compares the forecast of each shift with what an independent simulation then did.

The twin starts on the running plant. The exit status is 1 if the forecasts with
estimated parameters miss a target.
"""

import argparse
import concurrent.futures
import functools
import itertools
import math
import statistics
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

import tracking_accuracy as accuracy
from ground_truth.objects import Deviations
from ground_truth.readings import Sampling, list_readings
from ground_truth.simulation import GroundTruth
from ground_truth.situations import (
    HOUR,
    Situation,
    create_plants,
    distort_series,
    get_start_time,
)

SHIFT = 8 * HOUR
# The first scored forecast has this many shifts of readings.
LEARNING_SHIFT_COUNT = 5
MAX_BIAS = 0.5
COVERAGE_RANGE = (70, 90)
SENSOR_SETS = ("faults+readers+line-counters", "line-counters")


@dataclass(frozen=True)
class Shift:
    job_count: int
    forecast_counts: list[int]

    def is_covered(self) -> bool:
        low, *_, high = statistics.quantiles(self.forecast_counts, n=10)
        return low <= self.job_count <= high


def forecast_shifts(
    options: argparse.Namespace, seed: int
) -> dict[tuple[str, str], list[Shift]]:
    """Returns the shifts for each set of sensors and of parameters."""
    situation = Situation.NONE if options.known_start else Situation.EMPTY_START
    start = get_start_time(situation)
    actual, modeled = create_plants(options.plant, situation)
    deviations = Deviations(options.time_factor, options.failure_factor)
    duration = start + options.hours * HOUR // SHIFT * SHIFT
    truth = GroundTruth(actual, seed, duration, deviations)
    totals = [
        sample.job_count
        for sample in truth.sample_run(math.gcd(start, SHIFT))
        if sample.time > start and (sample.time - start) % SHIFT == 0
    ]
    shifts = {}
    for sensor_set, parameters in itertools.product(
        options.sensors, options.parameters
    ):
        sensors = accuracy.Case(sensor_set).select_sensors(actual)
        series = {
            name: distort_series(
                list_readings(truth, sensor, options.sampling), truth, sensor, situation
            )
            for name, sensor in sensors.items()
        }
        with tempfile.TemporaryDirectory(prefix="twinwarp-") as directory:
            samples = accuracy.simulate_readings(
                modeled | {"sensors": list(sensors.values())},
                truth,
                series,
                Path(directory),
                start,
                SHIFT,
                [
                    f"--forecast-replications={options.replications}",
                    f"--parameters={parameters}",
                ],
            )
            shifts[sensor_set, parameters] = [
                Shift(end - begin, sample["forecast_job_counts"])
                for (begin, end), sample in zip(itertools.pairwise(totals), samples)
            ][LEARNING_SHIFT_COUNT - 1 :]
    return shifts


def compute_bias(shifts: list[Shift]) -> float:
    """Returns the percentage by which the forecasts' means exceed the jobs."""
    forecast_count = sum(statistics.mean(shift.forecast_counts) for shift in shifts)
    return 100 * (forecast_count / sum(shift.job_count for shift in shifts) - 1)


def create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=__doc__)
    accuracy.add_run_options(parser)
    parser.set_defaults(hours=240, seeds=list(range(101, 117)))
    parser.add_argument("--sensors", nargs="+", default=SENSOR_SETS)
    parser.add_argument("--parameters", nargs="+", default=["modeled", "estimated"])
    parser.add_argument(
        "--known-start", action="store_true", help="both start with `initial_parts`"
    )
    parser.add_argument("--sampling", type=Sampling, default=Sampling.EDGES)
    parser.add_argument("--replications", type=int, default=30)
    parser.add_argument("--time-factor", type=float, default=Deviations.time_factor)
    parser.add_argument(
        "--failure-factor", type=float, default=Deviations.failure_rate_factor
    )
    return parser


def main() -> int:
    options = create_parser().parse_args()
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        task = functools.partial(forecast_shifts, options)
        runs = list(executor.map(task, options.seeds))
    has_missed_target = False
    for case in runs[0]:
        shifts = [shift for run in runs for shift in run[case]]
        bias = compute_bias(shifts)
        biases = [compute_bias(run[case]) for run in runs]
        error = statistics.pstdev(biases) / math.sqrt(max(len(runs) - 1, 1))
        coverage = 100 * statistics.mean(shift.is_covered() for shift in shifts)
        is_met = abs(bias) < MAX_BIAS
        is_met &= COVERAGE_RANGE[0] <= coverage <= COVERAGE_RANGE[1]
        has_missed_target |= not is_met and case[1] == "estimated"
        print(
            f"{case[0]}, {case[1]}: bias {bias:+.2f}% (standard error {error:.2f}), "
            f"P10-P90 covers {coverage:.0f}% of {len(shifts)} shifts; "
            + ("met" if is_met else "missed")
        )
    return int(has_missed_target)


if __name__ == "__main__":
    sys.exit(main())
