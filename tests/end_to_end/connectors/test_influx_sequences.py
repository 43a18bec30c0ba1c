"""Line protocol: the values of one sensor and timestamp, across requests."""

import json
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor

import pytest

from ingest_support import (
    INGEST_PLANT,
    SECOND,
    export_readings,
    get_future_time,
    omit_close_marks,
)
from local_cluster import parse_time, wait_until
from support.line_writer_model import FLUSH_COUNT, PROFILES, Writer, create_plant

ORDERED = "source=ordered&max_disorder=1s"
# The sensor's kind, the query, the requests, and the expected values, with resends in
# parentheses. In a request, a digit is a value, "-" is bad quality, "a" to "d" are
# ascending heartbeats, and "x" is a reading of another sensor and time. "+" is ten
# earlier readings of the same sensor.
CASES = {
    "returning_state": ("fault", "", ["01", "0", "0"], "01(0)"),
    "changing_state": ("fault", "", ["0", "1", "0", "1"], "01(0)(1)"),
    "longer_retry": ("fault", "", ["0", "1", "10", "10"], "01(0)"),
    "pulse_in_longer_retry": ("fault", ORDERED, ["01a", "0b", "0b10c"], "010(0)(0)"),
    "reordered_retry": ("fault", "", ["1x", "0", "1x"], "10(1)"),
    "retry_after_many_times": ("fault", "", ["x1a", "0+b", "x1a"], "10"),
    "interleaved_times": ("fault", "", ["0+1+0", "0+1+0"], "010"),
    "polled_value": ("cycle_complete", "", ["11", "111"], "1"),
    "reordered_quality": ("analog", ORDERED, ["-b", "5a", "5a"], "5-"),
    "reordered_values": ("analog", ORDERED, ["6b", "5a"], "65(6)"),
    "repeated_pulse": ("cycle_complete", ORDERED, ["01a", "01b", "01bc"], "01"),
    "other_first_line": ("cycle_complete", "", ["01", "x01", "x01"], "01"),
    "two_pulses": ("cycle_complete", "", ["01", "0101", "0101"], "0101"),
    "split_retry": ("cycle_complete", "", ["01", "0", "1"], "01(0)(1)"),
    "recovered_event": ("cycle_complete", "", ["1-1", "1-1"], "1-(1)"),
    "recovered_count": ("counter", "", ["5-5"], "5-(5)"),
    "recovered_body_id": ("body_id", "", ["9-99"], "9-(9)"),
    "retry_with_heartbeat": ("cycle_complete", ORDERED, ["01", "01a"], "01"),
    "delayed_copy": ("fault", ORDERED, ["1a0b", "1a"], "10"),
    "equal_heartbeat": ("fault", ORDERED, ["10a", "1a"], "10(1)"),
    "delayed_bad_quality": ("analog", ORDERED, ["5a", "-b", "5c", "-b"], "5-(5)"),
    "returning_bad_quality": ("counter", "", ["5", "-", "5", "-"], "5-(5)(-)"),
    "counter_retry": ("counter", "", ["5", "6", "5", "7"], "567"),
    "body_ids": ("body_id", "", ["7", "8", "7"], "78"),
}


def create_case_plant():
    """Returns a line with a station and a sensor for each case."""
    kinds = {name: case[0] for name, case in CASES.items()} | {"other": "analog"}
    names = [*kinds, "out"]
    stations = [
        {"name": name, "type": "station", "cycle_time": "1s", "next": [successor]}
        for name, successor in zip(names, names[1:])
    ]
    source = {"name": "in", "type": "source", "next": names[:1]}
    return {
        "format": 1,
        "objects": [source, *stations, {"name": "out", "type": "sink"}],
        "sensors": [{"name": x, "object": x, "kind": kinds[x]} for x in kinds],
    }


def write_request(cluster, sensor, query, symbols, value_time):
    def format_line(symbol):
        if symbol in "abcd":
            return f"twinwarp_heartbeat alive=1i {value_time + ord(symbol)}\n"
        if symbol == "x":
            return f"other value=1 {value_time - 1}\n"
        if symbol == "+":
            times = range(value_time - 10, value_time)
            return "".join(f"{sensor} value=0i {time_ns}\n" for time_ns in times)
        fields = 'value=0,Quality="Bad"' if symbol == "-" else f"value={symbol}i"
        return f"{sensor} {fields} {value_time}\n"

    body = "".join(map(format_line, symbols)).encode()
    return cluster.send_until_decided("POST", f"/api/v2/write?{query}", body).status


