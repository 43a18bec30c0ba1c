"""Backup, restore and retention."""

import json
import shutil
import subprocess

import pytest

from harness.client import get_time
from local_cluster import (
    BINARY,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
    wait_until,
)

SECOND = 10**9


def create_backup(cluster, directory):
    result = run_twinwarp_json("backup", "--url", cluster.url, "--output", directory)
    return parse_time(result["first_time"]), parse_time(result["last_time"])


def read_history(cluster, first_time, last_time):
    times = range(last_time, first_time, -SECOND // 3)
    export = f"/v1/readings?from={first_time}&to={last_time}"
    return (
        [cluster.get_json(f"/v1/summary?at={time}") for time in times],
        cluster.send_until_decided("GET", export).body,
    )


def feed_readings(cluster):
    run_twinwarp("feed", "--url", cluster.url, "--rate", 1000, "--duration", "2s")
    cluster.wait_for_commit(get_time())


def get_restore_error(backup, directory, *options):
    command = ("cluster", "up", "--backup", backup, "--data-dir", directory)
    result = run_twinwarp(*command, *options, check=False)
    assert result.returncode == 1
    assert not any(directory.iterdir())
    return result.stderr


@pytest.fixture(scope="module")
def original(start_module_cluster, tmp_path_factory):
    """A backup made in two steps under load, its interval and its history."""
    directory = tmp_path_factory.mktemp("backup")
    plant = tmp_path_factory.mktemp("plant") / "plant.json"
    # More LPs than one backup file has.
    run_twinwarp("generate", "--objects", 3000, "--lps", 70, "--output", plant)
    cluster = start_module_cluster("--segment-duration", "1s", plant=plant)
    command = [BINARY, "feed", "--url", cluster.url, "--rate", "1000"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as feed:
        try:
            wait_until(lambda: cluster.send_until_decided("GET", "/v1/readings").body)
            _, first_end = create_backup(cluster, directory)
            cluster.kill_node(3)
            cluster.wait_for_commit(first_end + 2 * SECOND)
            interval = create_backup(cluster, directory)
        finally:
            feed.terminate()
    history = read_history(cluster, *interval)
    cluster.stop()
    return directory, interval, history


@pytest.mark.parametrize("node_count", [1, 6])
def test_restored_cluster_has_the_history(original, start_cluster, node_count):
    directory, interval, expected = original
    cluster = start_cluster(backup=directory, node_count=node_count)
    feed_readings(cluster)
    if node_count > 1:
        for index in (0, 1):
            cluster.kill_node(index)
            cluster.erase_node_disk(index)
        cluster.start()
    assert read_history(cluster, *interval) == expected
    result = run_twinwarp_json("verify", "--url", cluster.url)
    assert result["reading_count"] > len(expected[1].splitlines()) > 0

    command = ("backup", "--url", cluster.url, "--output", directory)
    assert "is a backup of cluster" in run_twinwarp(*command, check=False).stderr


def test_restore_to_an_earlier_time(original, start_cluster):
    directory, (first_time, last_time), (summaries, _) = original
    cluster = start_cluster(backup=directory, node_count=1)
    cluster.stop()
    time = parse_time(summaries[4]["time"])
    command = ("restore", "--config", cluster.directory / "node-config.json")
    command += ("--node", 0, "--backup", directory, "--label", "test", "--at")
    assert "has a database" in run_twinwarp(*command, time, check=False).stderr
    cluster.erase_node_disk(0)
    late = run_twinwarp(*command, last_time + 1, check=False)
    assert "outside the backup" in late.stderr

    run_twinwarp(*command, time)
    cluster.start()
    cluster.wait_for_commit(last_time)
    assert read_history(cluster, first_time, time)[0] == summaries[4:]
    assert read_history(cluster, time + 1, last_time)[1] == b""
    outages = map(json.loads, read_history(cluster, time, time + 1)[1].splitlines())
    assert {(x["value"], x["sequence"]) for x in outages} <= {(None, 2**32 - 1)}


def test_restore_keeps_the_settings_of_cluster_set(start_cluster, tmp_path):
    cluster = start_cluster("--max-hold", "7s")
    create_backup(cluster, tmp_path / "backup")
    max_holds = {f"gateway-{index}": "3s" for index in range(20)}
    change = {"max_hold": "9s", "retention": "1h", "source_max_holds": max_holds}
    assert cluster.send_until_decided("PATCH", "/v1/settings", change).status == 200
    cluster.wait_for_commit(parse_time(cluster.get_json("/v1/status")["now"]) + SECOND)
    expected = cluster.get_json("/v1/status")["settings"]
    create_backup(cluster, tmp_path / "backup")

    def restore_cluster(*options):
        cluster.stop()
        for node in range(5):
            cluster.erase_node_disk(node)
            run_twinwarp(
                *("restore", "--config", cluster.directory / "node-config.json"),
                *("--node", node, "--backup", tmp_path / "backup", *options),
            )
        cluster.start()
        status = cluster.get_json("/v1/status")
        assert status["source_max_holds"] == max_holds
        return status["settings"]

    assert restore_cluster("--label", "first") == expected
    assert restore_cluster("--label", "second", "--file-settings")["max_hold"] == "7s"


def flip_byte(path):
    contents = bytearray(path.read_bytes())
    contents[len(contents) // 2] ^= 1
    path.write_bytes(contents)


def damage_segment(directory, index):
    """Creates a damaged single file, which takes precedence over the pack."""
    (directory / "segments/0").mkdir(exist_ok=True)
    (directory / f"segments/0/{index}-0").write_bytes(b"damaged")


def edit_manifest(directory, **changes):
    """Writes the manifest as the formats 1 to 3 have it, without a checksum."""
    path = directory / "manifest.json"
    manifest = json.loads(path.read_text()) | changes
    fields = ("format_version", "lp_count", "first_time", "last_time")
    path.write_text(json.dumps({field: manifest[field] for field in fields}))


@pytest.mark.parametrize(
    "damage, expected",
    [
        (lambda root: flip_byte(root / "segments/packs/0-1"), '0-1" is damaged'),
        (lambda root: flip_byte(root / "genesis"), 'genesis" is damaged'),
        (lambda root: (root / "segments/packs/0-0").unlink(), "segment 0 of LP 0"),
        (lambda root: (root / "manifest.json").unlink(), "is not a backup"),
        (lambda root: edit_manifest(root, format_version=9), "format_version=9"),
        (lambda root: edit_manifest(root, lp_count=69), "lp_count=69"),
        (lambda root: edit_manifest(root, last_time=str(2**62)), "or outdated"),
    ],
)
def test_damaged_backup_is_refused(original, tmp_path, damage, expected):
    copy = shutil.copytree(original[0], tmp_path / "backup")
    damage(copy)
    assert expected in get_restore_error(copy, tmp_path / "cluster")


def test_retention_expires_history_that_a_backup_keeps(start_cluster, tmp_path):
    cluster = start_cluster("--segment-duration", "500ms", "--retention", "6s")
    start_time = parse_time(cluster.get_json("/v1/status")["start_time"])
    feed_readings(cluster)
    old = create_backup(cluster, tmp_path / "old")
    cluster.wait_for_commit(old[1] + 8 * SECOND)

    expired = cluster.send_until_decided("GET", f"/v1/summary?at={old[1]}")
    assert (expired.status, expired.json["error"]["code"]) == (410, "expired")
    sensor = cluster.get_json("/v1/sensors")["sensors"][0]["name"]
    batch = {"readings": [{"sensor": sensor, "time": old[1], "value": 0}]}
    response = cluster.send_until_decided("POST", "/v1/readings", batch)
    assert response.json["refused"][0]["code"] == "expired"
    command = ("backup", "--url", cluster.url, "--output", tmp_path / "old")
    assert "has expired" in run_twinwarp(*command, check=False).stderr

    interval = create_backup(cluster, tmp_path / "new")
    assert interval[0] > start_time
    path = f"/v1/summary?at={interval[1]}"
    expected = cluster.get_json(path)
    cluster.stop()
    for retention in ("0s", "720h"):
        restored = start_cluster(
            "--retention", retention, backup=tmp_path / "new", node_count=1
        )
        assert restored.get_json(path) == expected
        expired = restored.send_until_decided("GET", f"/v1/summary?at={start_time}")
        assert expired.status == 410
    restored = start_cluster(backup=tmp_path / "new")
    wait_until(lambda: restored.get_json("/v1/status")["healthy"])
