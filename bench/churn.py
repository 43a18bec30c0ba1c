"""A seeded schedule of single-node faults, which each machine computes for itself."""

import random
from dataclasses import dataclass

from harness.client import SECOND

FAULT_PERIOD = 10 * SECOND
FAULT_DURATION = 3 * SECOND
# How long before a fault the coordinator is looked up.
SELECTION_LEAD_TIME = SECOND
_FAULT_KINDS = ("kill", "pause", "cut")
# Coprime with len(_FAULT_KINDS), so the coordinator gets every kind in 150 s.
_FAULTS_PER_COORDINATOR_FAULT = 5


@dataclass(frozen=True)
class Fault:
    kind: str
    targets_coordinator: bool
    # Two distinct nodes, of which at least one is not the coordinator.
    candidates: list[int]
    start_time: int

    def select_node(self, coordinator: int) -> int:
        if self.targets_coordinator:
            return coordinator
        return next(node for node in self.candidates if node != coordinator)


def create_faults(node_count: int, start: int, end: int, seed: int) -> list[Fault]:
    """Returns one fault for each whole FAULT_PERIOD from `start` to `end`."""
    generator = random.Random(seed)
    return [
        Fault(
            kind=_FAULT_KINDS[index % len(_FAULT_KINDS)],
            targets_coordinator=index % _FAULTS_PER_COORDINATOR_FAULT == 2,
            candidates=generator.sample(range(node_count), 2),
            start_time=start + index * FAULT_PERIOD + SELECTION_LEAD_TIME,
        )
        for index in range((end - start) // FAULT_PERIOD)
    ]
