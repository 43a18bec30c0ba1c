"""A damaged block costs that block, and is repaired from another node."""

import random
import re
import signal
import time
from pathlib import Path
from typing import Callable

import pytest

from local_cluster import LocalCluster, parse_time, run_twinwarp, wait_until

SECOND_NS = 10**9
# The layout of a segment file is in docs/internals/formats.md.
SLOT_SIZE = 16
RECORD_HEADER_SIZE = 32


class RecordedCluster:
    """A cluster with some sealed history, and its answers about that history."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        run_twinwarp("feed", "--url", cluster.url, "--rate", 1000, "--duration", "4s")
        status = cluster.get_json("/v1/status")
        self.lp = next(
            lp["index"] for lp in status["lps"] if sorted(lp["replicas"]) == [0, 1, 2]
        )
        # Segment k of the LP contains the k-th time.
        first_time = parse_time(status["start_time"]) + SECOND_NS
        lp_count = len(status["lps"])
        phase = self.lp * 0x9E3779B9 % 2**32 * lp_count >> 32
        first_time -= phase * SECOND_NS // lp_count
        self.times = [first_time + index * SECOND_NS for index in range(4)]
        cluster.wait_for_commit(self.times[-1] + SECOND_NS)
        self.digests = [self.get_digest(index) for index in range(4)]

    def get_digest(self, index: int) -> str:
        path = f"/v1/summary?at={self.times[index]}"
        return self.cluster.get_json(path, node=3)["digest"]

    def check_digests(self) -> None:
        assert [self.get_digest(index) for index in range(4)] == self.digests

    def get_database_directory(self, node: int) -> Path:
        return Path(self.cluster.nodes[node]["data_dir"]) / "database"

    def find_segment(self, node: int, index: int) -> tuple[Path, int]:
        """Returns the segment's file and offset, which is 0 before it is sealed."""
        path = self.get_database_directory(node) / f"segments/{self.lp}/0"
        slot = path.read_bytes()[index * SLOT_SIZE :][:8]
        return path, int.from_bytes(slot, "little")

    def damage_segment(self, node: int, index: int) -> None:
        path, offset = self.find_segment(node, index)
        flip_bit(path, offset + RECORD_HEADER_SIZE + 10)

    def stop_between_sealings(self) -> None:
        """Stops the cluster while the LP's replicas have sealed the same segments."""
        index = (time.time_ns() - self.times[0]) // SECOND_NS + 5
        watermark = self.times[0] + index * SECOND_NS + SECOND_NS // 2
        body = {"source": "gateway", "watermark": watermark, "readings": []}
        response = self.cluster.send_until_decided("POST", "/v1/readings", body)
        assert response.status == 200
        wait_until(lambda: all(self.find_segment(node, index)[1] for node in range(3)))
        self.cluster.wait_for_commit(watermark)
        self.cluster.stop()

    def wait_for_redundancy(self) -> None:
        run_twinwarp("cluster", "wait", "--url", self.cluster.urls[3])

    def get_metric(self, node: int, name: str) -> float:
        text = self.cluster.send_until_decided("GET", "/metrics", node=node).body
        (value,) = re.findall(f"^twinwarp_{name} (.*)$", text.decode(), re.MULTILINE)
        return float(value)

    def list_warnings(self, pattern: str) -> list[str]:
        warnings = self.cluster.get_json("/v1/status", node=3)["warnings"]
        return [warning for warning in warnings if pattern in warning]


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        value = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([value ^ 1]))


@pytest.fixture
def recorded(start_cluster: Callable[..., LocalCluster]) -> RecordedCluster:
    return RecordedCluster(start_cluster("--segment-duration=1s"))


def test_cluster_wait_returns_only_once_latent_damage_is_repaired(
    recorded: RecordedCluster,
) -> None:
    cluster = recorded.cluster
    cluster.stop()
    recorded.damage_segment(2, 1)
    cluster.start()

    recorded.wait_for_redundancy()

    assert recorded.get_metric(2, "damaged_segments_total") == 1
    assert recorded.list_warnings("node 2 has found 1 damaged history segments")
    for node in (0, 1):
        cluster.kill_node(node)
    recorded.check_digests()


