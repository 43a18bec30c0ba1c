"""The catch-up after a long downtime, and the history that it leaves."""

import random

import pytest
from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until

SECOND = 10**9
# One slow LP keeps the catch-up going for long enough to interrupt it.
SLOW_OPTIONS = ("--slow-event-time=200us", "--segment-duration=5s")


def wait_until_current(cluster):
    wait_until(lambda: cluster.get_json("/v1/status")["healthy"], 300)


def draw_times(cluster, count):
    status = cluster.get_json("/v1/status")
    gap = range(parse_time(status["start_time"]), parse_time(status["commit_point"]))
    return sorted(random.Random(1).sample(gap, count))


def verify_from_start(cluster, time_ns):
    """`verify` fails unless the state equals that of the sequential replay."""
    report = run_twinwarp_json("verify", "--url", cluster.url, "--at", time_ns)
    assert report["cluster_digest"] == report["replay_digest"]


def read_answers(cluster, times):
    name = cluster.get_json("/v1/sensors")["sensors"][3]["object"]
    answers = [
        cluster.get_json(path)
        for at in times
        for path in (
            f"/v1/summary?at={at}",
            f"/v1/objects/{name}/history?from={at}&to={at + 70 * SECOND}",
        )
    ]
    return [{**answer, "commit_point": None} for answer in answers]


@pytest.fixture(scope="module")
def recovered_cluster(start_module_cluster):
    cluster = start_module_cluster("--initial-downtime=20m")
    wait_until_current(cluster)
    return cluster


def test_every_instant_of_the_downtime_equals_the_replay(recovered_cluster):
    for time_ns in draw_times(recovered_cluster, 6):
        verify_from_start(recovered_cluster, time_ns)

    assert recovered_cluster.get_json("/readyz") == {"ready": True}
    wait_until(lambda: recovered_cluster.get_json("/v1/status")["catch_up"] is None)


def test_backup_keeps_the_answers_of_the_downtime(
    recovered_cluster, start_cluster, tmp_path
):
    times = draw_times(recovered_cluster, 12)[:6]
    backup = tmp_path / "backup"
    run_twinwarp("backup", "--url", recovered_cluster.url, "--output", backup)

    restored = start_cluster(backup=backup, node_count=1)

    assert read_answers(restored, times) == read_answers(recovered_cluster, times)


def test_twin_that_is_behind_is_ready_only_for_ingest(start_cluster):
    cluster = start_cluster("--initial-downtime=7000h", *SLOW_OPTIONS)

    def read_estimate():
        catch_up = cluster.get_json("/v1/status")["catch_up"]
        return catch_up if catch_up and catch_up["remaining_seconds"] else None

    catch_up = wait_until(read_estimate)

    assert 0 < catch_up["progress"] < 0.1 and catch_up["speed"] > 1
    assert "catching up: 0% done" in run_twinwarp("status", "--url", cluster.url).stdout
    assert cluster.get_json("/readyz/ingest") == {"ready": True}
    assert cluster.send_request("GET", "/readyz").status == 503
    wait_until(lambda: b"commit point" in cluster.send_request("GET", "/readyz").body)


def test_faults_during_the_catch_up_lose_nothing(start_cluster):
    cluster = start_cluster("--initial-downtime=30m", *SLOW_OPTIONS)
    start_time = parse_time(cluster.get_json("/v1/status")["start_time"])
    sensor = cluster.get_json("/v1/sensors")["sensors"][0]["name"]
    backlog = {
        "readings": [
            {"sensor": sensor, "time": start_time + second * SECOND, "value": second}
            for second in range(1500, 1800)
        ]
    }
    assert cluster.send_until_decided("POST", "/v1/readings", backlog).status == 200

    cluster.wait_for_commit(start_time + 200 * SECOND)
    for node in range(5):
        cluster.kill_node(node)
    cluster.start()
    cluster.wait_for_commit(start_time + 600 * SECOND)
    for node in (1, 2):
        cluster.kill_node(node)
        cluster.erase_node_disk(node)
    for node in (1, 2):
        cluster.start_node(node)
    wait_until_current(cluster)

    report = run_twinwarp_json("verify", "--url", cluster.url)
    assert report["reading_count"] == 300
    repeated = cluster.send_until_decided("POST", "/v1/readings", backlog)
    assert repeated.json["duplicates"] == 300
    for time_ns in draw_times(cluster, 4):
        verify_from_start(cluster, time_ns)
