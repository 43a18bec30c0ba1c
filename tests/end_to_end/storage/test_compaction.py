"""Blocks give the answers of the segments that they replace."""

import json
import time

import pytest

from end_to_end.backup.test_backup import SECOND, create_backup, damage_segment
from harness.segment_files import list_first_files, list_offsets, wait_for_blocks
from local_cluster import parse_time, run_twinwarp, run_twinwarp_json

OPTIONS = ("--segment-duration=100ms", "--forecast-horizon=0s")


def read_answers(cluster, first_time, last_time, node=0):
    interval = f"from={first_time}&to={last_time}"
    sensor = cluster.get_json("/v1/sensors", node)["sensors"][0]
    paths = [
        f"/v1/readings?{interval}",
        f"/v1/readings?{interval}&sensor={sensor['name']}",
        f"/v1/kpis?{interval}&step=1s",
        f"/v1/objects/{sensor['object']}/history?{interval}",
    ]
    for at in range(last_time, first_time, -SECOND // 3):
        paths += [f"/v1/summary?at={at}", f"/v1/objects/{sensor['object']}?at={at}"]
    responses = [cluster.send_until_decided("GET", x, node=node) for x in paths]
    assert {response.status for response in responses} == {200}
    return [response.body for response in responses]


class CompactedCluster:
    """Has the answers, and a backup, from before the compaction."""

    def __init__(self, cluster, backup):
        self.cluster, self.backup = cluster, backup
        run_twinwarp("feed", "--url", cluster.url, "--rate", 500, "--duration", "3s")
        cluster.wait_for_commit(time.time_ns())
        self.interval = create_backup(cluster, backup)
        self.answers = read_answers(cluster, *self.interval)
        wait_for_blocks(cluster)

    def check_answers(self, cluster, node=0):
        assert read_answers(cluster, *self.interval, node) == self.answers


@pytest.fixture(scope="module")
def compacted(start_module_cluster, tmp_path_factory):
    plant = tmp_path_factory.mktemp("plant") / "plant.json"
    run_twinwarp("generate", "--objects", 300, "--lps", 5, "--output", plant)
    cluster = start_module_cluster(*OPTIONS, plant=plant)
    return CompactedCluster(cluster, tmp_path_factory.mktemp("backup"))


def test_blocks_keep_every_answer(compacted):
    compacted.check_answers(compacted.cluster)
    run_twinwarp("verify", "--url", compacted.cluster.url, "--threads", 5)


def test_a_repeated_reading_in_a_block_is_a_duplicate(compacted):
    readings = [json.loads(line) for line in compacted.answers[0].splitlines()][::20]
    response = compacted.cluster.send_until_decided(
        "POST", "/v1/readings", {"readings": readings}
    )
    assert response.json["duplicates"] == len(readings) > 50


def test_a_backup_continues_and_is_repaired_from_blocks(compacted, start_cluster):
    damage_segment(compacted.backup, 10)
    create_backup(compacted.cluster, compacted.backup)
    restored = start_cluster(*OPTIONS, backup=compacted.backup, node_count=1)
    compacted.check_answers(restored)


def test_a_backup_of_stopped_disks_has_the_blocks(compacted, start_cluster, tmp_path):
    cluster = compacted.cluster
    cluster.stop()
    result = run_twinwarp_json(
        "backup", "--data-dir", cluster.directory, "--output", tmp_path
    )
    cluster.start()
    assert parse_time(result["first_time"]) == compacted.interval[0]
    compacted.check_answers(start_cluster(*OPTIONS, backup=tmp_path, node_count=1))


def test_a_lost_disk_and_damaged_blocks_are_repaired(compacted):
    cluster = compacted.cluster
    paths = [path for node, path in list_first_files(cluster) if node == 2]
    cluster.stop()
    cluster.erase_node_disk(1)
    for path in paths:
        with path.open("r+b") as file:
            file.seek(list_offsets(path)[10] + 100)
            file.write(b"damaged")
    cluster.start()
    run_twinwarp("cluster", "wait", "--url", cluster.url)
    wait_for_blocks(cluster)
    for node in (0, 3):
        cluster.kill_node(node)
    compacted.check_answers(cluster, node=4)
