"""Committed and speculative reads, on a line whose behavior is known exactly."""

import ctypes
import time

import pytest

from local_cluster import parse_time, wait_until
from support.api_contract import (
    LINE_PLANT,
    MILLISECOND,
    SECOND,
    check_error,
    create_reading,
)

pytestmark = pytest.mark.quick


@pytest.fixture(scope="module")
def fault_time(line_api):
    """`weld` is down for 1 s from this time, after at least 3.6 s without input."""
    start_time = parse_time(line_api.get_json("/v1/status")["start_time"])
    result = max(time.time_ns() + 2 * SECOND, start_time + 4 * SECOND)
    readings = [
        create_reading("weld.fault", result, 1),
        create_reading("weld.fault", result + SECOND, 0),
    ]
    assert line_api.post_readings(readings).status == 200
    line_api.cluster.wait_for_commit(result + SECOND)
    return result


def test_reading_changes_the_state_at_exactly_its_time(line_api, fault_time):
    before = line_api.get_json("/v1/objects/weld", at=fault_time - 1)
    assert before["state"]["status"] != "down"
    assert before["state"]["sensors"] == {}

    answers = [
        line_api.get_json("/v1/objects/weld", at=fault_time, node=node)
        for node in range(5)
    ]
    assert answers == answers[:1] * 5
    assert answers[0]["consistency"] == "committed"
    assert parse_time(answers[0]["time"]) == fault_time
    assert answers[0]["state"]["status"] == "down"
    assert answers[0]["state"]["sensors"] == {
        "weld.fault": {"time": answers[0]["time"], "value": 1}
    }
    assert line_api.get_json("/v1/objects/weld", at=answers[0]["time"]) == answers[0]


@pytest.mark.parametrize("path", ["/v1/objects/seal", "/v1/summary", "/v1/map"])
def test_read_defaults_to_the_commit_point_and_refuses_other_times(line_api, path):
    before = parse_time(line_api.get_json("/v1/commit", node=1)["commit_point"])
    answer = line_api.get_json(path, node=2)
    assert before <= parse_time(answer["time"]) <= line_api.cluster.get_commit_point(3)

    future = line_api.send_request("GET", path, at=before + 3600 * SECOND)
    check_error(future, 409, "not_committed", "commit_point=")
    check_error(line_api.send_request("GET", path, at=0), 410, "expired", "start_time")


def test_speculative_reads_are_labeled(line_api, fault_time):
    estimate = line_api.get_json("/v1/objects/seal", consistency="speculative")
    assert estimate["consistency"] == "speculative"
    assert estimate["time"] > estimate["commit_point"]

    def read_forecast_without_the_fault():
        query = {"consistency": "speculative", "at": time.time_ns() + 600 * SECOND}
        summary = line_api.get_json("/v1/summary", **query)
        # A forecast that starts while `weld` is down includes its repair.
        is_down = 0 <= parse_time(summary["commit_point"]) - fault_time < SECOND
        return None if is_down else summary

    forecast = wait_until(read_forecast_without_the_fault, timeout=120)
    assert forecast["consistency"] == "speculative"
    assert parse_time(forecast["commit_point"]) < time.time_ns()
    assert forecast["parts"]["shipped"] >= 1990


def test_summary_conserves_parts_and_is_equal_on_all_nodes(line_api, fault_time):
    start_time = line_api.get_json("/v1/status")["start_time"]
    for at in (start_time, fault_time - 1):
        summaries = [line_api.get_json("/v1/summary", at=at, node=i) for i in range(5)]
        assert summaries == summaries[:1] * 5
        parts = summaries[0]["parts"]
        assert parts["entered"] == parts["present"] + parts["shipped"]
    assert parts["present"] == 3 and parts["shipped"] > 10


def test_kpis_equal_the_closed_form(line_api, fault_time):
    interval = {"from_": fault_time - 3 * SECOND - 1, "to": fault_time - 1}
    report = line_api.get_json("/v1/kpis", step="1500ms", **interval)
    assert report["plant"]["job_count"] == 10
    assert report["plant"]["jobs_per_hour"] == pytest.approx(12_000)
    assert report["plant"]["work_in_progress"] == pytest.approx(3, rel=0.01)
    assert report["plant"]["lead_time_seconds"] == pytest.approx(0.9, rel=0.01)
    assert report["plant"]["bottleneck_candidates"][0] == "seal"
    assert [step["plant"]["job_count"] for step in report["steps"]] == [5, 5]

    weld = line_api.get_json("/v1/kpis", object="weld", **interval)["object"]
    assert weld["blocked_share"] == pytest.approx(2 / 3, rel=0.01)
    fault = {"from_": fault_time, "to": fault_time + SECOND}
    assert line_api.get_json("/v1/kpis", object="weld", **fault)["object"][
        "down_share"
    ] == pytest.approx(1)


