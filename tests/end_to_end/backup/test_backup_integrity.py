"""A backup that reports success restores all the history that it names."""

import json
import shutil
import time

import pytest

from end_to_end.backup.test_backup import (
    SECOND,
    create_backup,
    damage_segment,
    edit_manifest,
    flip_byte,
    get_restore_error,
    read_history,
)
from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until

OPTIONS = ("--segment-duration=500ms", "--lateness=100ms", "--forecast-horizon=0s")
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["gun"], "lp": 0},
        {"name": "gun", "type": "station", "next": ["out"], "lp": 1}
        | {"cycle_time": "1s"},
        {"name": "out", "type": "sink", "lp": 2},
    ],
    "sensors": [{"name": "gun.count", "object": "gun", "kind": "counter"}],
}


@pytest.fixture
def one_node(start_cluster):
    return start_cluster(*OPTIONS, plant=PLANT, node_count=1)


def commit_counter_readings(cluster):
    def send_readings():
        times = [time.time_ns() + count * SECOND for count in (1, 2)]
        readings = [
            {"sensor": "gun.count", "time": instant, "value": instant // SECOND}
            for instant in times
        ]
        body = {"readings": readings}
        response = cluster.send_until_decided("POST", "/v1/readings", body)
        return not response.json["refused"] and times[-1]

    cluster.wait_for_commit(wait_until(send_readings))


def attempt_backup(cluster, directory):
    return run_twinwarp(
        "backup", "--url", cluster.url, "--output", directory, "--json", check=False
    )


def restore_node(cluster, node, backup, *options):
    cluster.erase_node_disk(node)
    result = run_twinwarp(
        *("restore", "--config", cluster.directory / "node-config.json"),
        *("--node", node, "--backup", backup, "--label", "test", *options),
    )
    cluster.start_node(node)
    return result


def expire_history(cluster, last_time):
    run_twinwarp("cluster", "set", "--url", cluster.url, "--retention=1s")
    cluster.wait_for_commit(max(time.time_ns(), last_time + 2 * SECOND))
    run_twinwarp("cluster", "set", "--url", cluster.url, "--retention=1h")


def test_damaged_manifest_does_not_shorten_a_restore(one_node, start_cluster, tmp_path):
    commit_counter_readings(one_node)
    backup = tmp_path / "backup"
    first_time, last_time = interval = create_backup(one_node, backup)
    changes = {
        "first_time": str(first_time + SECOND),
        "last_time": str(last_time - SECOND),
    }
    path = backup / "manifest.json"
    manifest = json.loads(path.read_text())
    for field, value in changes.items():
        path.write_text(json.dumps(manifest | {field: value}))
        assert 'json" is damaged' in get_restore_error(backup, tmp_path / "cluster")

    edit_manifest(backup, **changes)
    restored = start_cluster(backup=backup, node_count=1)
    assert read_history(restored, *interval) == read_history(one_node, *interval)


def test_manifest_without_checksum_may_begin_after_the_start(
    one_node, start_cluster, tmp_path
):
    expire_history(one_node, time.time_ns())
    interval = create_backup(one_node, tmp_path)
    edit_manifest(tmp_path)

    restored = start_cluster(backup=tmp_path, node_count=1)

    assert read_history(restored, *interval) == read_history(one_node, *interval)
    assert create_backup(one_node, tmp_path)[0] <= interval[0]


@pytest.mark.parametrize("name", ["manifest.json", "genesis"])
def test_backup_replaces_lost_metadata(start_cluster, tmp_path, name):
    options = ("--initial-downtime=20m", "--forecast-horizon=0s")
    cluster = start_cluster(*options, plant=PLANT, node_count=1)
    cluster.wait_for_commit(time.time_ns())
    interval = create_backup(cluster, tmp_path)
    expected = read_history(cluster, *interval)
    run_twinwarp("cluster", "set", "--url", cluster.url, "--retention=10m")
    cluster.wait_for_commit(time.time_ns())
    (tmp_path / name).unlink()

    result = attempt_backup(cluster, tmp_path)

    assert result.returncode == 0 and name in result.stderr
    restored = start_cluster("--retention=0s", backup=tmp_path, node_count=1)
    assert read_history(restored, *interval) == expected


def split_first_pack(cluster, directory):
    damage_segment(directory, 0)
    interval = create_backup(cluster, directory)
    assert not (directory / "segments/packs/0-0").exists()
    return interval


def test_backup_copies_a_lost_pack_again(one_node, start_cluster, tmp_path):
    commit_counter_readings(one_node)
    create_backup(one_node, tmp_path)
    path = tmp_path / "segments/packs/0-0"
    path.unlink()
    create_backup(one_node, tmp_path)
    flip_byte(path)
    interval = create_backup(one_node, tmp_path)
    restored = start_cluster(backup=tmp_path, node_count=1)
    assert read_history(restored, *interval) == read_history(one_node, *interval)

    expire_history(one_node, interval[1])
    path.unlink()
    result = attempt_backup(one_node, tmp_path)
    assert result.returncode == 1 and str(path) in result.stderr


def test_backup_copies_lost_files_again(one_node, start_cluster, tmp_path):
    commit_counter_readings(one_node)
    create_backup(one_node, tmp_path)
    split_first_pack(one_node, tmp_path)
    paths = sorted(tmp_path.glob("segments/0/*"), key=lambda path: int(path.name[:-2]))
    paths[1].unlink()
    flip_byte(paths[2])
    paths[-2].unlink()
    flip_byte(paths[-1])
    interval = create_backup(one_node, tmp_path)
    restored = start_cluster(backup=tmp_path, node_count=1)
    assert read_history(restored, *interval) == read_history(one_node, *interval)

    expire_history(one_node, interval[1])
    paths[1].unlink()
    result = attempt_backup(one_node, tmp_path)
    assert result.returncode == 1 and str(paths[1]) in result.stderr


def test_backup_continues_after_a_lost_last_file_near_expiry(start_cluster, tmp_path):
    options = ("--segment-duration=10m", "--forecast-horizon=0s")
    cluster = start_cluster(
        *options, "--initial-downtime=30m", plant=PLANT, node_count=1
    )
    cluster.wait_for_commit(time.time_ns())
    create_backup(cluster, tmp_path)
    interval = split_first_pack(cluster, tmp_path)
    expected = read_history(cluster, *interval)
    max(tmp_path.glob("segments/0/*")).unlink()
    run_twinwarp("cluster", "set", "--url", cluster.url, "--retention=5m")
    cluster.wait_for_commit(time.time_ns())

    first_time, last_time = create_backup(cluster, tmp_path)

    assert first_time == interval[0] and last_time > interval[1]
    restored = start_cluster(*options, "--retention=0s", backup=tmp_path, node_count=1)
    assert read_history(restored, *interval) == expected


def test_backup_refuses_a_cluster_with_another_history(one_node, tmp_path):
    one_node.stop()
    data_directory = one_node.nodes[0]["data_dir"]
    shutil.copytree(data_directory, tmp_path / "disk")
    one_node.start()
    commit_counter_readings(one_node)
    backup = tmp_path / "backup"
    _, last_time = create_backup(one_node, backup)
    expected = {path: path.read_bytes() for path in backup.rglob("*") if path.is_file()}
    one_node.stop()
    one_node.erase_node_disk(0)
    shutil.move(tmp_path / "disk", data_directory)
    one_node.start()
    one_node.wait_for_commit(last_time)

    result = attempt_backup(one_node, backup)

    assert result.returncode == 1 and "digests differ" in result.stderr
    assert {path: path.read_bytes() for path in expected} == expected


def test_backup_and_verify_continue_after_expired_history(one_node, tmp_path):
    commit_counter_readings(one_node)
    earlier = create_backup(one_node, tmp_path)
    expected = {earlier: ("0", read_history(one_node, *earlier))}
    expire_history(one_node, earlier[1])

    result = attempt_backup(one_node, tmp_path)
    assert result.returncode == 0 and "lacks the history from" in result.stderr
    (reported,) = json.loads(result.stdout)["earlier_intervals"]
    assert parse_time(reported["last_time"]) == earlier[1]
    later = create_backup(one_node, tmp_path)
    expected[later] = ("1h", read_history(one_node, *later))
    verification = run_twinwarp_json("verify", "--url", one_node.url)
    assert parse_time(verification["from"]) == later[0] > earlier[1]

    for interval, (retention, history) in expected.items():
        one_node.stop()
        restore_node(one_node, 0, tmp_path, "--at", interval[1])
        assert read_history(one_node, *interval) == history
        assert one_node.get_json("/v1/status")["settings"]["retention"] == retention


def test_gap_after_a_restore_is_no_production_stop(one_node, start_cluster, tmp_path):
    commit_counter_readings(one_node)
    _, last_time = create_backup(one_node, tmp_path)
    restored = start_cluster(backup=tmp_path, node_count=1)
    restored.wait_for_commit(last_time + 3 * SECOND)

    before, after = (
        restored.get_json(f"/v1/objects/gun?at={last_time + offset}")["state"]
        for offset in (0, 3 * SECOND)
    )
    assert before["gates"][0]["status"] == "closed"
    assert after["departed_count"] >= before["departed_count"] + 2
    run_twinwarp("verify", "--url", restored.url)


@pytest.mark.parametrize("is_source_deleted", [False, True])
def test_gate_ends_no_other_outage_after_a_restore(
    start_cluster, tmp_path, is_source_deleted
):
    fault = {"name": "gun.fault", "object": "gun", "kind": "fault"}
    plant = PLANT | {"sensors": [*PLANT["sensors"], fault]}
    cluster = start_cluster(*OPTIONS, plant=plant, node_count=1)

    def send_fault_value():
        reading = {"sensor": "gun.fault", "time": time.time_ns() + SECOND, "value": 0}
        body = {"readings": [reading]}
        response = cluster.send_until_decided("POST", "/v1/readings", body)
        return not response.json["refused"] and reading["time"]

    def send_values_of_one_source():
        instant = time.time_ns() + SECOND
        values = {"gun.fault": 0, "gun.count": instant // SECOND}
        readings = [{"sensor": x, "time": instant, "value": values[x]} for x in values]
        body = {"source": "plc", "readings": readings}
        response = cluster.send_until_decided("POST", "/v1/readings", body)
        return not response.json["refused"] and instant

    def is_fault_sensor_marked():
        sensors = cluster.get_json("/v1/objects/gun")["state"]["sensors"]
        return "bad_quality_at" in sensors["gun.fault"]

    def measure_observed_share():
        commit_counter_readings(cluster)
        end_time = cluster.get_commit_point()
        path = f"/v1/kpis?from={end_time - SECOND // 2}&to={end_time}"
        return cluster.get_json(path)["plant"]["observed_share"]

    cluster.wait_for_commit(wait_until(send_fault_value))
    assert measure_observed_share() == 1
    if is_source_deleted:
        cluster.wait_for_commit(wait_until(send_values_of_one_source))
        assert cluster.send_until_decided("DELETE", "/v1/sources/plc").status == 204
        wait_until(is_fault_sensor_marked)
    create_backup(cluster, tmp_path)
    cluster = start_cluster(backup=tmp_path, node_count=1)

    assert measure_observed_share() == 0
    cluster.wait_for_commit(wait_until(send_fault_value))
    assert measure_observed_share() == 1


def test_restore_names_lost_series_claims(one_node, tmp_path):
    line = f"gun,device=a count=1i {time.time_ns() + 10 * SECOND}".encode()
    assert one_node.send_until_decided("POST", "/api/v2/write", line).status == 204
    create_backup(one_node, tmp_path)
    (tmp_path / "series-claims").unlink()
    one_node.stop()

    assert 'lost its file "series-claims"' in restore_node(one_node, 0, tmp_path).stderr


def test_restore_needs_no_removed_node(start_cluster, tmp_path):
    cluster = start_cluster(*OPTIONS, "--grace-period=1s", node_count=6)
    run_twinwarp("cluster", "drain", "--url", cluster.url, "--node", 5)
    cluster.kill_node(5)
    interval = create_backup(cluster, tmp_path)
    expected = read_history(cluster, *interval)
    cluster.stop()
    for node in range(5):
        restore_node(cluster, node, tmp_path)

    run_twinwarp("cluster", "wait", "--url", cluster.url, "--timeout=1m")
    assert read_history(cluster, *interval) == expected


def test_catch_up_history_keeps_its_size(start_cluster, tmp_path):
    def measure_bytes(directory):
        return sum(path.stat().st_size for path in directory.rglob("*"))

    options = ("--initial-downtime=2h", "--forecast-horizon=0s")
    cluster = start_cluster(*options, node_count=1)
    cluster.wait_for_commit(time.time_ns())
    first_time, last_time = create_backup(cluster, tmp_path)
    # Its repair must keep the entries of the following files valid.
    (tmp_path / "segments/packs/0-0").unlink()
    create_backup(cluster, tmp_path)
    damage_segment(tmp_path, 1)
    create_backup(cluster, tmp_path)
    restored_time = last_time - 1000 * SECOND
    times = range(restored_time, first_time, -97 * SECOND)
    paths = [f"/v1/summary?at={instant}" for instant in times]
    expected = list(map(cluster.get_json, paths))
    cluster.stop()
    max_bytes = 2 * measure_bytes(cluster.directory / "data")
    assert measure_bytes(tmp_path) < max_bytes

    restore_node(cluster, 0, tmp_path, "--at", restored_time)
    cluster.wait_for_commit(last_time)
    assert list(map(cluster.get_json, paths)) == expected
    run_twinwarp("verify", "--url", cluster.url, "--from", times[1])
    cluster.stop()
    assert measure_bytes(cluster.directory / "data") < max_bytes


def test_restore_reads_no_expired_history(start_cluster, tmp_path):
    options = ("--initial-downtime=10m", "--segment-duration=1s")
    cluster = start_cluster(*options, OPTIONS[-1], plant=PLANT, node_count=1)
    cluster.wait_for_commit(time.time_ns())
    create_backup(cluster, tmp_path)
    run_twinwarp("cluster", "set", "--url", cluster.url, "--retention=3m")
    cluster.wait_for_commit(time.time_ns())
    _, last_time = create_backup(cluster, tmp_path)
    interval = (last_time - 120 * SECOND, last_time)
    (tmp_path / "segments/packs/0-0").unlink()

    restored = start_cluster(backup=tmp_path, node_count=1)

    assert read_history(restored, *interval) == read_history(cluster, *interval)
