"""`twinwarp restate` gives the KPIs that timely readings would have given."""

import json
import time

import pytest

from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until
from support.api_contract import MILLISECOND, SECOND, ApiClient, create_reading

STEP = 100 * MILLISECOND
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "200ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [
        {"name": "weld.fault", "object": "weld", "kind": "fault"},
        {"name": "weld.counter", "object": "weld", "kind": "counter"},
        {"name": "weld.jam", "object": "weld", "kind": "fault"},
    ],
}


def create_samples(begin):
    """Returns 5 s of samples, in which the station is down from 1 s to 3.5 s."""
    readings, working_count = [], 0
    for index in range(50):
        has_fault = 10 <= index < 35
        working_count += not has_fault
        readings += [
            create_reading("weld.fault", begin + index * STEP, has_fault),
            create_reading("weld.counter", begin + index * STEP, working_count // 2),
        ]
    return readings


@pytest.fixture(scope="module")
def outage(start_module_cluster):
    """A gateway loses its hold after 0.5 s, and later forwards its buffer."""
    api = ApiClient(start_module_cluster("--max-hold=1s", plant=PLANT))

    def start_gateway():
        readings = create_samples(time.time_ns() + SECOND)
        watermark = readings[9]["time"]
        # This sensor reports only changes, so none of its readings is late.
        readings.insert(0, create_reading("weld.jam", readings[0]["time"], False))
        response = api.post_readings(readings[:11], source="plc", watermark=watermark)
        return response.status == 200 and readings

    readings = wait_until(start_gateway)
    # A resend follows the commit point, and must not fall into the samples' 5 s.
    api.cluster.wait_for_commit(readings[-1]["time"] + STEP)
    # The first part ends during the fault, which is then resent.
    for part in (readings[11:51], readings[51:]):
        fields = {"source": "plc", "resend_late": True}
        wait_until(
            lambda: all(
                refusal["archived"]
                for refusal in api.post_readings(part, **fields).json["refused"]
            )
        )
    end = time.time_ns()
    api.cluster.wait_for_commit(end)
    return api, readings, end


def restate_interval(api, begin, end, *options):
    return run_twinwarp_json(
        "restate", "--url", api.cluster.url, "--from", begin, "--to", end, *options
    )


def test_restated_state_equals_a_simulation_of_all_readings(outage, tmp_path):
    api, readings, end = outage
    path = tmp_path / "readings.jsonl"
    path.write_text("\n".join(map(json.dumps, readings)))
    status = api.get_json("/v1/status")
    start_time = parse_time(status["start_time"])
    simulated = run_twinwarp_json(
        *("simulate", api.cluster.plant, "--seed", status["seed"], "--readings", path),
        *("--start", start_time, "--duration", f"{end - start_time}ns"),
    )
    report = restate_interval(api, start_time, end)
    assert report["digest"] == simulated["digest"]
    assert report["plant"] == simulated["kpis"]["plant"]
    assert 0 < report["plant"]["observed_share"] < 1
    assert report["late_reading_count"] == 90


def test_restated_kpis_stand_beside_the_committed_ones(outage):
    api, readings, _ = outage
    begin = readings[0]["time"]
    end = begin + 5 * SECOND
    report = restate_interval(api, begin, end, "--object", "weld")
    assert report["consistency"] == "speculative"
    assert report["object"]["down_share"] == pytest.approx(0.5)
    committed = api.get_json("/v1/kpis", from_=begin, to=end, object="weld")
    assert report["committed"] == committed
    assert committed["object"]["down_share"] == 0
    assert committed["object"]["observed_share"] == pytest.approx(0.08, abs=0.001)
    assert report["object"]["observed_share"] == 1
    table = run_twinwarp("restate", "--url", api.cluster.url, "--object=weld").stdout
    assert "down_share" in table


def test_without_late_readings_it_equals_the_route_across_an_edit(start_cluster):
    api = ApiClient(start_cluster(plant=PLANT, node_count=1))
    begin = api.cluster.get_commit_point()
    plant = api.get_json("/v1/plant")
    plant["objects"][1]["cycle_time"] = "100ms"
    edit = api.send_request("POST", "/v1/plant", plant).json
    end = parse_time(edit["after"]) + SECOND
    api.cluster.wait_for_commit(end)
    for scope, options in [("plant", ()), ("object", ("--object", "weld"))]:
        report = restate_interval(api, begin, end, *options)
        assert report[scope] == report["committed"][scope]
        assert report[scope]["job_count"] > 0


def test_late_lines_of_one_timestamp_keep_their_order(start_cluster):
    api = ApiClient(start_cluster(plant=PLANT, node_count=1))
    begin = time.time_ns()
    api.cluster.wait_for_commit(begin + 3 * STEP)
    # The values of the jam arrive in two requests.
    for fields in (["fault=1", "fault=0", "jam=1"], ["jam=0"]):
        body = "\n".join(f"weld {field} {begin + STEP}" for field in fields).encode()
        response = api.cluster.send_until_decided("POST", "/api/v2/write", body)
        assert response.status == 422
    report = restate_interval(api, begin, begin + 3 * STEP, "--object", "weld")
    assert report["late_reading_count"] == 4
    assert report["object"]["down_share"] == 0
    assert report["warnings"] == []


def test_gate_without_a_reading_in_a_forwarded_outage_stays_closed(start_cluster):
    objects, sensors = [], []
    for name in ("running", "stopped"):
        objects += [
            {"name": f"{name}-in", "type": "source", "next": [name]},
            {"name": name, "type": "station", "cycle_time": "200ms", "next": ["out"]},
        ]
        sensors.append({"name": name, "object": name, "kind": "cycle_complete"})
    objects = [x | {"lp": 0} for x in (*objects, {"name": "out", "type": "sink"})]
    plant = {"format": 1, "objects": objects, "sensors": sensors}
    api = ApiClient(start_cluster("--max-hold=1s", plant=plant, node_count=1))
    begin = time.time_ns() + 2 * SECOND
    end = begin + 3 * SECOND
    first = [create_reading(sensor["name"], begin, 1) for sensor in sensors]
    body = {"source": "plc", "watermark": begin, "readings": first}
    assert api.cluster.send_until_decided("POST", "/v1/readings", body).status == 200
    api.cluster.wait_for_commit(end)
    late = [create_reading("running", x, 1) for x in range(end, begin, -2 * STEP)]
    wait_until(
        lambda: all(x["archived"] for x in api.post_readings(late).json["refused"])
    )

    report = restate_interval(api, begin, end, "--object", "stopped")
    assert report["committed"]["object"]["job_count"] > 10
    assert report["object"]["job_count"] <= 1