def export_entries(cluster, first_time, last_time):
    cluster.wait_for_commit(last_time)
    target = f"/v1/readings?from={first_time - 1}&to={last_time}"
    lines = cluster.send_until_decided("GET", target).body.splitlines()
    return list(map(json.loads, lines))


def export_symbols(cluster, value_time):
    symbols = dict.fromkeys(CASES, "")
    end_time = max(value_time, time.time_ns())
    for reading in omit_close_marks(export_entries(cluster, value_time, end_time)):
        symbol = "-" if reading["value"] is None else str(reading["value"])
        is_resend = "original_time" in reading
        symbols[reading["sensor"]] += f"({symbol})" if is_resend else symbol
    return symbols


@pytest.mark.parametrize("offset_ms", [0, 123])
def test_each_value_is_stored_once(start_cluster, offset_ms):
    # A stall must not cause a failover, which forgets the heartbeats.
    cluster = start_cluster("--failure-timeout=20s", plant=create_case_plant())
    value_time = get_future_time(11 * SECOND) // SECOND * SECOND + offset_ms * 10**6
    statuses = {
        write_request(cluster, sensor, query, symbols, value_time)
        for sensor, (_, query, requests, _) in CASES.items()
        for symbols in requests
    }
    cluster.send_until_decided("DELETE", "/v1/sources/ordered")

    expected = {sensor: case[3] for sensor, case in CASES.items()}
    assert export_symbols(cluster, value_time) == expected
    assert statuses == {204}
    for name, count in {"repeated_pulse": 1, "split_retry": 1, "two_pulses": 2}.items():
        state = cluster.get_json(f"/v1/objects/{name}")["state"]
        assert state["gates"][0]["sensor_count"] == count, name

    for sensor, symbols in (("delayed_bad_quality", "-b"), ("counter_retry", "6")):
        query = CASES[sensor][1]
        assert write_request(cluster, sensor, query, symbols, value_time) == 204
    cluster.send_until_decided("DELETE", "/v1/sources/ordered")
    assert export_symbols(cluster, value_time) == expected


def test_seeded_writers_get_the_identity_and_state_rules(start_cluster):
    writers = [Writer(f"w{index}", x, seed=1) for index, x in enumerate(PROFILES)]
    cluster = start_cluster("--max-hold=5m", plant=create_plant(writers), node_count=1)
    start_time = get_future_time(SECOND) // SECOND * SECOND
    hold = {"source": "holder", "watermark": start_time, "readings": []}
    assert cluster.send_until_decided("POST", "/v1/readings", hold).status == 200

    def run_writer(writer):
        for flush_index in range(FLUSH_COUNT):
            writer.append_lines(flush_index, start_time)
            writer.flush_lines(cluster)
        writer.flush_lines(cluster, may_fail=False)

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(run_writer, writers))
    cluster.send_until_decided("DELETE", "/v1/sources/holder")

    counts, states = defaultdict(Counter), {}
    for reading in export_entries(cluster, start_time, start_time + 4 * SECOND):
        key = reading["sensor"], parse_time(reading["time"])
        states[key] = reading["value"]
        if "original_time" not in reading:
            counts[key][reading["value"]] += 1
    assert len(states) == sum(len(writer.expected_states) for writer in writers)
    for writer in writers:
        for key, expected_state in writer.expected_states.items():
            assert counts[key] == writer.expected_counts[key], writer.profile
            assert states[key] == expected_state, writer.profile


def test_large_request_continues_the_values_of_a_timestamp(start_cluster):
    cluster = start_cluster(plant=INGEST_PLANT, node_count=1)
    value_time = get_future_time(8 * SECOND)
    cleared, faulted = (f"weld fault={value}i {value_time}\n" for value in (0, 1))
    # The last value of the first slice is `cleared`.
    others = "".join(f"seal flow=1 {value_time - age}\n" for age in range(1, 4096))
    large_body = cleared + others + faulted + cleared
    for body in (faulted, large_body, large_body):
        response = cluster.send_until_decided("POST", "/api/v2/write", body.encode())
        assert response.status == 204

    readings = export_readings(cluster, value_time, value_time)
    assert [value for *_, value in readings] == [1, 0, 0]


