"""Failure scenarios: lost machines, stalls, a power cut and a full disk."""

import json
import random
import sys
import time
from typing import Any

from experiment import Experiment, convert_to_seconds
from harness import faults
from harness.client import SECOND, get_time
from local_cluster import wait_until
from percentiles import compute_percentiles


def fail_two_nodes(experiment: Experiment) -> Any:
    """Kills, pauses or partitions two nodes at once, in repeated trials."""
    cluster = experiment.cluster
    generator = random.Random(experiment.options.seed)
    names = ["kill", "pause", "partition"]
    trials = []
    for index in range(experiment.options.trials):
        name = names[index % len(names)]
        nodes = faults.select_victims(cluster, generator)
        status = cluster.get_status()
        trial: dict[str, Any] = {
            "fault": name,
            "nodes": nodes,
            "has_coordinator": status["coordinator"] in nodes,
            "shares_lp": any({*nodes} <= {*x["replicas"]} for x in status["lps"]),
        }
        experiment.workload.recorder.add_note("fault", {"name": name, "nodes": nodes})
        start = get_time()
        with faults.FAULTS[name](cluster, nodes):
            time.sleep(4)
            experiment.wait_until_current()
            trial["failover"] = experiment.observe_commit(0, start)
            start = get_time()
        cluster.wait_until_repaired()
        experiment.wait_until_current()
        trial["rejoin"] = experiment.observe_commit(1, start)
        print(json.dumps(trial), file=sys.stderr)
        trials.append(trial)
    return {
        f"{phase}_stall_s": compute_percentiles(
            (trial[phase]["stall_s"] * SECOND for trial in trials), SECOND
        )
        for phase in ("failover", "rejoin")
    } | {"trials": trials}


def pause_one_node(experiment: Experiment) -> Any:
    """Pauses the coordinator for 60 s."""
    cluster = experiment.cluster
    with faults.pause_nodes(cluster, [cluster.get_status()["coordinator"]]):
        paused = experiment.observe_commit(60)
    return {"paused": paused, "resumed": experiment.observe_commit(15)}


def pause_control_quorum(experiment: Experiment) -> Any:
    """Pauses three control nodes, so that no node can be evicted."""
    with faults.pause_nodes(experiment.cluster, [0, 1, 2]):
        time.sleep(experiment.options.stall_seconds)
        start, lag = get_time(), experiment.sampler.get_current_lag()
    experiment.wait_until_current(timeout=2 * experiment.options.stall_seconds + 60)
    duration = get_time() - start
    return {
        "lag_at_resume_s": convert_to_seconds(lag),
        "catch_up_s": convert_to_seconds(duration),
        "catch_up_speed": round((lag + duration) / duration, 1),
    }


def cut_all_power(experiment: Experiment) -> Any:
    """Kills all nodes and drops their unsynced writes; times from the restart."""
    cluster = experiment.cluster
    trials = []
    for _ in range(3):
        with faults.cut_power(cluster, cluster.indices):
            start = get_time()
        experiment.wait_until_current()
        trials.append(experiment.observe_commit(0, start))
        cluster.wait_until_repaired()
        time.sleep(5)
    return {"trials": trials}


def exhaust_disks(experiment: Experiment) -> Any:
    """Fills one disk to 97% and to 100%, then all disks, for longer than max_hold."""
    cluster = experiment.cluster
    free_bytes = (experiment.options.disk_mib << 20) * 3 // 100
    cluster.disks[1].fill_disk(free_bytes)
    report: dict[str, Any] = {}
    report["early_warnings"] = wait_until(lambda: cluster.get_status()["warnings"])
    with faults.fill_disks(cluster, [1]):
        report["one_full"] = experiment.observe_commit(20)
    for name, remaining_bytes in (("all_nearly_full", free_bytes), ("all_full", 0)):
        cluster.wait_until_repaired()
        with faults.fill_disks(cluster, cluster.indices, remaining_bytes):
            time.sleep(20)
            report[name] = _probe_full_cluster(experiment)
        start = get_time()
        experiment.wait_until_current(120)
        report[name]["space_freed"] = experiment.observe_commit(0, start)
    return report


def _probe_full_cluster(experiment: Experiment) -> dict[str, Any]:
    client = experiment.workload.create_client("full-disk")
    now = get_time()
    factory = experiment.workload.factory
    batch = {"readings": factory.draw_readings(random.Random(now), 100, now - 1, now)}
    write = client.send_request("POST", "/v1/readings", batch)
    status = client.send_request("GET", "/v1/status").json
    return {
        "write": [write.status, write.json.get("error")],
        "status": status.get("error") or [status["holding_commit"], status["warnings"]],
    }
