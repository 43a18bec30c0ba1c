"""Injects a seeded sequence of faults that stays within the fault model."""

import contextlib
import random
import re
import time

from checker.record import Recorder
from harness.compound_faults import COMPOUND_FAULTS, wait_for_progress
from harness.faults import FAULTS, WHOLE_CLUSTER_FAULTS, select_victims, select_zone
from harness.faulty_cluster import FaultyCluster
from harness.stall_faults import STALL_FAULTS
from harness.upgrade_fault import upgrade_nodes

ALL_FAULTS = FAULTS | COMPOUND_FAULTS | STALL_FAULTS | {"upgrade": upgrade_nodes}
# G10 and N1: commit must resume while these last, on two nodes or a whole zone.
_OUTAGE_FAULTS = set("kill pause wipe old-disk damage partition power-loss".split())


class HistoryLostError(Exception):
    """The cluster has stopped, because it reports that an LP has no copy."""


def inject_faults(
    cluster: FaultyCluster,
    recorder: Recorder,
    names: list[str],
    duration: float,
    seed: int,
) -> None:
    """Runs passes over `names` until `duration` seconds have elapsed.

    Each trial faults two nodes, or all. The second node's fault is drawn at
    random, and half the time begins during the recovery from the first. With
    zones, a trial faults all nodes of one zone instead of two nodes.
    """
    generator = random.Random(seed)
    node_faults = [x for x in names if x in FAULTS.keys() - WHOLE_CLUSTER_FAULTS]
    deadline = time.monotonic() + duration
    while True:
        for name in generator.sample(names, len(names)):
            time.sleep(generator.uniform(0.5, 2))
            steps = [(name, cluster.indices)]
            if name in node_faults and cluster.nodes[0].get("zone"):
                steps = [(name, select_zone(cluster, generator))]
            elif name in node_faults:
                first, second = select_victims(cluster, generator)
                steps = [(name, [first]), (generator.choice(node_faults), [second])]
            _run_trial(cluster, recorder, steps, generator)
        if time.monotonic() > deadline:
            return


def upgrade_cluster(cluster: FaultyCluster, recorder: Recorder) -> None:
    """Replaces the earlier release in a cold start with two faulty machines."""
    time.sleep(cluster.generator.uniform(5, 10))
    _run_trial(cluster, recorder, [("cold-start", cluster.indices)], cluster.generator)
    recorder.add_note("upgraded", None)


def _run_trial(
    cluster: FaultyCluster,
    recorder: Recorder,
    steps: list[tuple[str, list[int]]],
    generator: random.Random,
) -> None:
    with contextlib.ExitStack() as stack:
        for name, nodes in steps:
            cluster.log_event(f"fault={name} nodes={nodes}")
            recorder.add_note("fault", {"name": name, "nodes": nodes})
            if name in _OUTAGE_FAULTS and cluster.nodes[0].get("zone"):
                recorder.add_note("zone loss", name)
            stack.enter_context(ALL_FAULTS[name](cluster, nodes))
            time.sleep(generator.choice([0, generator.uniform(0, 1.5)]))
        time.sleep(generator.uniform(0.2, 3))
        if all(name in _OUTAGE_FAULTS for name, _ in steps):
            victims = {node for _, nodes in steps for node in nodes}
            wait_for_progress(cluster, min(set(cluster.indices) - victims))
    cluster.wait_for_damage_detection()
    try:
        # Later faults so strike the catch-up of a cluster with an initial_downtime.
        cluster.wait_until_repaired(awaits_catch_up=False)
    except TimeoutError as error:
        cause = cluster.get_status()["holding_commit"]
        if re.search(r"LP \d+ has no (complete )?copy", cause):
            raise HistoryLostError(cause) from error
        raise
    recorder.add_note("repaired", None)
