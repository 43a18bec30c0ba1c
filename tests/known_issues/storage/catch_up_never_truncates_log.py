"""Current readings keep the log from being truncated in a catch-up, until disks are
full.

The cluster has a retention of one hour, and disks with ten times the size of the
retained history. It catches up on 100 hours, while a gateway sends 1,000 current
readings/s to five LPs with little activity. No disk may become full. With --control, no
readings are sent.
"""

import contextlib
import json
import time

from local_cluster import run_twinwarp
from storage_support import (
    MIB,
    SECOND,
    Cluster,
    Writer,
    create_line_plant,
    log_message,
    run_case,
)


def get_directory_sizes(cluster, name):
    """Returns the MiB of database/`name` on each node."""
    sizes = [0] * 5
    for node in range(5):
        with contextlib.suppress(OSError):
            for path in (cluster.get_data_directory(node) / "database" / name).rglob(
                "*"
            ):
                sizes[node] += path.stat().st_blocks * 512
    return [size // MIB for size in sizes]


def create_plant(directory):
    """Returns a generated plant in which every fifth LP is one slow line."""
    path = directory / "generated.json"
    run_twinwarp("generate", "--objects", 3000, "--lps", 20, "--output", path)
    plant = json.loads(path.read_text())
    for entry in plant["objects"]:
        entry["lp"] += entry["lp"] // 4
    lines = create_line_plant(5)
    for entry in lines["objects"]:
        entry["lp"] = 5 * entry["lp"] + 4
    plant.pop("lp_count", None)
    plant["objects"] += lines["objects"]
    plant["sensors"] += lines["sensors"]
    return plant, [x["name"] for x in lines["sensors"]]


def check_catch_up(directory, is_control):
    plant, sensors = create_plant(directory)
    with Cluster(
        directory,
        plant,
        disk_bytes=128 * MIB,
        settings={"retention": "1h", "failure_timeout": "2s"},
        initial_downtime="100h",
        memory_budget="64MiB",
    ) as cluster:
        cluster.create_cluster()
        writer = Writer(cluster, sensors, 100, 0.1, records_readings=False)
        if not is_control:
            writer.start()
        deadline = time.monotonic() + 600
        max_log_size = 0
        while True:
            assert time.monotonic() < deadline, "the catch-up is too slow"
            time.sleep(0.2)
            max_log_size = max(max_log_size, *get_directory_sizes(cluster, "log"))
            status = cluster.get_json("/v1/status") or {}
            full_disks = [x for x in status.get("warnings", []) if " is full" in x] + [
                f"ENOSPC on node {x}"
                for x in range(5)
                if "No space left on device" in cluster.read_log(x)
            ]
            if (
                full_disks
                or (cluster.get_commit_point() or 0) > time.time_ns() - 3 * SECOND
            ):
                break
        writer.stop_event.set()
        log_message(
            f"log_mib={get_directory_sizes(cluster, 'log')} "
            f"segments_mib={get_directory_sizes(cluster, 'segments')} "
            f"acknowledged_count={writer.acknowledged_count}"
        )
        return (
            not full_disks,
            (
                f"expected: full_disks=[]; actual: full_disks={full_disks} "
                f"max_log_mib={max_log_size}"
            ),
        )


run_case(check_catch_up)
