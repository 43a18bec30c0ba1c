"""Seeded sequences of short faults that do not wait for a repair."""

import contextlib
import random
import time
from functools import partial
from typing import Iterator

from harness.disk import clear_directory
from harness.faults import Fault, kill_nodes, pause_nodes, select_victims
from harness.faulty_cluster import FaultyCluster
from harness.workers import Workers

_CHURN_FAULT_COUNT = 10


def _draw_duration(generator: random.Random, max_seconds: float) -> float:
    """Is log-uniform from 10 ms, so that it falls on both sides of each timeout."""
    return 0.01 * (max_seconds / 0.01) ** generator.random()


@contextlib.contextmanager
def stall_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Suspends each node independently, for 15% of the time, like a noisy host."""

    def stall_node(node: int, generator: random.Random) -> None:
        while not workers.stop_event.wait(generator.expovariate(0.6)):
            with pause_nodes(cluster, [node]):
                time.sleep(_draw_duration(generator, 1.5))

    with Workers() as workers:
        for node in nodes:
            generator = random.Random(cluster.generator.getrandbits(64))
            workers.start_task(partial(stall_node, node, generator))
        time.sleep(6)
        yield


@contextlib.contextmanager
def churn_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Pauses or restarts one node after another, during each other's recovery."""
    generator = cluster.generator
    for _ in range(_CHURN_FAULT_COUNT):
        fault = generator.choice([kill_nodes, pause_nodes])
        node = generator.choice(nodes)
        duration = _draw_duration(generator, 3)
        cluster.log_event(f"{fault.__name__} node={node} duration={duration:.3f}s")
        with fault(cluster, [node]):
            time.sleep(duration)
        time.sleep(_draw_duration(generator, 1))
    yield


@contextlib.contextmanager
def wipe_during_stall(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Erases two disks while two other nodes lack the newest records."""
    victims = select_victims(cluster, cluster.generator)
    peers = [node for node in nodes if node not in victims]
    stalled_nodes = cluster.generator.sample(peers, 2)
    cluster.log_event(f"wiping nodes={victims} stalled_nodes={stalled_nodes}")
    with contextlib.ExitStack() as stack:
        with pause_nodes(cluster, stalled_nodes):
            time.sleep(_draw_duration(cluster.generator, 0.25))
            stack.enter_context(kill_nodes(cluster, victims))
        for node in victims:
            clear_directory(cluster.get_data_directory(node))
        yield


# Each takes all nodes.
STALL_FAULTS: dict[str, Fault] = {
    "stalls": stall_nodes,
    "churn": churn_nodes,
    "stalled-wipe": wipe_during_stall,
}
