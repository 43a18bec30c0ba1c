"""Derives the readings of a set of sensors from a finished run."""

import enum
import json
import random
from pathlib import Path
from typing import Any, Iterator

from ground_truth.objects import Inspection, Source, Station
from ground_truth.simulation import START, GroundTruth

POLL_PERIOD = 5.0
SPARSE_PERIOD = 300.0
LOST_READ_SHARE = 0.05
# Readings must be later than the start of the twin.
FIRST_READING_TIME = 1e-6

# Times in seconds since the start, in order, each with a value as JSON text.
Series = list[tuple[float, str]]


class Sampling(enum.Enum):
    # Each change of a value, at its exact time.
    EDGES = "edges"
    # The current value every POLL_PERIOD. A reader's register keeps its last ID.
    POLLED = "polled"
    # Counters and fault bits every SPARSE_PERIOD. Readers report edges, but lose
    # LOST_READ_SHARE of them.
    SPARSE = "sparse"


def list_edges(truth: GroundTruth, sensor: Any, generator: random.Random) -> Series:
    member = truth.objects[sensor["object"]]
    if sensor["kind"] == "body_id":
        assert isinstance(member, (Source, Station))
        return [(time, json.dumps(tag)) for time, tag in member.tag_reads]
    if sensor["kind"] == "count":
        return [(time, str(count)) for time, count in member.part_counts.items()]
    if sensor["kind"] == "verdict":
        assert isinstance(member, Inspection)
        return list(zip(member.completion_times, map(json.dumps, member.verdicts)))
    if sensor["kind"] == "running":
        values = {max(x, 0): index % 2 for index, x in enumerate(truth.breaks.edges)}
        return [(time, str(value)) for time, value in ({0.0: 1} | values).items()]
    station = truth.objects[member.entry.get("station", member.name)]
    assert isinstance(station, Station)
    if sensor["kind"] == "counter":
        modulus = sensor.get("max", 2**31) + 1
        counts = enumerate([0, *station.completion_times], generator.randrange(modulus))
        return [(time, str(count % modulus)) for count, time in counts]
    if sensor["kind"] == "fault":
        (process,) = (x for x in station.failure_processes if x.name == member.name)
        edges = [(0.0, "0")]
        for failure_time, repair_time in process.outages:
            edges += [(failure_time, "1"), (repair_time, "0")]
        return edges
    raise ValueError(f"sensor={sensor['name']!r}: kind is not supported")


def poll_series(edges: Series, phase: float, period: float, end: float) -> Series:
    samples = []
    time = phase
    next_times = [edge[0] for edge in edges[1:]] + [end]
    for (edge_time, value), next_time in zip(edges, next_times):
        while time < min(next_time, end):
            if time >= edge_time:
                samples.append((time, value))
            time += period
    return samples


def list_readings(truth: GroundTruth, sensor: Any, sampling: Sampling) -> Series:
    """The result does not depend on the other sensors of a set."""
    generator = random.Random(f"{truth.seed} {sensor['name']}")
    edges = list_edges(truth, sensor, generator)
    edges = [edge for edge in edges if edge[0] <= truth.duration]
    if sampling is Sampling.EDGES:
        return edges
    if sampling is Sampling.SPARSE and sensor["kind"] == "body_id":
        return [edge for edge in edges if generator.random() >= LOST_READ_SHARE]
    period = POLL_PERIOD if sampling is Sampling.POLLED else SPARSE_PERIOD
    return poll_series(edges, generator.uniform(0, period), period, truth.duration)


def format_lines(name: str, series: Series) -> Iterator[str]:
    start_nanoseconds = int(START.timestamp()) * 10**9
    prefix = f'{{"sensor":{json.dumps(name)},"time":'
    # Of several values within one nanosecond, the last counts.
    values = {int(max(time, FIRST_READING_TIME) * 1e9): value for time, value in series}
    for nanoseconds, value in values.items():
        yield f'{prefix}{start_nanoseconds + nanoseconds},"value":{value}}}\n'


def write_readings(path: Path, series: dict[str, Series]) -> None:
    """Writes JSON Lines, sorted by sensor and then by time."""
    with path.open("w") as file:
        for name, readings in series.items():
            file.writelines(format_lines(name, readings))
