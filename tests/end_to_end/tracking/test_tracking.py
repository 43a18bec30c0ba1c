"""Gates on a cluster: body lookup, lost holds and reports of disagreement."""

import pytest

from harness.client import MILLISECOND, SECOND, get_time
from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until
from support.api_contract import ApiClient, check_error, create_reading

LINES = {"read": "100ms", "held": "100ms", "closed": "100ms", "stuck": "1h"}


def create_line(name, cycle_time):
    return [
        {"name": f"{name}-in", "type": "source", "next": [name]},
        {"name": name, "type": "station", "next": [f"{name}-end"]}
        | {"cycle_time": cycle_time},
        {"name": f"{name}-end", "type": "station", "next": [f"{name}-out"]}
        | {"cycle_time": "10ms"},
        {"name": f"{name}-out", "type": "sink"},
    ]


COUNTERS = ("held", "closed", "stuck", "stuck-end")
PLANT = {
    "format": 1,
    "lp_count": 4,
    "objects": [x for line in LINES.items() for x in create_line(*line)],
    "sensors": [{"name": "reader", "object": "read-in", "kind": "body_id"}]
    + [{"name": f"{x}.count", "object": x, "kind": "counter"} for x in COUNTERS],
}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(start_module_cluster("--max-hold=3s", plant=PLANT))


def write_readings(api, readings):
    """`readings` have delays for times. Returns once all are committed."""

    def attempt_write():
        start = get_time() + SECOND
        timed = [create_reading(x, start + at, value) for x, at, value in readings]
        return api.post_readings(timed).status == 200 and start

    start = wait_until(attempt_write)
    api.cluster.wait_for_commit(start + max(x[1] for x in readings) + SECOND)
    return start


def get_gate(api, name):
    return api.get_json(f"/v1/objects/{name}")["state"].get("gates", [{}])[0]


def test_shipped_body_is_found_however_briefly_it_was_present(api):
    start = write_readings(api, [("reader", 0, "VIN1")])
    trace = api.get_json("/v1/parts/VIN1")

    assert not trace["present"]
    assert parse_time(trace["departure"].pop("time")) == start + 110 * MILLISECOND
    assert trace["departure"] == {"object": "read-out", "fate": "shipped"}
    assert [x["object"] for x in trace["locations"]] == ["read-end", "read"]
    assert not api.get_json("/v1/parts/VIN1", consistency="speculative")["present"]
    check_error(api.send_request("GET", "/v1/parts/VIN2"), 404, "not_found", "VIN2")


def test_lost_hold_is_logged_as_bad_quality_and_so_is_a_closed_source(api):
    def start_source(name):
        now = get_time()
        reading = create_reading(f"{name}.count", now + 1, 7)
        return api.post_readings([reading], source=name, watermark=now).status == 200

    wait_until(lambda: start_source("closed"))
    assert api.send_request("DELETE", "/v1/sources/closed").status == 204
    wait_until(lambda: start_source("held"))
    wait_until(lambda: get_gate(api, "held").get("status") == "bad_quality")
    wait_until(lambda: get_gate(api, "held")["debt"] > 0)

    bad_readings = [x for x in api.export_readings() if x["value"] is None]
    assert "held.count" in {x["sensor"] for x in bad_readings}
    assert run_twinwarp_json("verify", "--url", api.cluster.url)["reading_count"] > 0
    assert get_gate(api, "closed")["status"] == "bad_quality"


def test_frozen_counter_is_named_until_it_increases(api):
    def list_objects():
        status = api.get_json("/v1/status", node=2)
        return [x["object"] for x in status["disagreements"]]

    def find_metric():
        texts = (api.send_request("GET", "/metrics", node=x).body for x in range(5))
        lines = b"".join(texts).decode().splitlines()
        return [x for x in lines if x.startswith("twinwarp_sensor_disagreement_")]

    increases = [("stuck-end.count", x * MILLISECOND, x) for x in range(1, 15)]
    write_readings(api, [("stuck.count", 0, 0), *increases])
    wait_until(lambda: list_objects() == ["stuck"])
    (line,) = wait_until(find_metric)
    assert 'object="stuck"' in line and 'kind="lasting_debt"' in line
    output = run_twinwarp("status", "--url", api.cluster.url, check=False).stdout
    assert 'object "stuck" has disagreed with its sensors' in output
    assert api.get_json("/v1/diagnostics")["disagreements"][0]["object"] == "stuck"

    write_readings(api, [("stuck.count", 0, 13)])
    wait_until(lambda: list_objects() == [])


@pytest.mark.parametrize("robot_lp", [0, 1])
def test_forecast_gives_a_robot_the_status_of_its_station(start_cluster, robot_lp):
    objects = [entry | {"lp": 0} for entry in create_line("weld", "10m")]
    objects[2].update(cycle_time="10h", lp=1)
    objects.append({"name": "arm", "type": "robot", "station": "weld", "lp": robot_lp})
    cluster = start_cluster(plant={"format": 1, "objects": objects})
    assert cluster.get_json("/v1/objects/arm")["state"]["status"] == "working"

    query = f"consistency=speculative&at={get_time() + 3600 * SECOND}"
    assert cluster.get_json(f"/v1/objects/arm?{query}")["state"]["status"] == "blocked"
