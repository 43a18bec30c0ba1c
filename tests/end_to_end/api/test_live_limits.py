"""Settings that change on a running cluster, and the load that it refuses."""

import json
import time

import pytest

from ingest_support import INGEST_PLANT, SECOND
from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until
from support.api_contract import ApiClient, check_error


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(start_module_cluster("--segment-duration=1s"))


def set_settings(cluster, *options):
    return run_twinwarp_json("cluster", "set", "--url", cluster.url, *options)


def test_changed_settings_survive_a_restart(start_cluster):
    cluster = start_cluster(plant=INGEST_PLANT)
    set_settings(cluster, "--lateness=250ms", "--failure-timeout=2s")
    set_settings(cluster, "--max-hold=5m", "--source", "a/b", "c")
    result = set_settings(cluster, "--max-hold=default", "--source=c")
    cluster.stop()
    cluster.start()

    status = ApiClient(cluster).get_json("/v1/status")
    expected = {"lateness": "250ms", "failure_timeout": "2s", "max_hold": "10s"}
    assert status["settings"] == result["settings"] == result["settings"] | expected
    assert status["source_max_holds"] == result["source_max_holds"] == {"a/b": "5m"}


def test_backup_starts_where_an_earlier_retention_ended(api, start_cluster, tmp_path):
    cluster = api.cluster
    start_time = parse_time(api.get_json("/v1/status")["start_time"])
    set_settings(cluster, "--retention=1s")
    cluster.wait_for_commit(time.time_ns() + 4 * SECOND)
    assert api.send_request("PATCH", "/v1/settings", {"retention": "0s"}).status == 200
    kept_time = time.time_ns() + SECOND
    cluster.wait_for_commit(kept_time + 3 * SECOND)
    run_twinwarp("backup", "--url", cluster.url, "--output", tmp_path / "backup")
    restored = start_cluster(backup=tmp_path / "backup")

    path = f"/v1/summary?at={kept_time}"
    assert restored.get_json(path) == cluster.get_json(path)
    for client in (api, ApiClient(restored)):
        response = client.send_request("GET", f"/v1/summary?at={start_time}")
        check_error(response, 410, "expired")


@pytest.mark.parametrize(
    "body, text",
    [
        ({}, "changes no setting"),
        ({"segment_duration": "1s"}, "unknown field"),
        ({"failure_timeout": "1ms"}, "from 50ms"),
        ({"lateness": 1}, "lateness=1"),
        ({"source_max_holds": {"": "1s"}}, "source="),
        ({"source_max_holds": {"a": "soon"}}, "source_max_holds.a"),
    ],
)
def test_refuses_invalid_settings(api, body, text):
    check_error(api.send_request("PATCH", "/v1/settings", body), 400, "invalid", text)


@pytest.mark.parametrize(
    "source, oldest_time, status",
    [("a%20b", "1", 200), ("a", "2027-01-01T00:00:00Z", 200), ("%", "1", 400)]
    + [("a", "soon", 400)],
)
def test_validates_flow_headers(api, source, oldest_time, status):
    headers = {"Twinwarp-Source": source, "Twinwarp-Oldest-Time": oldest_time}
    response = api.cluster.send_until_decided(
        "POST", "/v1/readings", {"readings": []}, headers=headers
    )
    assert response.status == status


def test_refuses_changes_whose_event_rate_cannot_be_sustained(api):
    def change_mtbf(value, node):
        body = {"changes": [{"type": "station", "set": {"mtbf": value}}]}
        return api.send_request("POST", "/v1/changes", body, node=node)

    check_error(change_mtbf("1ms", 0), 400, "invalid", "2000 events/s")
    # Each step alone is sustainable, whether the first is committed or not.
    response = wait_until(lambda: (x := change_mtbf("1s", 0)).status == 200 and x)
    check_error(change_mtbf("*0.001", 0), 400, "invalid", "2000 events/s")
    api.cluster.wait_for_commit(parse_time(response.json["time"]))
    check_error(change_mtbf("*0.001", 1), 400, "invalid", "2000 events/s")


def test_refuses_a_plant_whose_event_rate_cannot_be_sustained(tmp_path):
    belt = {"name": "belt", "type": "conveyor", "capacity": 100, "travel_time": "1ms"}
    objects = [
        belt | {"next": ["out"]},
        {"name": "in", "type": "source", "next": ["belt"]},
        {"name": "out", "type": "sink"},
    ]
    plant_path = tmp_path / "plant.json"
    plant_path.write_text(json.dumps({"format": 1, "objects": objects}))
    arguments = ("--plant", plant_path, "--data-dir", tmp_path / "cluster")
    result = run_twinwarp("cluster", "up", *arguments, check=False)
    assert result.returncode != 0
    assert "250000 events/s" in result.stderr