def test_last_copy_loses_only_its_damaged_segment(recorded: RecordedCluster) -> None:
    cluster = recorded.cluster
    # The pause keeps the scrubber from repairing the segment before the losses.
    for node in range(5):
        cluster.signal_node(node, signal.SIGSTOP)
    recorded.damage_segment(2, 1)
    for node in (0, 1):
        cluster.kill_node(node)
    for node in (2, 3, 4):
        cluster.signal_node(node, signal.SIGCONT)

    expected = f"has an intact copy of history segment 1 of LP {recorded.lp} ("
    (warning, *_) = wait_until(lambda: recorded.list_warnings(expected))
    assert "segment_count=1 " in warning
    for index in (0, 2, 3):
        assert recorded.get_digest(index) == recorded.digests[index]
    path = f"/v1/readings?from={recorded.times[0]}&to={recorded.times[1]}"
    response = cluster.send_request("GET", path, node=3)
    assert response.status == 503 and expected in response.json["error"]["message"]
    cluster.wait_for_commit(time.time_ns(), node=3)

    cluster.start_node(0)
    recorded.check_digests()
    wait_until(lambda: not recorded.list_warnings(expected))


def test_backup_succeeds_with_different_damage_on_all_three_replicas(
    recorded: RecordedCluster, tmp_path: Path
) -> None:
    cluster = recorded.cluster
    for node in (0, 1, 2):
        recorded.damage_segment(node, node)

    run_twinwarp("backup", "--url", cluster.url, "--output", tmp_path / "backup")

    recorded.check_digests()
    for node in (0, 1, 2):
        wait_until(lambda: recorded.get_metric(node, "damaged_segments_total") == 1)
        assert recorded.get_metric(node, "storage_failures_total") == 0
    recorded.wait_for_redundancy()


def test_three_running_nodes_survive_a_damaged_log_each(
    recorded: RecordedCluster,
) -> None:
    cluster = recorded.cluster
    for node in (0, 1, 2):
        log = recorded.get_database_directory(node) / "log/1.log"
        flip_bit(log, log.stat().st_size * (node + 1) // 4)

    for node in (0, 1, 2):
        wait_until(lambda: "salvaging" in cluster.read_node_log(node))

    recorded.wait_for_redundancy()
    recorded.check_digests()
    run_twinwarp("verify", "--url", cluster.url)


def test_node_keeps_its_history_whichever_file_is_damaged(
    recorded: RecordedCluster,
) -> None:
    cluster = recorded.cluster
    generator = random.Random(1)
    # The damage would destroy every copy of a segment that only node 0 has sealed.
    recorded.stop_between_sealings()
    patterns = [
        ("log/manifest", "log/*.log", "mirror"),
        ("genesis", "log/values/*", "log/*.log"),
    ]
    for node, node_patterns in zip((1, 2), patterns):
        for pattern in node_patterns:
            for path in recorded.get_database_directory(node).glob(pattern):
                size = len(path.read_bytes().rstrip(b"\0"))
                if size > 0:
                    flip_bit(path, generator.randrange(size))
    # The third copy of these segments is gone, so no peer can conceal a loss.
    (recorded.get_database_directory(0) / f"segments/{recorded.lp}/0").unlink()
    cluster.start()

    recorded.check_digests()
    recorded.wait_for_redundancy()
    for node in (1, 2):
        assert recorded.get_metric(node, "storage_failures_total") >= 1
    run_twinwarp("verify", "--url", cluster.url)


def test_first_backup_goes_around_a_lost_segment(
    recorded: RecordedCluster,
    start_cluster: Callable[..., LocalCluster],
    tmp_path: Path,
) -> None:
    cluster = recorded.cluster
    cluster.stop()
    for node in range(3):
        recorded.damage_segment(node, 0)
    cluster.start()

    run_twinwarp("backup", "--url", cluster.url, "--output", tmp_path, "--timeout=2s")

    cluster.stop()
    recorded.cluster = start_cluster(backup=tmp_path)
    assert recorded.get_digest(3) == recorded.digests[3]
