"""The phases of large_job.py, and their faults, which follow the wall clock."""

import argparse
import time
from dataclasses import dataclass
from typing import Callable, ContextManager, Mapping

from disturbances import Disturbances
from fault_trials import sleep_until
from harness.client import SECOND, Endpoints, get_time
from harness.workers import Workers
from node_process import NodeProcess

# Each phase's length, and that of the fault with which it starts, in seconds.
_PHASE_LENGTHS = {
    "feed": (20, 0),
    "checker": (20, 0),
    "planners": (40, 0),
    "churn": (50, 50),
    "slow-node": (15, 10),
    "paused-node": (15, 8),
    "backlog": (20, 5),
    "destroyed-machines": (25, 0),
    "zone-cut": (25, 25),
    "zone-return": (30, 0),
    "steady": (15, 0),
    "close": (20, 0),
}
HEALTHY_PHASES = ("feed", "checker", "planners", "steady", "close")


@dataclass(frozen=True)
class Phase:
    start: int
    fault_end: int
    end: int


def add_schedule_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("schedule; the same on every machine")
    group.add_argument("--start", type=int, help="of the first phase, as a Unix time")
    group.add_argument("--time-scale", type=float, default=1, help="of every phase")


def create_phases(options: argparse.Namespace) -> dict[str, Phase]:
    phases, start = {}, options.start * SECOND
    for name, lengths in _PHASE_LENGTHS.items():
        end, fault_end = (start + int(x * options.time_scale * SECOND) for x in lengths)
        phases[name], start = Phase(start, fault_end, end), end
    return phases


def list_destroyed_nodes(node_count: int) -> list[int]:
    return [node_count - 3, node_count - 2]


def start_churn(
    phase: Phase,
    endpoints: Endpoints,
    processes: Mapping[int, NodeProcess],
    workers: Workers,
) -> Disturbances:
    duration = (phase.end - phase.start) / SECOND
    options = argparse.Namespace(
        noisy=False, churn=True, duration=duration, schedule_seed=1
    )
    return Disturbances(options, endpoints, processes, workers, phase.start)


def inject_node_faults(
    phases: dict[str, Phase],
    node_count: int,
    processes: Mapping[int, NodeProcess],
    cut_zone: Callable[[], ContextManager[object]],
) -> None:
    """Injects the faults after churn into `processes`, which are keyed by node index.

    `cut_zone` isolates the zone of node 0, as far as it concerns this machine.
    """
    slow_node, paused_node = node_count - 4, node_count - 5
    if process := processes.get(slow_node):
        sleep_until(phases["slow-node"].start)
        while get_time() < phases["slow-node"].fault_end:
            with process.pause_process():
                time.sleep(0.09)
            time.sleep(0.01)
    if process := processes.get(paused_node):
        sleep_until(phases["paused-node"].start)
        with process.pause_process():
            sleep_until(phases["paused-node"].fault_end)
    for node in processes.keys() & list_destroyed_nodes(node_count):
        sleep_until(phases["destroyed-machines"].start)
        processes[node].destroy_process()
    sleep_until(phases["zone-cut"].start)
    with cut_zone():
        sleep_until(phases["zone-cut"].fault_end)
