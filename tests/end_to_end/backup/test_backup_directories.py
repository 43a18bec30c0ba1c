"""A cluster keeps the history that each of its backup directories lacks."""

import time
from pathlib import Path

import pytest

from end_to_end.backup.test_backup import SECOND, create_backup
from end_to_end.backup.test_backup_integrity import PLANT
from harness.disk import LoopDisk
from harness.markers import requires_virtual_devices
from local_cluster import parse_time, run_twinwarp, wait_until

pytestmark = requires_virtual_devices


@pytest.mark.parametrize("run_count", [1, 2])
def test_second_directory_keeps_the_protection_of_the_first(
    start_cluster, tmp_path, run_count
):
    options = ("--initial-downtime=20m", "--lateness=10m", "--retention=5m")
    cluster = start_cluster(
        *options, "--forecast-horizon=0s", plant=PLANT, node_count=1
    )

    def get_history_start():
        return parse_time(cluster.get_json("/v1/status")["history_start"])

    # The catch-up waits for `lateness`. The floor rises only by 3 s or more.
    cluster.wait_for_commit(get_history_start() + 3 * SECOND)
    for _ in range(run_count):
        _, end_time = create_backup(cluster, tmp_path / "first")
    run_twinwarp("cluster", "set", "--url", cluster.url, "--lateness=1s")
    cluster.wait_for_commit(time.time_ns())
    create_backup(cluster, tmp_path / "second")
    cluster.stop()

    image = tmp_path / "disk.img"
    disk = LoopDisk(image, Path(cluster.nodes[0]["data_dir"]), 512 << 20)
    try:
        disk.fill_disk(free_bytes=112 << 20)
        cluster.start_node(0)
        cluster.wait_for_commit(time.time_ns())
        wait_until(lambda: get_history_start() >= end_time)
        assert get_history_start() == end_time
        expected = f'directory "{tmp_path / "first"}" lacks'
        wait_until(
            lambda: any(
                expected in x for x in cluster.get_json("/v1/status")["warnings"]
            )
        )
    finally:
        cluster.stop()
        disk.unmount()
        image.unlink()
