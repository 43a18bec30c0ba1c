"""Scores every layout of counters, readers and levels on a line after an outage.

The line is load, oven, seal, dryer, check. A quantity is the number of jobs of a
station, or of the bodies between two stations. The exit status is 1 if the twin
has a wrong value for a quantity that the readings determine.
"""

import argparse
import concurrent.futures
import itertools
import sys
import tempfile
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterable

import tracking_accuracy as accuracy
from ground_truth.objects import Deviations
from ground_truth.readings import Sampling, Series, list_readings
from ground_truth.simulation import GroundTruth
from ground_truth.situations import HOUR, replace_interval

OUTAGE_TIME = 3 * HOUR
END_TIME = 12 * HOUR
TRAVEL_MINUTES = 30
# A reader counts a body on arrival and a counter on completion, so each end of a
# quantity can differ by one body. The third is a job in progress.
TOLERANCE = 3

STATIONS = ("load", "seal", "check")
# Each area ends in the station of its name.
AREAS = {"in": "load", "load": "load", "oven": "seal", "seal": "seal"}
AREAS |= {"dryer": "check", "check": "check", "out": "check"}
GATES = [f"{name}.body_id" for name in ("in", *STATIONS)]
GATES += [f"{name}.counter" for name in STATIONS]
LEVELS = ("oven.count", "dryer.count")
Layout = tuple[str, ...]
LAYOUTS: list[Layout] = [
    gates + levels
    for count in range(1, len(GATES) + 1)
    for gates in itertools.combinations(GATES, count)
    for levels in ((), LEVELS)
]

# The cycle times of STATIONS. Only the stations of "random" fail.
LINES = {
    "paced": ("60s", "50s", "50s"),
    "queued": ("50s", "50s", "60s"),
    "random": ("lognormal 56s 8s",) * 3,
}
MODELS = {"fast": ("50s",) * 3, "slow": ("66s",) * 3}
# The kinds of the sensors that have bad quality.
SCOPES = {
    "all": ("body_id", "counter", "count"),
    "readers": ("body_id",),
    "counters": ("counter",),
}
# The jobs of the first station minus those of the second, where "" has none.
Quantity = tuple[str, str]
QUANTITIES = list(itertools.combinations((*STATIONS, ""), 2))


@dataclass(frozen=True)
class Outage:
    line: str
    model: str
    scope: str
    minutes: int
    # The stations stand still for this share of the outage.
    stop_share: float
    seed: int


@dataclass(frozen=True)
class Score:
    outage: Outage
    layout: Layout
    quantity: Quantity
    # "determined"; "steady" if a counter and an unchanged content give the value;
    # or "undetermined".
    category: str
    error: int


def create_line(cycle_times: Iterable[str], prefix: str = "", **failures: str) -> Any:
    """Returns the objects, whose names and areas begin with `prefix`."""
    fields: dict[str, Any] = {"in": {"type": "source"}, "out": {"type": "sink"}}
    for name, cycle_time in zip(STATIONS, cycle_times):
        fields[name] = {"type": "station", "cycle_time": cycle_time, **failures}
    conveyor = {"type": "conveyor", "capacity": 40, "travel_time": f"{TRAVEL_MINUTES}m"}
    objects: list[dict[str, Any]] = [
        {"name": prefix + name, "area": prefix + area, **fields.get(name, conveyor)}
        for name, area in AREAS.items()
    ]
    for entry, successor in itertools.pairwise(objects):
        entry["next"] = [successor["name"]]
    return objects


def create_sensor(name: str) -> Any:
    return dict(zip(("name", "object", "kind"), (name, *name.split("."))))


def classify_quantity(outage: Outage, layout: Layout, quantity: Quantity) -> str:
    """Sensors give differences of job counts, and a chain of those gives others."""
    stations = defaultdict(set)
    for name, kind in (sensor.split(".") for sensor in layout):
        stations[kind].add(AREAS[name])
    counters, readers = stations["counter"], stations["body_id"]
    unread_minutes = outage.minutes * (1 - outage.stop_share)
    # After a short outage, a reader sights bodies that the previous one has read.
    misses_bodies = "body_id" in SCOPES[outage.scope] and unread_minutes > (
        TRAVEL_MINUTES if len(readers) > 1 else 0
    )
    groups = [counters | {""}, readers if misses_bodies else readers | {""}]
    if stations["count"]:
        groups.append(counters | readers)
    reached = {quantity[0]}
    for group in groups * len(groups):
        if reached & group:
            reached |= group
    if quantity[1] in reached:
        return "determined"
    has_gates = counters and set(quantity) <= counters | readers | {""}
    return "steady" if has_gates and outage.line != "random" else "undetermined"