def test_run_of_several_batches_is_stored_once_and_in_order(start_cluster):
    cluster = start_cluster(plant=INGEST_PLANT, node_count=1)
    value_time = get_future_time(4 * SECOND)
    values = [0, 1] * 10_000
    body = "".join(f"seal flow={value} {value_time}\n" for value in values).encode()
    for _ in range(2):
        assert cluster.send_until_decided("POST", "/api/v2/write", body).status == 204

    readings = export_readings(cluster, value_time, get_future_time(4 * SECOND))
    assert [value for *_, value in readings] == values


def test_equal_pulse_is_refused_if_the_precision_exceeds_the_cycle(start_cluster):
    plant = create_case_plant()
    for station in plant["objects"][1:-1]:
        station["cycle_time"] = "500ms"
    cluster = start_cluster(plant=plant, node_count=1)
    second = get_future_time(20 * SECOND) // SECOND
    body = f"two_pulses value=0 {second}\ntwo_pulses value=1 {second}".encode()
    target = "/api/v2/write?precision=s"
    assert cluster.send_until_decided("POST", target, body).status == 204
    (refusal,) = cluster.send_until_decided("POST", target, body).json["refused"]
    assert (refusal["index"], refusal["code"]) == (1, "conflict")
    assert "precision=1s" in refusal["message"]


def test_refuses_a_unit_other_than_that_of_the_sensor(start_cluster):
    sensor = {"name": "weld.current", "object": "weld", "kind": "analog", "unit": "kA"}
    cluster = start_cluster(plant=INGEST_PLANT | {"sensors": [sensor]}, node_count=1)
    value_time = get_future_time(20 * SECOND)
    texts = enumerate(("7500 A", "7.5 KA"), value_time)
    body = "".join(f'weld current="{text}" {time_ns}\n' for time_ns, text in texts)
    response = cluster.send_until_decided("POST", "/api/v2/write", body.encode())
    (refusal,) = response.json["refused"]
    assert (refusal["index"], refusal["code"]) == (0, "invalid")
    assert 'unit="kA"' in refusal["message"]


def test_bad_quality_with_the_zero_time_of_go_is_current(start_cluster):
    cluster = start_cluster("--lateness=4s", plant=INGEST_PLANT, node_count=1)
    start_time = time.time_ns()
    body = b'opcua,sensor=weld.fault Quality="Bad" -6795364578871345152'
    assert cluster.send_until_decided("POST", "/api/v2/write", body).status == 204
    readings = export_readings(cluster, start_time - SECOND, time.time_ns())
    assert [(sensor, value) for sensor, _, value in readings] == [("weld.fault", None)]


def test_heartbeat_without_readings_outdates_a_delayed_copy(start_cluster):
    cluster = start_cluster(plant=INGEST_PLANT, node_count=1)
    value_time = get_future_time(4 * SECOND)
    for values, heartbeat_time in (("10", 1), ("", 2), ("1", 1)):
        body = "".join(f"weld fault={value}i {value_time}\n" for value in values)
        body += f"twinwarp_heartbeat alive=1i {heartbeat_time}"
        target = "/api/v2/write?source=telegraf"
        assert cluster.send_until_decided("POST", target, body.encode()).status == 204

    readings = export_readings(cluster, value_time, value_time)
    assert [value for *_, value in readings] == [1, 0]


@pytest.mark.parametrize("kind, value", [("body_id", '"VIN1"'), ("cycle_complete", 1)])
def test_quality_recovery_closes_a_gate_without_an_event(start_cluster, kind, value):
    sensor = {"name": "seal.gate", "object": "seal", "kind": kind, "mode": "event"}
    plant = INGEST_PLANT | {"sensors": [sensor]}
    cluster = start_cluster("--lateness", "0s", plant=plant, node_count=1)
    value_time = get_future_time(6 * SECOND)

    def write_quality(quality, expected_status):
        def find_gate():
            gates = cluster.get_json("/v1/objects/seal")["state"].get("gates", [])
            return [gate for gate in gates if gate["status"] == expected_status]

        line = f'seal gate={value},Quality="{quality}" {value_time}'.encode()
        cluster.send_until_decided("POST", "/api/v2/write?resend_late=true", line)
        return wait_until(find_gate)[0]["sensor_count"]

    sensor_count = write_quality("Good", "closed")
    for _ in range(3):
        write_quality("BadTimeout", "bad_quality")
        assert write_quality("Good", "closed") == sensor_count
