"""Scores the twin against an independent simulation, for sets of sensors.

Prints the figures with their targets, and each set of sensors that is worse than
a subset of it. The exit status is 1 if a target is missed.
"""

import argparse
import concurrent.futures
import functools
import itertools
import json
import math
import shutil
import statistics
import sys
import tempfile
from collections import Counter
from dataclasses import dataclass
from datetime import timedelta
from pathlib import Path
from typing import Any, Iterable, Iterator, Optional

from ground_truth.readings import Sampling, Series, list_readings, write_readings
from ground_truth.simulation import START, GroundTruth, Sample
from ground_truth.small_plants import ENDINGS, create_small_plant
from local_cluster import REPOSITORY, run_twinwarp

EXAMPLE_PLANT = REPOSITORY / "examples/car-plant.json"
# Does not divide a shift, so that the samples fall on all of its phases.
SAMPLE_INTERVAL = 37 * 60


@dataclass(frozen=True)
class Metric:
    name: str
    heading: str
    # A set may be this much worse than a subset, on top of the sampling error.
    tolerance: float
    is_error: bool = True

    def compute_excess(self, value: float, reference: float) -> float:
        """Returns how much worse `value` is than `reference`."""
        return value - reference if self.is_error else reference - value


# Job counts and OEE cover the whole run. The area errors are those of the worst
# area. The shares are of the true bodies, over all samples.
OUTPUT_ERROR = Metric("output_error", "Output error, jobs", 2)
AREA_JOB_ERROR = Metric("area_job_error", "Area jobs error, %", 0.5)
AREA_OEE_ERROR = Metric("area_oee_error", "Area OEE error, %", 1)
AREA_SHARE = Metric("area_share", "Right area, %", 1, is_error=False)
OBJECT_SHARE = Metric("object_share", "Right object, %", 1, is_error=False)
# Objects above their capacity and IDs in two locations, summed over the samples.
VIOLATION_COUNT = Metric("violation_count", "Violations", 0)
METRICS = (
    OUTPUT_ERROR,
    AREA_JOB_ERROR,
    AREA_OEE_ERROR,
    AREA_SHARE,
    OBJECT_SHARE,
    VIOLATION_COUNT,
)
Scores = dict[Metric, float]

KPI_TARGETS: Scores = {OUTPUT_ERROR: 5, AREA_JOB_ERROR: 2, AREA_OEE_ERROR: 2}
# They apply to edges and to polled values, and to each seed.
TARGETS: dict[str, Scores] = {
    "line-counters": KPI_TARGETS,
    "readers": KPI_TARGETS,
    "readers+line-counters": KPI_TARGETS | {AREA_SHARE: 98},
    "station-counters": KPI_TARGETS | {OBJECT_SHARE: 90},
}
# Sets without targets, for the comparison with subsets. They report edges.
OTHER_SETS = (
    "none",
    "faults",
    "first-readers",
    "branch-counter",
    "branch-reader",
    "branch-reader+line-counters",
    "readers+station-counters",
    "faults+readers+station-counters",
)


@dataclass(frozen=True)
class Case:
    # Names from group_sensors, joined by "+".
    sensor_set: str
    sampling: Sampling = Sampling.EDGES

    def __str__(self) -> str:
        return f"{self.sensor_set}:{self.sampling.value}"

    def get_targets(self) -> Scores:
        is_sparse = self.sampling is Sampling.SPARSE
        targets = {} if is_sparse else TARGETS.get(self.sensor_set, {})
        return targets | {VIOLATION_COUNT: 0}

    def select_sensors(self, plant: Any) -> dict[str, Any]:
        groups = group_sensors(plant)
        return {
            sensor["name"]: sensor
            for group in self.sensor_set.split("+")
            for sensor in groups[group]
        }


ALL_CASES = [Case(name) for name in OTHER_SETS]
ALL_CASES += [Case(name, sampling) for sampling in Sampling for name in TARGETS]
# The scores of each case, in the order of the seeds.
Results = dict[Case, list[Scores]]


