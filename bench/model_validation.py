"""Compares both engines with exact results of queueing theory.

Prints the table of docs/plant-validation.md.
"""

import argparse
import json
import math
import statistics
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from local_cluster import run_twinwarp_json

RUN_COUNT = 10
# Student's t for a 95% interval with RUN_COUNT - 1 degrees of freedom.
T_QUANTILE = 2.262

Fields = dict[str, Any]
# A state of a line: the parts that each station has not finished, counting its
# buffer; which stations hold a finished part; and which are down.
State = tuple[tuple[int, ...], frozenset[int], frozenset[int]]


@dataclass
class Case:
    name: str
    method: str
    objects: list[Fields]
    exact_value: float
    kpi: str = "jobs_per_hour"


@dataclass
class Result:
    mean: float
    half_width: float
    digests: list[str]


def create_station(seconds: float, **fields: Any) -> Fields:
    return {"type": "station", "cycle_time": f"exponential {seconds}s", **fields}


def create_buffer(capacity: int, **fields: Any) -> Fields:
    return {"type": "buffer", "capacity": capacity, **fields}


def link_objects(*objects: Fields, **source_fields: Any) -> list[Fields]:
    """Returns a line of objects named "0", "1", ... from a source to a sink."""
    line = [{"type": "source", **source_fields}, *objects]
    return [
        {"name": str(index), "next": [str(index + 1)], **fields}
        for index, fields in enumerate(line)
    ] + [{"name": str(len(line)), "type": "sink"}]


def solve_chain(
    start: State, list_transitions: Callable[[State], Iterator[tuple[State, float]]]
) -> dict[State, float]:
    """Returns the stationary distribution, by Gauss-Seidel iteration."""
    inflows: dict[State, list[tuple[State, float]]] = defaultdict(list)
    exit_rates: dict[State, float] = {}
    pending = [start]
    while pending:
        state = pending.pop()
        if state in exit_rates:
            continue
        exit_rates[state] = 0
        for target, rate in list_transitions(state):
            exit_rates[state] += rate
            inflows[target].append((state, rate))
            pending.append(target)
    weights = dict.fromkeys(exit_rates, 1.0)
    for _ in range(2000):
        for state, exit_rate in exit_rates.items():
            inflow = sum(weights[source] * rate for source, rate in inflows[state])
            weights[state] = (weights[state] + inflow / exit_rate) / 2
    total = sum(weights.values())
    return {state: weight / total for state, weight in weights.items()}


def create_markov_case(
    name: str, seconds: list[int], capacities: list[int], mtbf: int = 0, mttr: int = 0
) -> Case:
    """A saturated line of exponential stations that block after service."""
    last = len(seconds) - 1

    def is_working(state: State, station: int) -> bool:
        counts, blocked, down = state
        return counts[station] > 0 and station not in blocked | down

    def finish_job(state: State, station: int) -> State:
        counts, blocked = list(state[0]), set(state[1]) | {station}
        if station > 0:
            counts[station] -= 1
        for index in range(last, -1, -1):
            if index == last:
                blocked.discard(index)
            elif index in blocked and (
                counts[index + 1] + (index + 1 in blocked) <= capacities[index]
            ):
                blocked.remove(index)
                counts[index + 1] += 1
        return tuple(counts), frozenset(blocked), state[2]

    def list_transitions(state: State) -> Iterator[tuple[State, float]]:
        counts, blocked, down = state
        for station in down:
            yield (counts, blocked, down - {station}), 1 / mttr
        for station, mean in enumerate(seconds):
            if is_working(state, station):
                yield finish_job(state, station), 1 / mean
                if mtbf:
                    yield (counts, blocked, down | {station}), 1 / mtbf

    distribution = solve_chain(
        ((1,) + (0,) * last, frozenset(), frozenset()), list_transitions
    )
    utilization = sum(
        share for state, share in distribution.items() if is_working(state, last)
    )
    failures = {"mtbf": f"exponential {mtbf}s", "mttr": f"exponential {mttr}s"}
    stations = [create_station(mean, **(failures if mtbf else {})) for mean in seconds]
    objects = stations[:1]
    for capacity, station in zip(capacities, stations[1:]):
        objects += [create_buffer(capacity), station]
    return Case(
        name,
        f"Markov chain, {len(distribution)} states",
        link_objects(*objects),
        3600 * utilization / seconds[last],
    )


