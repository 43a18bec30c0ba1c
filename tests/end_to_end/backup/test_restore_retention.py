"""A restored cluster keeps the history that its backup lacks."""

import json
import time
from pathlib import Path

from end_to_end.backup.test_backup import SECOND, create_backup
from end_to_end.backup.test_backup_integrity import PLANT
from harness.disk import LoopDisk
from harness.markers import requires_virtual_devices
from local_cluster import parse_time, run_twinwarp, wait_until

pytestmark = requires_virtual_devices


def test_nearly_full_disk_keeps_the_history_after_a_restore(start_cluster, tmp_path):
    options = ("--initial-downtime=30m", "--forecast-horizon=0s")
    cluster = start_cluster(*options, plant=PLANT, node_count=1)
    cluster.wait_for_commit(time.time_ns())
    backup = tmp_path / "backup"
    first_time, _ = create_backup(cluster, backup)
    restored_time = first_time + 60 * SECOND
    cluster.stop()

    config_path = cluster.directory / "node-config.json"
    config = json.loads(config_path.read_text())
    config["settings"] = {"retention": "10m"}
    config_path.write_text(json.dumps(config))
    cluster.erase_node_disk(0)
    data_directory = Path(cluster.nodes[0]["data_dir"])
    data_directory.mkdir()
    disk = LoopDisk(tmp_path / "disk.img", data_directory, 512 << 20)
    try:
        disk.fill_disk(free_bytes=160 << 20)
        run_twinwarp(
            *("restore", "--config", config_path, "--node", 0, "--backup", backup),
            *("--label", "test", "--at", restored_time),
        )
        cluster.start_node(0)
        cluster.wait_for_commit(time.time_ns())

        def get_history_start():
            return parse_time(cluster.get_json("/v1/status")["history_start"])

        wait_until(lambda: get_history_start() >= restored_time)
        cluster.wait_for_commit(time.time_ns() + SECOND)
        assert get_history_start() == restored_time
    finally:
        cluster.stop()
        disk.unmount()
        (tmp_path / "disk.img").unlink()
