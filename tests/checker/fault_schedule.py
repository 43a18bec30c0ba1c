"""Injects a seeded sequence of faults that stays within the fault model."""

import contextlib
import random
import sys
import time

from checker.record import Recorder
from harness.faults import FAULTS, WHOLE_CLUSTER_FAULTS, select_victims
from harness.faulty_cluster import FaultyCluster


def inject_faults(
    cluster: FaultyCluster,
    recorder: Recorder,
    names: list[str],
    duration: float,
    seed: int,
) -> None:
    """Runs passes over `names` until `duration` seconds have elapsed.

    Each trial faults two nodes, or all. The second node's fault is drawn at
    random, and half the time begins during the recovery from the first.
    """
    generator = random.Random(seed)
    node_faults = [name for name in names if name not in WHOLE_CLUSTER_FAULTS]
    deadline = time.monotonic() + duration
    while True:
        for name in generator.sample(names, len(names)):
            time.sleep(generator.uniform(0.5, 2))
            steps = [(name, cluster.indices)]
            if name in node_faults:
                first, second = select_victims(cluster, generator)
                steps = [(name, [first]), (generator.choice(node_faults), [second])]
            _run_trial(cluster, recorder, steps, generator)
        if time.monotonic() > deadline:
            return


def _run_trial(
    cluster: FaultyCluster,
    recorder: Recorder,
    steps: list[tuple[str, list[int]]],
    generator: random.Random,
) -> None:
    with contextlib.ExitStack() as stack:
        for name, nodes in steps:
            print(f"{time.strftime('%T')} fault={name} nodes={nodes}", file=sys.stderr)
            recorder.add_note("fault", {"name": name, "nodes": nodes})
            stack.enter_context(FAULTS[name](cluster, nodes))
            time.sleep(generator.choice([0, generator.uniform(0, 1.5)]))
        time.sleep(generator.uniform(0.2, 3))
    cluster.wait_until_repaired()
    recorder.add_note("repaired", None)