def test_history_pages_agree_with_reads_of_each_instant(line_api, fault_time):
    path = "/v1/objects/weld/history"
    interval = {"from_": fault_time - SECOND, "to": fault_time + SECOND}
    states = line_api.get_json(path, **interval)["states"]
    down = next(entry for entry in states if entry["state"]["status"] == "down")
    assert parse_time(down["time"]) == fault_time
    for entry in states:
        expected = line_api.get_json("/v1/objects/weld", at=entry["time"])["state"]
        assert entry["state"] | {"sensors": expected["sensors"]} == expected

    first = line_api.get_json(path, limit=2, **interval)
    rest = line_api.get_json(path, **interval | {"from_": first["to"]})
    assert first["truncated"] and not rest["truncated"]
    assert first["states"] + rest["states"][1:] == states


def test_history_can_list_only_the_status(line_api, fault_time):
    interval = {"from_": fault_time - 1, "to": fault_time}
    history = line_api.get_json("/v1/objects/weld/history", detail="status", **interval)
    initial, change = history["states"]
    assert initial["time"] == history["from"]
    assert change["state"] == {"status": "down"}


def test_alarms_name_the_sensor_while_its_fault_lasts(line_api, fault_time):
    assert line_api.get_json("/v1/alarms", at=fault_time - 1)["alarms"] == []
    answer = line_api.get_json("/v1/alarms", at=fault_time)
    assert answer["alarms"] == [
        {"object": "weld", "sensor": "weld.fault", "since": answer["time"]}
    ]


def test_object_lists_its_own_sensors(line_api):
    sensors = line_api.get_json("/v1/sensors")["sensors"]
    assert line_api.get_json("/v1/objects/weld/sensors")["sensors"] == sensors[:2]
    assert line_api.get_json("/v1/objects/out/sensors")["sensors"] == []


def test_body_is_traced_while_present_and_after_it_has_left(line_api, fault_time):
    at = fault_time - SECOND
    [body] = line_api.get_json("/v1/objects/seal", at=at)["state"]["parts"]
    trace = line_api.get_json(f"/v1/parts/{body['id']}", at=at)
    assert trace["present"] and not trace["truncated"]
    objects = [location["object"] for location in trace["locations"]]
    assert objects == ["seal", "queue", "weld"]
    arrivals = [parse_time(entry["arrival_time"]) for entry in trace["locations"]]
    assert arrivals[0] - arrivals[2] == 600 * MILLISECOND

    later = line_api.get_json(f"/v1/parts/{body['id']}")
    assert not later["present"]
    assert later["locations"] == trace["locations"]
    departure = arrivals[0] + 300 * MILLISECOND
    assert departure - MILLISECOND <= parse_time(later["last_seen"]) < departure


def test_departed_body_is_followed_through_many_lps(start_cluster):
    names = ["in", *(f"station-{index}" for index in range(20)), "out"]
    objects = [{"name": "in", "type": "source", "next": [names[1]], "lp": 0}]
    objects += [
        {"name": name, "type": "station", "next": [names[lp + 1]], "lp": lp}
        | {"cycle_time": f"{5 + 7 * (lp % 9)}s"}
        for lp, name in enumerate(names[1:-1], 1)
    ]
    objects += [{"name": "out", "type": "sink", "lp": 0}]
    cluster = start_cluster(
        *("--initial-downtime=1h", "--forecast-horizon=0s"),
        plant={"format": 1, "objects": objects},
        node_count=1,
    )
    start_time = parse_time(cluster.get_json("/v1/status")["start_time"])
    cluster.wait_for_commit(start_time + 3600 * SECOND)

    for serial_number in (0, 3, 20):
        path = f"/v1/parts/P0-{serial_number}"
        trace = cluster.get_json(path)
        assert not trace["present"]
        assert [x["object"] for x in trace["locations"]][:20] == names[-2:0:-1]
        last_time = parse_time(trace["last_seen"])
        assert cluster.get_json(f"{path}?at={last_time}")["present"]
        assert not cluster.get_json(f"{path}?at={last_time + MILLISECOND}")["present"]


