"""Critical free space expires history that a backup directory with one run lacks.

With --control, no backup into a second directory follows that run.
"""

import json
import time
from pathlib import Path

from harness.disk import LoopDisk
from identity_support import IS_CONTROL, SECOND, create_line_plant, run_case
from local_cluster import (
    LocalCluster,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
    wait_until,
)

OPTIONS = "--initial-downtime=20m --lateness=10m --retention=5m --forecast-horizon=0s"


def get_history_start(cluster):
    return parse_time(cluster.get_json("/v1/status")["history_start"])


def create_backup(cluster, directory):
    """Returns the commit point at which the backup ends."""
    result = run_twinwarp_json("backup", "--url", cluster.url, "--output", directory)
    return parse_time(result["last_time"])


def check_history_start(directory):
    plant_path = directory / "plant.json"
    plant_path.write_text(json.dumps(create_line_plant(1)))
    cluster = LocalCluster(
        directory / "cluster", plant_path, *OPTIONS.split(), node_count=1
    )
    with cluster:
        # The catch-up waits for `lateness`. The floor rises only by 3 s or more.
        cluster.wait_for_commit(get_history_start(cluster) + 3 * SECOND)
        end_time = create_backup(cluster, directory / "first")
        run_twinwarp("cluster", "set", "--url", cluster.url, "--lateness=1s")
        cluster.wait_for_commit(time.time_ns())
        if not IS_CONTROL:
            create_backup(cluster, directory / "second")

    data_directory = Path(cluster.nodes[0]["data_dir"])
    disk = LoopDisk(directory / "disk.img", data_directory, 512 << 20)
    try:
        disk.fill_disk(free_bytes=112 << 20)
        cluster.start_node(0)
        cluster.wait_for_commit(time.time_ns())
        wait_until(lambda: get_history_start(cluster) >= end_time)
        return {"has_gap": False}, {"has_gap": get_history_start(cluster) > end_time}
    finally:
        cluster.stop()
        disk.unmount()


run_case(check_history_start)
