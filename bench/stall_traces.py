"""Turns the traces in stalls/ into a schedule of suspensions for each node."""

import csv
import itertools
import random
from pathlib import Path

from harness.client import MILLISECOND, SECOND

# A start and an end, in nanoseconds.
Interval = tuple[int, int]

DURATION_FACTOR = 8
_TRACE_PATHS = sorted(Path(__file__).with_name("stalls").glob("trace-*.tsv"))
_TRACE_DURATION = 60 * SECOND
_MACHINE_COUNT = 80


def read_trace(path: Path) -> list[list[Interval]]:
    """Returns each machine's stalls, with their durations scaled."""
    machine_stalls: list[list[Interval]] = [[] for _ in range(_MACHINE_COUNT)]
    for row in csv.DictReader(path.read_text().splitlines(), delimiter="\t"):
        start = int(row["start_ms"]) * MILLISECOND
        end = start + DURATION_FACTOR * int(row["duration_ms"]) * MILLISECOND
        machine_stalls[int(row["machine"])].append((start, end))
    return list(map(merge_intervals, machine_stalls))


def sum_durations(intervals: list[Interval]) -> int:
    return sum(end - start for start, end in intervals)


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    """Returns the union of `intervals` as disjoint intervals, in time order."""
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((start, end))
    return merged


def assign_stalls(
    trace: list[list[Interval]], machines: list[int]
) -> dict[int, list[Interval]]:
    """Spreads the nodes evenly over the ranks of `trace`, by total stall time.

    Node i has the order of `machines[i]`, so 80 nodes replay their own machines.
    """
    ranked_stalls = sorted(trace, key=sum_durations)
    nodes = sorted(
        range(len(machines)),
        key=lambda node: (sum_durations(trace[machines[node]]), machines[node]),
    )
    return {
        node: ranked_stalls[int((rank + 0.5) * _MACHINE_COUNT / len(nodes))]
        for rank, node in enumerate(nodes)
    }


def create_stall_schedules(
    node_count: int, duration: int, seed: int
) -> list[list[Interval]]:
    """Returns each node's disjoint suspensions between 0 and `duration`."""
    permutation = random.Random(seed).sample(range(_MACHINE_COUNT), _MACHINE_COUNT)
    machines = [permutation[node % _MACHINE_COUNT] for node in range(node_count)]
    traces = [assign_stalls(read_trace(path), machines) for path in _TRACE_PATHS]
    offsets = range(0, duration, _TRACE_DURATION)
    return [
        merge_intervals(
            [
                (offset + start, min(offset + end, duration))
                for offset, trace in zip(offsets, itertools.cycle(traces))
                for start, end in trace[node]
                if offset + start < duration
            ]
        )
        for node in range(node_count)
    ]