def create_two_station_case(first: int, second: int, capacity: int) -> Case:
    """The second station is an M/M/1/K queue with K = capacity + 2."""
    idle_share = 1 / sum((second / first) ** power for power in range(capacity + 3))
    return Case(
        f"2 stations ({first} s, {second} s), buffer of {capacity}",
        "M/M/1/K",
        link_objects(
            create_station(first), create_buffer(capacity), create_station(second)
        ),
        3600 * (1 - idle_share) / second,
    )


def create_carrier_case(carrier_count: int) -> Case:
    """A closed network of three stations and the carriers' return trip."""
    seconds, return_seconds = [50, 60, 40], 120
    lengths, rate = [0.0] * len(seconds), 0.0
    for count in range(1, carrier_count + 1):
        times = [mean * (1 + length) for mean, length in zip(seconds, lengths)]
        rate = count / (sum(times) + return_seconds)
        lengths = [rate * time for time in times]
    line = link_objects(
        create_station(seconds[0], load_carrier="skids"),
        create_buffer(carrier_count),
        create_station(seconds[1]),
        create_buffer(carrier_count),
        create_station(seconds[2], unload_carrier=True),
    )
    pool = {
        "name": "skids",
        "type": "carrier_pool",
        "count": carrier_count,
        "return_time": f"{return_seconds}s",
    }
    name = f"Loop of 3 stations, {carrier_count} carriers"
    return Case(name, "Mean value analysis", line + [pool], 3600 * rate)


def list_cases() -> list[Case]:
    unreliable = create_station(60, mtbf="weibull 30m 2", mttr="lognormal 5m 4m")
    inspection = create_station(
        60, type="inspection", rework_rate=0.2, scrap_rate=0.05, rework="repair"
    )
    repair = create_buffer(10, name="repair", next=["1"])
    return [
        create_two_station_case(60, 60, 0),
        create_two_station_case(50, 60, 4),
        create_markov_case("3 stations, buffers of 1 and 2", [55, 60, 50], [1, 2]),
        create_markov_case("4 stations, no buffers", [60] * 4, [0] * 3),
        create_markov_case("2 failing stations, buffer of 3", [60, 55], [3], 1800, 300),
        create_markov_case(
            "3 failing stations, buffers of 2", [55, 60, 50], [2, 2], 1800, 300
        ),
        Case(
            "1 station, Weibull failures, lognormal repairs",
            "Availability",
            link_objects(unreliable),
            60 * 30 / 35,
        ),
        create_carrier_case(3),
        create_carrier_case(8),
        Case(
            "Inspection with 20% rework and 5% scrap",
            "Flow balance",
            link_objects(create_buffer(2, merge_priority=["repair"]), inspection)
            + [repair],
            60 * 0.75,
        ),
        Case(
            "Poisson arrivals, constant cycle, 75% load",
            "M/D/1",
            link_objects(
                create_buffer(1000),
                {"type": "station", "cycle_time": "45s"},
                interval="exponential 60s",
            ),
            45 + 0.75 * 45 / (2 * (1 - 0.75)),
            kpi="lead_time_seconds",
        ),
    ]


def simulate_case(case: Case, hours: int, *options: object) -> Result:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "plant.json"
        path.write_text(json.dumps({"format": 1, "objects": case.objects}))
        reports = [
            run_twinwarp_json(
                "simulate", path, "--duration", f"{hours}h", "--seed", seed, *options
            )
            for seed in range(1, RUN_COUNT + 1)
        ]
    values = [report["kpis"]["plant"][case.kpi] for report in reports]
    return Result(
        statistics.mean(values),
        T_QUANTILE * statistics.stdev(values) / math.sqrt(RUN_COUNT),
        [report["digest"] for report in reports],
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=2000, help="of each run")
    hours = parser.parse_args().hours
    print("| Model | Method | Exact | Sequential | Time Warp | Error |")
    print("|---|---|---|---|---|---|")
    for case in list_cases():
        results = [
            simulate_case(case, hours),
            simulate_case(case, hours, "--threads", 2),
        ]
        cells = [f"{result.mean:.2f} ± {result.half_width:.2f}" for result in results]
        error = results[0].mean / case.exact_value - 1
        print(
            f"| {case.name} | {case.method} | {case.exact_value:.2f} | "
            f"{cells[0]} | {cells[1]} | {error:+.2%} |",
            flush=True,
        )


if __name__ == "__main__":
    main()