def group_sensors(plant: Any) -> dict[str, list[Any]]:
    """The plant file's counters are at line ends; its first reader at the source."""

    def select_kind(kind: str) -> list[Any]:
        return [sensor for sensor in plant["sensors"] if sensor["kind"] == kind]

    def create_counter(name: str) -> Any:
        return dict(name=f"{name}.counter", object=name, kind="counter", max=65535)

    def create_sensors(kind: str, names: Iterable[str]) -> list[Any]:
        return [dict(name=f"{name}.{kind}", object=name, kind=kind) for name in names]

    objects = plant["objects"]
    stores = [entry["name"] for entry in objects if entry["type"] in ("buffer", "oven")]
    conveyors = [entry["name"] for entry in objects if entry["type"] == "conveyor"]
    inspections = [entry["name"] for entry in objects if entry["type"] == "inspection"]
    line_ends = [sensor["object"] for sensor in select_kind("counter")]
    stations = [entry["name"] for entry in objects if "cycle_time" in entry]
    successors = {entry["name"]: entry.get("next", []) for entry in objects}
    # The first station of the last of the parallel lines.
    branch = next(names[-1] for names in successors.values() if len(names) > 1)
    while branch not in stations:
        branch = successors[branch][0]
    readers = select_kind("body_id")
    branch_reader = {"name": f"{branch}.body", "object": branch, "kind": "body_id"}
    return {
        "none": [],
        "faults": select_kind("fault"),
        "running": create_sensors("running", line_ends),
        "levels": create_sensors("count", stores),
        "conveyor-levels": create_sensors("count", conveyors),
        "verdicts": create_sensors("verdict", inspections),
        "readers": readers,
        "first-readers": readers[: len(readers) // 2 + 1],
        "branch-reader": [readers[0], branch_reader],
        "branch-counter": [create_counter(branch)],
        "line-counters": select_kind("counter"),
        "station-counters": [create_counter(name) for name in stations],
    }


def run_twin(
    plant: Any, truth: GroundTruth, case: Case, directory: Path
) -> Iterator[Any]:
    sensors = list(case.select_sensors(plant).values())
    series = {x["name"]: list_readings(truth, x, case.sampling) for x in sensors}
    return simulate_readings(plant | {"sensors": sensors}, truth, series, directory)


def simulate_readings(
    plant: Any,
    truth: GroundTruth,
    series: dict[str, Series],
    directory: Path,
    start_time: int = 0,
    sample_interval: int = SAMPLE_INTERVAL,
    options: Iterable[str] = (),
) -> Iterator[Any]:
    """Yields the twin's samples. Its seed is unrelated to the ground truth's."""
    (directory / "plant.json").write_text(json.dumps(plant))
    write_readings(directory / "readings.jsonl", series)
    run_twinwarp(
        "simulate",
        directory / "plant.json",
        f"--readings={directory / 'readings.jsonl'}",
        f"--start={(START + timedelta(seconds=start_time)).isoformat()}",
        f"--duration={truth.duration - start_time}s",
        f"--seed={truth.seed}",
        f"--samples={directory / 'samples.jsonl'}",
        f"--sample-interval={sample_interval}s",
        *options,
    )
    with (directory / "samples.jsonl").open() as file:
        yield from map(json.loads, file)


def write_true_samples(directory: Path, samples: list[Sample]) -> None:
    lines = (json.dumps(vars(sample)) + "\n" for sample in samples)
    (directory / "true-samples.jsonl").write_text("".join(lines))


def map_model_ids(plant: Any, truth: GroundTruth) -> dict[str, str]:
    """Returns the ID that the model gives to each true body if it reads no tag."""
    names = [entry["name"] for entry in plant["objects"]]
    return {
        tag: f"P{names.index(source.name)}-{serial_number}"
        for source in truth.body_sources
        for serial_number, (_, tag) in enumerate(source.tag_reads)
    }


def count_violations(truth: GroundTruth, locations: list[Any]) -> int:
    occupancy = Counter(x["object"] for x in locations if not x["unlocated"])
    violation_count = len(locations) - len({x["id"] for x in locations})
    for name, part_count in occupancy.items():
        member = truth.objects[name]
        component_count = len(member.entry.get("components", []))
        violation_count += part_count > member.capacity + component_count
    return violation_count


def score_kpis(sample: Sample, kpis: Any) -> Scores:
    def find_max_error(true_values: Iterable[tuple[str, float]], key: str) -> float:
        return max(
            100 * abs(kpis["areas"][area][key] / value - 1)
            for area, value in true_values
        )

    return {
        OUTPUT_ERROR: abs(kpis["plant"]["job_count"] - sample.job_count),
        AREA_JOB_ERROR: find_max_error(sample.area_job_counts.items(), "job_count"),
        AREA_OEE_ERROR: find_max_error(sample.area_oees.items(), "oee"),
    }


def score_twin(
    plant: Any, truth: GroundTruth, samples: list[Sample], twin_samples: Iterable[Any]
) -> Scores:
    """The bodies that were in the plant at the start have no known location."""
    model_ids = map_model_ids(plant, truth)
    body_count = area_count = object_count = violation_count = 0
    for sample, twin_sample in zip(samples, twin_samples, strict=True):
        violation_count += count_violations(truth, twin_sample["locations"])
        locations = {x["id"]: x for x in twin_sample["locations"]}
        for tag in sample.locations.keys() & model_ids.keys():
            body_count += 1
            location = locations.get(tag) or locations.get(model_ids[tag])
            if location and not location["unlocated"]:
                expected = truth.objects[sample.locations[tag]]
                area_count += truth.objects[location["object"]].area == expected.area
                object_count += location["object"] == expected.name
    return score_kpis(samples[-1], twin_sample["kpis"]) | {
        AREA_SHARE: 100 * area_count / body_count,
        OBJECT_SHARE: 100 * object_count / body_count,
        VIOLATION_COUNT: violation_count,
    }


def score_seed(
    plant: Any, cases: list[Case], hours: float, output: Optional[Path], seed: int
) -> list[Scores]:
    """With `output`, leaves the files of each case in a directory under it."""
    truth = GroundTruth(plant, seed, round(3600 * hours))
    samples = truth.sample_run(SAMPLE_INTERVAL)
    scores = []
    for case in cases:
        with tempfile.TemporaryDirectory(prefix="twinwarp-") as name:
            directory = Path(name)
            twin_samples = run_twin(plant, truth, case, directory)
            scores.append(score_twin(plant, truth, samples, twin_samples))
            if output:
                write_true_samples(directory, samples)
                target = output / f"{case.sensor_set}-{case.sampling.value}-{seed}"
                shutil.copytree(directory, target, dirs_exist_ok=True)
    return scores


def score_cases(
    plant: Any,
    cases: list[Case],
    seeds: Iterable[int],
    hours: float,
    process_count: int,
    output: Optional[Path] = None,
) -> Results:
    task = functools.partial(score_seed, plant, cases, hours, output)
    with concurrent.futures.ProcessPoolExecutor(process_count) as executor:
        return dict(zip(cases, map(list, zip(*executor.map(task, seeds)))))


def has_missed_target(results: Results) -> bool:
    return any(
        metric.compute_excess(scores[metric], target) > 0
        for case, seed_scores in results.items()
        for metric, target in case.get_targets().items()
        for scores in seed_scores
    )


def list_subset_regressions(plant: Any, results: Results) -> list[str]:
    """Lists paired differences beyond the tolerance plus three standard errors.

    Names only the best subset for each case and metric. Needs at least two seeds.
    """
    sensors = {case: set(case.select_sensors(plant)) for case in results}
    regressions = []
    for case, metric in itertools.product(results, METRICS):
        differences = []
        for subset in results:
            is_comparable = case.sampling is subset.sampling or not sensors[subset]
            if not is_comparable or not sensors[subset] < sensors[case]:
                continue
            excesses = [
                metric.compute_excess(scores[metric], reference[metric])
                for scores, reference in zip(results[case], results[subset])
            ]
            mean = statistics.mean(excesses)
            error = statistics.stdev(excesses) / math.sqrt(len(excesses))
            if mean > metric.tolerance + 3 * error:
                differences.append((mean, error, str(subset)))
        if differences:
            mean, error, name = max(differences)
            regressions.append(
                f"{case}: {metric.name} is worse than with {name} "
                f"by {mean:.1f} (standard error {error:.1f})"
            )
    return regressions


def format_cell(metric: Metric, case: Case, seed_scores: list[Scores]) -> str:
    values = [scores[metric] for scores in seed_scores]
    worst = max(values) if metric.is_error else min(values)
    text = f"{statistics.mean(values):.1f} ({worst:.1f})"
    target = case.get_targets().get(metric)
    if target is None:
        return text
    outcome = "MISSED" if metric.compute_excess(worst, target) > 0 else "met"
    return f"{text}; {target} {outcome}"


def print_table(results: Results) -> None:
    metrics = list(next(iter(results.values()))[0])
    rows = [["Sensors: mean (worst seed); target", *(x.heading for x in metrics)]]
    for case, seed_scores in results.items():
        rows.append([str(case), *(format_cell(x, case, seed_scores) for x in metrics)])
    widths = [max(map(len, column)) for column in zip(*rows)]
    for row in rows:
        print("  ".join(map(str.ljust, row, widths)).rstrip())


def load_plant(name: str) -> Any:
    if name in ENDINGS:
        return create_small_plant(name)
    return json.loads(Path(name).read_text())


def add_run_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--plant",
        type=load_plant,
        default=str(EXAMPLE_PLANT),
        help=f"a plant file, or a small plant: {', '.join(ENDINGS)}",
    )
    parser.add_argument("--hours", type=int, default=48)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4, 5])
    parser.add_argument("--jobs", type=int, default=4, help="parallel processes")
    parser.add_argument("--output", type=Path, help="keeps the files of each run")


def parse_options() -> argparse.Namespace:
    cases = {str(case): case for case in ALL_CASES}
    parser = argparse.ArgumentParser(description=__doc__)
    add_run_options(parser)
    parser.add_argument("--cases", nargs="+", choices=cases, default=list(cases))
    options = parser.parse_args()
    options.cases = [cases[name] for name in options.cases]
    return options


def main() -> int:
    options = parse_options()
    plant = options.plant
    results = score_cases(
        plant, options.cases, options.seeds, options.hours, options.jobs, options.output
    )
    print_table(results)
    regressions = []
    if len(options.seeds) > 1:
        regressions = list_subset_regressions(plant, results)
        print(f"\nWorse than a subset, target 0: {len(regressions)}")
        print(*regressions, sep="\n")
    return 1 if regressions or has_missed_target(results) else 0


if __name__ == "__main__":
    sys.exit(main())
