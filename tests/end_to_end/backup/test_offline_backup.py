"""`backup --data-dir` saves what the disks of stopped nodes prove."""

import json
import random
import shutil
import subprocess

import pytest

from end_to_end.backup.test_backup import SECOND, create_backup, read_history
from end_to_end.storage.test_stored_cluster import ARCHIVES, restore_nodes
from harness.disk import damage_blocks
from local_cluster import BINARY, parse_time, run_twinwarp, run_twinwarp_json
from support.stored_cluster import open_cluster, read_answer, start_nodes

NODE_COUNT = 7


def run_offline_backup(directories, output, check=True):
    return run_twinwarp(
        *("backup", "--data-dir", *directories, "--output", output, "--json"),
        check=check,
    )


def list_intervals(result):
    return [
        (parse_time(interval["first_time"]), parse_time(interval["last_time"]))
        for interval in [*result["earlier_intervals"], result]
    ]


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


class KilledCluster:
    """The disks of a cluster that was killed under load, and its history."""

    def __init__(self, cluster, root):
        self.cluster = cluster
        self.root = root
        command = [BINARY, "feed", "--url", cluster.url, "--rate", "1000"]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as feed:
            try:
                self._run_cluster()
            finally:
                feed.kill()
        shutil.copytree(cluster.directory / "data", root / "data")
        cluster.start()

    def _run_cluster(self):
        cluster = self.cluster
        cluster.wait_for_commit(cluster.get_commit_point() + SECOND)
        self.backup_interval = create_backup(cluster, self.root / "backup")
        cluster.kill_node(6)
        shutil.copytree(cluster.nodes[6]["data_dir"], self.root / "old-disk")
        cluster.start_node(6)
        sensor = cluster.get_json("/v1/plant")["sensors"][0]["name"]
        late = {"sensor": sensor, "time": self.backup_interval[1] - 7, "value": 1}
        cluster.send_until_decided("POST", "/v1/readings", {"readings": [late]})
        self.late_path = "/v1/late-readings?from={}&to={}".format(*self.backup_interval)
        self.late_readings = cluster.send_until_decided("GET", self.late_path).body
        run_twinwarp("cluster", "wait", "--url", cluster.url)
        cluster.wait_for_commit(self.backup_interval[1] + 4 * SECOND)
        self.commit_point = cluster.get_commit_point()
        # The members of a log learn a commit point from the next one's records.
        cluster.wait_for_commit(self.commit_point + 1)
        for index in range(NODE_COUNT):
            cluster.kill_node(index)

    def copy_disks(self, target, nodes=range(NODE_COUNT)):
        return [
            shutil.copytree(self.root / f"data/node-{node}", target / f"node-{node}")
            for node in nodes
        ]

    def check_restored_history(self, start_cluster, backup, interval):
        restored = start_cluster(backup=backup, node_count=1)
        expected = read_history(self.cluster, *interval)
        assert read_history(restored, *interval) == expected
        return restored