def test_catalogs_describe_the_plant(line_api, fault_time):
    sensors = line_api.get_json("/v1/sensors")["sensors"]
    assert sensors == [
        sensor | {"lp": lp, "index": index}
        for index, (sensor, lp) in enumerate(zip(LINE_PLANT["sensors"], (0, 0, 2)))
    ]
    assert line_api.get_json("/v1/plant")["sensors"] == LINE_PLANT["sensors"]
    objects = line_api.get_json("/v1/layout")["objects"]
    assert [entry["next"] for entry in objects] == [[1], [2], [3], [4], []]
    assert objects[1]["name"] == "weld"
    assert line_api.get_json("/v1/map", at=fault_time)["statuses"][1] == "d"
    assert line_api.get_json("/v1/diagnostics")["deadlocks"] == []


@pytest.mark.parametrize("name", ["plant", "sensors", "layout"])
def test_compressed_catalog_equals_the_plain_one(line_api, name):
    plain, compressed, cached = (
        line_api.cluster.send_request(
            "GET", f"/v1/{name}", headers={"Accept-Encoding": codings}
        )
        for codings in ("gzip, zstd;q=0", "gzip, zstd", "zstd")
    )
    assert "Content-Encoding" not in plain.headers
    assert compressed.headers["Content-Encoding"] == "zstd"
    assert cached.body == compressed.body
    output = ctypes.create_string_buffer(len(plain.body))
    size = ctypes.CDLL("libzstd.so.1").ZSTD_decompress(
        output, len(output), compressed.body, len(compressed.body)
    )
    assert (size, output.raw) == (len(plain.body), plain.body)


def test_status_and_routing_name_three_replicas_of_each_lp(line_api):
    def get_checked_status():
        status = line_api.get_json("/v1/status", node=4)
        return status["healthy"] and status

    status = wait_until(get_checked_status)
    assert [node["url"] for node in status["nodes"]] == line_api.cluster.urls
    assert [len(set(lp["replicas"])) for lp in status["lps"]] == [3] * 4
    assert status["tolerated_node_loss"] == 2
    routing = line_api.get_json("/v1/routing", node=4)
    if routing["epoch"] == status["epoch"]:
        assert routing["lp_primaries"] == [lp["replicas"][0] for lp in status["lps"]]
        assert routing["lp_standbys"] == [lp["replicas"][1] for lp in status["lps"]]


@pytest.mark.parametrize(
    "path, query, status, expected",
    [
        ("/v1/objects/wled", {}, 404, 'object="wled"'),
        ("/v1/objects/weld", {"at": "yesterday"}, 400, 'at: "yesterday"'),
        ("/v1/objects/weld", {"at": "2027-01-07T06:00:00"}, 400, "with an offset"),
        ("/v1/objects/weld", {"time": 1}, 400, 'query parameter "time"'),
        ("/v1/summary", {"consistency": "eventual"}, 400, 'consistency="eventual"'),
        ("/v1/objects/weld/history", {"limit": 0}, 400, 'limit="0"'),
        ("/v1/objects/weld/history", {"detail": "x"}, 400, 'detail="x"'),
        ("/v1/readings", {"from_": 2, "to": 1}, 400, "is after to="),
        ("/v1/readings", {"sensor": "x"}, 404, 'sensor="x"'),
        ("/v1/readings", {"to": 2**62}, 409, "commit_point="),
        ("/v1/kpis", {"step": "-1s"}, 400, 'step: duration "-1s"'),
        ("/v1/kpis", {"step": "0s"}, 400, "step=0"),
        ("/v1/parts/nobody", {}, 404, 'part="nobody"'),
        ("/v1/snapshot", {"lp": 4}, 400, 'lp="4"'),
        ("/v1/object", {}, 404, 'path="/v1/object"'),
        ("/v1/sources/a", {}, 405, "DELETE"),
    ],
)
def test_error_names_the_parameter_and_value(line_api, path, query, status, expected):
    codes = {
        400: "invalid",
        404: "not_found",
        405: "method_not_allowed",
        409: "not_committed",
    }
    response = line_api.send_request("GET", path, **query)
    check_error(response, status, codes[status], expected)
