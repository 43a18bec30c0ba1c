"""Compares the predicted effects of changes with the ground truth's paired runs.

Both continue from the same instant of the car plant for one day. The exit status is
1 if an effect differs by more than its tolerance.
"""

import argparse
import concurrent.futures
import functools
import json
import math
import multiprocessing
import statistics
import sys
import tempfile
from pathlib import Path
from typing import Any

import forecast_accuracy as backtest
from ground_truth.objects import Deviations
from ground_truth.simulation import GroundTruth
from ground_truth.situations import HOUR, get_start_time

HORIZON = 24 * HOUR
# An effect may differ by this share of the true one, plus three standard errors.
MAX_RELATIVE_ERROR = 0.2


def scale_cycle_times(factor: float, *names: str) -> list[Any]:
    return [{"object": name, "set": {"cycle_time": f"*{factor}"}} for name in names]


def list_stations(line: str, station_count: int) -> list[str]:
    return [f"{line}-{index + 1}" for index in range(station_count)]


CHANGES: dict[str, list[Any]] = {
    "framing-1 10% faster": scale_cycle_times(0.9, "framing-1"),
    "framing line 5% faster": scale_cycle_times(0.95, *list_stations("framing", 8)),
    "doors line 10% faster": scale_cycle_times(0.9, *list_stations("doors", 4)),
    "left-side line 10% slower": scale_cycle_times(1.1, *list_stations("left-side", 5)),
    "respot-a-4 20% slower": scale_cycle_times(1.2, "respot-a-4"),
    "booth-b-2 50% slower": scale_cycle_times(1.5, "booth-b-2"),
    "wax line 15% slower": scale_cycle_times(1.15, *list_stations("wax", 4)),
    "framing-4 stops for 30 min": [{"object": "framing-4", "stop_for": "30m"}],
    "sealer-3 stops for 2 h": [{"object": "sealer-3", "stop_for": "2h"}],
    "framing-buffer holds 60": [{"object": "framing-buffer", "set": {"capacity": 60}}],
}
# Its pending events are closures, so only a forked process can copy it.
forked_truth: GroundTruth


def count_true_jobs(changes: list[Any], seed: int) -> int:
    for change in changes:
        forked_truth.apply_change(change)
    return forked_truth.count_next_jobs(HORIZON, seed)


def predict_jobs(options: argparse.Namespace, plant: Any, changes: list[Any]) -> Any:
    """Returns the jobs of each replication."""
    with tempfile.TemporaryDirectory(prefix="twinwarp-") as name:
        path = Path(name, "changes.json")
        path.write_text(json.dumps(changes))
        samples = backtest.replay_readings(
            options,
            plant,
            forked_truth,
            options.sensors,
            path.parent,
            HORIZON,
            [f"--changes={path}"],
        )
    return samples[-1]["forecast_job_counts"]


def compute_effect(counts: list[int], baseline: list[int]) -> tuple[float, float]:
    """Returns the mean of the paired differences, and its standard error."""
    differences = [float(count - base) for count, base in zip(counts, baseline)]
    return statistics.mean(differences), backtest.compute_standard_error(differences)


def main() -> int:
    global forked_truth
    parser = argparse.ArgumentParser(description=__doc__)
    backtest.add_twin_options(parser)
    parser.add_argument("--sensors", default="faults+readers+line-counters+levels")
    parser.add_argument("--days", type=int, default=4, help="of readings")
    parser.add_argument("--seed", type=int, default=1000)
    options = parser.parse_args()
    situation = backtest.get_situation(options)
    actual, modeled = backtest.load_plants("car", situation)
    duration = get_start_time(situation) + options.days * HORIZON
    deviations = Deviations(options.time_factor, options.failure_factor)
    forked_truth = GroundTruth(
        actual, options.seed, duration, deviations, has_object_streams=True
    )
    forked_truth.sample_run(duration)
    change_sets = [[], *CHANGES.values()]
    context = multiprocessing.get_context("fork")
    with context.Pool(options.jobs, maxtasksperchild=1) as pool:
        seeds = range(options.replications)
        true_baseline, *true_counts = (
            pool.map(functools.partial(count_true_jobs, changes), seeds, chunksize=1)
            for changes in change_sets
        )
    with concurrent.futures.ProcessPoolExecutor(options.jobs, context) as executor:
        task = functools.partial(predict_jobs, options, modeled)
        baseline, *predicted_counts = executor.map(task, change_sets)
    outcomes = []
    for name, counts, predictions in zip(CHANGES, true_counts, predicted_counts):
        expected, expected_error = compute_effect(counts, true_baseline)
        predicted, predicted_error = compute_effect(predictions, baseline)
        tolerance = MAX_RELATIVE_ERROR * abs(expected)
        tolerance += 3 * math.hypot(expected_error, predicted_error)
        outcomes.append(abs(predicted - expected) <= tolerance)
        print(
            f"{name}: predicted {predicted:+.1f} ± {predicted_error:.1f} jobs, "
            f"true {expected:+.1f} ± {expected_error:.1f}; "
            + ("met" if outcomes[-1] else "MISSED")
        )
    return int(not all(outcomes))


if __name__ == "__main__":
    sys.exit(main())