@pytest.fixture(scope="module")
def killed(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster("--segment-duration=1s", node_count=NODE_COUNT)
    return KilledCluster(cluster, tmp_path_factory.mktemp("killed"))


def test_all_disks_have_every_committed_time(killed, start_cluster, tmp_path):
    files = read_files(killed.root / "data")
    result = run_twinwarp_json(
        "backup", "--data-dir", killed.root, "--output", tmp_path
    )
    assert read_files(killed.root / "data") == files
    assert result["absent_nodes"] == result["missing_history"] == []
    (interval,) = list_intervals(result)
    assert interval[0] == killed.backup_interval[0]
    assert interval[1] == parse_time(result["commit_point"]) >= killed.commit_point
    restored = killed.check_restored_history(start_cluster, tmp_path, interval)
    late_readings = restored.send_until_decided("GET", killed.late_path).body
    assert late_readings == killed.late_readings != b""


def test_three_voters_are_destroyed(killed, start_cluster, tmp_path):
    disks = killed.copy_disks(tmp_path, [1, 3, 5, 6])
    backup = shutil.copytree(killed.root / "backup", tmp_path / "backup")
    process = run_offline_backup([killed.root / "old-disk", *disks], backup)
    assert "3 of them are voters" in process.stderr
    result = json.loads(process.stdout)
    assert result["absent_nodes"] == [0, 2, 4]
    (interval,) = list_intervals(result)
    assert interval[1] > killed.commit_point - SECOND
    killed.check_restored_history(start_cluster, backup, interval)


def test_lost_files_of_an_extended_backup_are_copied_again(
    killed, start_cluster, tmp_path
):
    backup = tmp_path / "backup"
    run_offline_backup([killed.root], backup)
    shutil.rmtree(backup / "segments")
    result = json.loads(run_offline_backup([killed.root], backup).stdout)
    (interval,) = list_intervals(result)
    killed.check_restored_history(start_cluster, backup, interval)


@pytest.mark.parametrize("names", [["manifest.json"], ["manifest.json", "genesis"]])
def test_run_that_has_written_no_manifest_is_continued(
    killed, start_cluster, tmp_path, names
):
    backup = tmp_path / "backup"
    expected = json.loads(run_offline_backup([killed.root], backup).stdout)
    for name in names:
        (backup / name).unlink()
    result = json.loads(run_offline_backup([killed.root], backup).stdout)
    assert result == expected
    killed.check_restored_history(start_cluster, backup, *list_intervals(result))


def test_damaged_genesis_and_claims_are_written_again(killed, start_cluster, tmp_path):
    backup = tmp_path / "backup"
    expected = json.loads(run_offline_backup([killed.root], backup).stdout)
    for name in ("genesis", "series-claims"):
        (backup / name).write_bytes(b"damaged")
    result = json.loads(run_offline_backup([killed.root], backup).stdout)
    assert result == expected
    killed.check_restored_history(start_cluster, backup, *list_intervals(result))


def test_lost_segments_are_named(killed, start_cluster, tmp_path):
    disks = killed.copy_disks(tmp_path)
    for directory in tmp_path.glob("node-*/database/segments/3"):
        shutil.rmtree(directory)
    process = run_offline_backup(disks, tmp_path / "backup")
    assert "no disk has LP 3 from" in process.stderr
    result = json.loads(process.stdout)
    (missing,) = result["missing_history"]
    (interval,) = list_intervals(result)
    assert missing["lp"] == 3
    assert parse_time(missing["first_time"]) == killed.backup_interval[0]
    assert parse_time(missing["last_time"]) + 1 == interval[0] < interval[1]
    # The cluster commits further while its nodes are being killed.
    assert interval[1] >= killed.commit_point
    killed.check_restored_history(start_cluster, tmp_path / "backup", interval)

    extended = shutil.copytree(killed.root / "backup", tmp_path / "extended")
    result = json.loads(run_offline_backup(disks, extended).stdout)
    assert list_intervals(result) == [killed.backup_interval, interval]
    killed.check_restored_history(start_cluster, extended, interval)


@pytest.mark.parametrize("seed", range(3))
def test_damaged_disks_give_no_wrong_history(killed, start_cluster, tmp_path, seed):
    disks = killed.copy_disks(tmp_path)
    generator = random.Random(seed)
    # Each LP keeps one intact member.
    for disk in generator.sample(disks, 4):
        damage_blocks(disk, generator)
    result = json.loads(run_offline_backup(disks, tmp_path / "backup").stdout)
    interval = list_intervals(result)[-1]
    assert interval[1] > killed.commit_point - SECOND
    killed.check_restored_history(start_cluster, tmp_path / "backup", interval)


def test_unusable_disks_are_refused(killed, start_cluster, tmp_path):
    other = start_cluster(node_count=1)
    old_disk = killed.root / "old-disk"

    def get_error(*directories):
        process = run_offline_backup(directories, tmp_path, check=False)
        assert process.returncode == 1
        assert not any(tmp_path.iterdir())
        return process.stderr

    assert "stop it first" in get_error(other.directory)
    other.stop()
    assert "belongs to cluster" in get_error(old_disk, other.directory)
    assert "no disk has LP" in get_error(old_disk)
    assert "has no database" in get_error(tmp_path / "absent")


@pytest.mark.parametrize("version", ARCHIVES)
def test_disks_of_an_earlier_release(version, tmp_path):
    with open_cluster(ARCHIVES[version], tmp_path) as (cluster, record):
        disks = [cluster.directory / f"data/node-{node}" for node in (1, 3, 4)]
        result = json.loads(run_offline_backup(disks, tmp_path / "saved").stdout)
        assert result["missing_history"] == []
        assert list_intervals(result) == [
            (record["start_time"], record["commit_point"])
        ]
        restore_nodes(cluster, tmp_path / "saved")
        start_nodes(cluster)
        for path, expected in record["answers"].items():
            if not path.startswith("/v1/scenarios"):
                assert read_answer(cluster, path) == expected, path
