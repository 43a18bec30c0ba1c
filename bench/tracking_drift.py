"""Scores the twin's contents over weeks of faultless readings.

The error is the sum, over the stores, of the mean difference between the twin's
parts and the true ones. The exit status is 1 if it grows by more than MAX_GROWTH.
"""

import argparse
import concurrent.futures
import copy
import functools
import re
import sys
import tempfile
from collections import Counter
from pathlib import Path
from typing import Any, Optional

import tracking_accuracy as accuracy
from ground_truth.simulation import GroundTruth, Sample
from tracking_accuracy import OUTPUT_ERROR, Metric, Scores

# About 24 hours of production.
WINDOW_LENGTH = 39
MAX_GROWTH = 5

EARLY_ERROR = Metric("early_error", "Content error on day 2", 0)
LATE_ERROR = Metric("late_error", "On the last day", 0)
GROWTH = Metric("growth", "Growth", 0)
WIP_ERROR = Metric("wip_error", "WIP error on the last day", 0)

SENSOR_SETS = (
    "line-counters+levels",
    "readers",
    "readers+levels",
    "readers+line-counters",
    "readers+line-counters+levels",
    "readers+line-counters+levels+verdicts",
)
LAYOUTS = ("unchanged", "repaint", "repaint-with-lane-readers")


class Case(accuracy.Case):
    def get_targets(self) -> Scores:
        return {GROWTH: MAX_GROWTH}


def apply_layout(plant: Any, layout: str) -> Any:
    """In a repaint loop, repaired bodies return to the store before the booths."""
    plant = copy.deepcopy(plant)
    objects = {entry["name"]: entry for entry in plant["objects"]}
    if layout != "unchanged":
        (store,) = (x for x in objects.values() if len(x.get("next", [])) > 1)
        objects["paint-repair"]["next"] = [store["name"]]
        objects["paint-inspection-queue"].pop("merge_priority", None)
        store["merge_priority"] = ["paint-repair"]
    if layout == "repaint-with-lane-readers":
        plant["sensors"] += [
            {"name": f"{name}.body", "object": name, "kind": "body_id"}
            for name in objects
            if re.fullmatch("booth-.-1", name)
        ]
    return plant


def compute_differences(
    truth: GroundTruth, pairs: list[tuple[Sample, Any]]
) -> dict[str, float]:
    """Returns the mean of the twin's parts minus the true ones, by object."""
    counts: Counter[str] = Counter()
    for sample, twin_sample in pairs:
        counts.update(x["object"] for x in twin_sample["locations"])
        counts.subtract(sample.locations.values())
    return {
        member.name: counts[member.name] / len(pairs)
        for member in truth.body_objects
        if "components" not in member.entry
    }


def list_windows(
    truth: GroundTruth, samples: list[Sample], twin_samples: list[Any]
) -> list[dict[str, float]]:
    """Returns the differences of the second and the last day with production."""
    pairs = [
        (sample, twin_sample)
        for previous, sample, twin_sample in zip(samples, samples[1:], twin_samples[1:])
        if sample.job_count > previous.job_count
    ]
    windows = (pairs[WINDOW_LENGTH:][:WINDOW_LENGTH], pairs[-WINDOW_LENGTH:])
    return [compute_differences(truth, window) for window in windows]


def score_seed(
    plant: Any, cases: list[Case], hours: int, output: Optional[Path], seed: int
) -> list[Scores]:
    """With `output`, leaves the files of each case in a directory under it."""
    truth = GroundTruth(plant, seed, 3600 * hours)
    samples = truth.sample_run(accuracy.SAMPLE_INTERVAL)
    stores = [member.name for member in truth.body_objects if member.capacity > 3]
    scores = []
    for case in cases:
        with tempfile.TemporaryDirectory(prefix="twinwarp-") as name:
            directory = output / f"{case.sensor_set}-{seed}" if output else Path(name)
            directory.mkdir(parents=True, exist_ok=True)
            twin_samples = list(accuracy.run_twin(plant, truth, case, directory))
        windows = list_windows(truth, samples, twin_samples)
        early, late = (sum(abs(x[store]) for store in stores) for x in windows)
        job_count = twin_samples[-1]["kpis"]["plant"]["job_count"]
        scores.append(
            {
                EARLY_ERROR: early,
                LATE_ERROR: late,
                GROWTH: late - early,
                WIP_ERROR: abs(sum(windows[-1].values())),
                OUTPUT_ERROR: abs(job_count - samples[-1].job_count),
            }
        )
    return scores


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    accuracy.add_run_options(parser)
    parser.set_defaults(hours=14 * 24, seeds=[1, 2, 3])
    parser.add_argument("--sensors", nargs="+", default=SENSOR_SETS)
    parser.add_argument("--layout", choices=LAYOUTS, default="repaint")
    options = parser.parse_args()
    cases = [Case(name) for name in options.sensors]
    plant = apply_layout(options.plant, options.layout)
    task = functools.partial(score_seed, plant, cases, options.hours, options.output)
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        seed_scores = zip(*executor.map(task, options.seeds))
        results: accuracy.Results = dict(zip(cases, map(list, seed_scores)))
    accuracy.print_table(results)
    return int(accuracy.has_missed_target(results))


if __name__ == "__main__":
    sys.exit(main())