def run_line(outage: Outage) -> tuple[GroundTruth, dict[str, Series]]:
    failures = {"mtbf": "exponential 2h", "mttr": "exponential 4m"}
    objects = create_line(
        LINES[outage.line], "", **failures if outage.line == "random" else {}
    )
    duration = 60 * outage.minutes
    stop_edges = [OUTAGE_TIME - 1, OUTAGE_TIME + 1 + outage.stop_share * duration]
    truth = GroundTruth(
        {"objects": objects}, outage.seed, END_TIME, Deviations(1, 1, 0), stop_edges
    )
    truth.sample_run(END_TIME)
    series = {}
    for sensor in map(create_sensor, (*GATES, *LEVELS)):
        readings = [(0.0, '""')] * (sensor["kind"] == "body_id")
        readings += list_readings(truth, sensor, Sampling.EDGES)
        if sensor["kind"] in SCOPES[outage.scope]:
            end = OUTAGE_TIME + duration
            readings = replace_interval(readings, [(OUTAGE_TIME, "null")], end)
        series[sensor["name"]] = readings
    return truth, series


def score_outage(outage: Outage, layouts: Iterable[Layout] = LAYOUTS) -> list[Score]:
    """One run of the twin has a copy of the line for each layout."""
    truth, series = run_line(outage)
    copies = {f"{index}-": layout for index, layout in enumerate(layouts)}
    cycle_times = MODELS[outage.model]
    objects = [entry for prefix in copies for entry in create_line(cycle_times, prefix)]
    series = {
        prefix + name: [(x, y.replace("VIN", f"V{prefix}")) for x, y in series[name]]
        for prefix, layout in copies.items()
        for name in layout
    }
    plant = {"format": 1, "objects": objects, "sensors": [*map(create_sensor, series)]}
    with tempfile.TemporaryDirectory(prefix="twinwarp-") as directory:
        (twin,) = accuracy.simulate_readings(
            plant, truth, series, Path(directory), 0, END_TIME
        )
    areas = {entry["name"]: entry["area"] for entry in objects}
    contents = Counter(areas[x["object"]] for x in twin["locations"])
    sample = truth.take_sample()
    true_contents = Counter(AREAS[x] for x in sample.locations.values())

    def compute_error(prefix: str, first: str, last: str) -> int:
        if not last:
            job_count: int = twin["kpis"]["areas"][prefix + first]["job_count"]
            return job_count - sample.area_job_counts[first]
        between = STATIONS[STATIONS.index(first) + 1 : STATIONS.index(last) + 1]
        return sum(contents[prefix + x] - true_contents[x] for x in between)

    return [
        Score(
            outage,
            layout,
            quantity,
            classify_quantity(outage, layout, quantity),
            compute_error(prefix, *quantity),
        )
        for prefix, layout in copies.items()
        for quantity in QUANTITIES
    ]


def list_outages(seeds: list[int]) -> list[Outage]:
    return [
        Outage(line, model, scope, minutes, stop_share, seed)
        for line, model, scope in itertools.product(LINES, MODELS, SCOPES)
        for minutes, stop_share in itertools.product((20, 120), (0, 0.5, 1))
        for seed in (seeds if line == "random" else seeds[:1])
    ]


def list_wrong_scores(scores: Iterable[Score], *categories: str) -> list[Score]:
    return [x for x in scores if x.category in categories and abs(x.error) > TOLERANCE]


def print_summary(scores: list[Score]) -> None:
    errors = defaultdict(list)
    for score in scores:
        name = {("check", ""): "output"}.get(score.quantity)
        name = name or ("content" if score.quantity[1] else "station jobs")
        errors[score.category, name].append(abs(score.error))
    print(f"{'':28}{'values':>8}{'wrong':>8}{'mean':>8}{'worst':>8}")
    for key, values in sorted(errors.items()):
        wrong_count = sum(value > TOLERANCE for value in values)
        print(
            f"{', '.join(key):28}{len(values):8}{wrong_count:8}"
            f"{sum(values) / len(values):8.1f}{max(values):8}"
        )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1])
    parser.add_argument("--jobs", type=int, default=4, help="parallel processes")
    options = parser.parse_args()
    with concurrent.futures.ProcessPoolExecutor(options.jobs) as executor:
        results = executor.map(score_outage, list_outages(options.seeds))
        scores = list(itertools.chain(*results))
    wrong_scores = list_wrong_scores(scores, "determined")
    print(*wrong_scores, sep="\n")
    print_summary(scores)
    return int(bool(wrong_scores))


if __name__ == "__main__":
    sys.exit(main())
