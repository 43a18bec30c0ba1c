"""A seeded schedule of faults, which each machine computes for itself."""

import argparse
import random
import time
from dataclasses import dataclass
from typing import Any

from harness.client import SECOND, get_time

FAULT_KINDS = ["kill", "pause", "cut", "drain"]
# No trial affects this node, so it can always be asked for the status.
WITNESS_NODE = 5
_PAIR_KINDS = ["any", "coordinator", "adjacent", "any", "coordinator+successor"]


@dataclass(frozen=True)
class Trial:
    fault_kind: str
    pair_kind: str
    # The affected nodes that do not depend on which node coordinates.
    fixed_nodes: list[int]
    start_time: int
    heal_time: int
    end_time: int

    def list_nodes(self, status: dict[str, Any]) -> list[int]:
        coordinator = status["coordinator"]
        voters = {coordinator, *status["voters"]} - {WITNESS_NODE, *self.fixed_nodes}
        successors = sorted(voters, key=lambda node: (node < coordinator, node))
        return (self.fixed_nodes + successors)[:2]

    def get_selection_time(self) -> int:
        """Returns when to ask for the `status` of list_nodes."""
        return self.start_time - SECOND // 2


def add_schedule_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("schedule; the same on every machine")
    group.add_argument("--start", type=int, required=True, help="a Unix time")
    group.add_argument("--schedule-seed", type=int, default=1)
    group.add_argument(
        "--faults", nargs="+", choices=FAULT_KINDS, default=FAULT_KINDS[:3]
    )
    group.add_argument("--trials", type=int, default=20, help="of each fault")
    group.add_argument("--fault-seconds", type=float, default=1.5)
    group.add_argument("--period-seconds", type=float, default=5)


def create_trials(options: argparse.Namespace, node_count: int) -> list[Trial]:
    """Requires: node_count >= WITNESS_NODE + 3."""
    generator = random.Random(options.schedule_seed)
    trials = []
    period = round(options.period_seconds * SECOND)
    for index in range(options.trials * len(options.faults)):
        round_index, fault_index = divmod(index, len(options.faults))
        pair_kind = _PAIR_KINDS[round_index % len(_PAIR_KINDS)]
        first = generator.randrange(WITNESS_NODE + 1, node_count - 1)
        candidates = [node for node in range(node_count) if node != WITNESS_NODE]
        fixed_nodes = {
            "any": generator.sample(candidates, 2),
            "adjacent": [first, first + 1],
            "coordinator": [first],
        }.get(pair_kind, [])
        start = options.start * SECOND + index * period
        times = (start, start + round(options.fault_seconds * SECOND), start + period)
        trials.append(
            Trial(options.faults[fault_index], pair_kind, fixed_nodes, *times)
        )
    return trials


def sleep_until(wall_time: int) -> None:
    time.sleep(max(0, wall_time - get_time()) / SECOND)
