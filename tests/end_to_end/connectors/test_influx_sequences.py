"""Line protocol: the values of one sensor and timestamp, across requests."""

import time

import pytest

from ingest_support import INGEST_PLANT, SECOND, export_readings, get_future_time
from local_cluster import wait_until

ORDERED = "source=ordered&max_disorder=1s"
# The sensor's kind, the query, the requests, and the expected values. In a request, a
# digit is a value, "-" is bad quality, "a" to "d" are ascending heartbeats, and "x" is
# a reading of another sensor and time. "+" is ten earlier readings of the same sensor.
CASES = {
    "returning_state": ("fault", "", ["01", "0", "0"], "010"),
    "changing_state": ("fault", "", ["0", "1", "0", "1"], "0101"),
    "longer_retry": ("fault", "", ["0", "1", "10", "10"], "010"),
    "pulse_in_longer_retry": ("fault", ORDERED, ["01a", "0b", "0b10c"], "01010"),
    "reordered_retry": ("fault", "", ["1x", "0", "1x"], "10"),
    "retry_after_many_times": ("fault", "", ["x1", "0+", "x1"], "10"),
    "reordered_quality": ("analog", ORDERED, ["-b", "5a", "5a"], "5-"),
    "returning_event": ("cycle_complete", ORDERED, ["01a", "01b", "01bc"], "0101"),
    "other_first_line": ("cycle_complete", "", ["01", "x01", "x01"], "0101"),
    "retry_with_heartbeat": ("cycle_complete", ORDERED, ["01", "01a"], "01"),
    "delayed_copy": ("fault", ORDERED, ["1a0b", "1a"], "10"),
    "delayed_bad_quality": ("analog", ORDERED, ["5a", "-b", "5c", "-b"], "5-5"),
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


def export_symbols(cluster, value_time):
    symbols = dict.fromkeys(CASES, "")
    end_time = max(value_time, time.time_ns())
    for sensor, _, value in export_readings(cluster, value_time, end_time):
        symbols[sensor] += "-" if value is None else str(value)
    return symbols


@pytest.mark.parametrize(
    "offset_ms, expected_overrides",
    [
        (0, {}),
        (100, {}),
        # Equal pulses with a timestamp that is not rounded are one pulse and its retry.
        (
            123,
            {
                "returning_event": "01",
                "other_first_line": "01",
                "pulse_in_longer_retry": "010",
            },
        ),
    ],
)
def test_each_value_is_stored_once(start_cluster, offset_ms, expected_overrides):
    cluster = start_cluster(plant=create_case_plant())
    value_time = get_future_time(11 * SECOND) // SECOND * SECOND + offset_ms * 10**6
    statuses = {
        write_request(cluster, sensor, query, symbols, value_time)
        for sensor, (_, query, requests, _) in CASES.items()
        for symbols in requests
    }
    cluster.send_until_decided("DELETE", "/v1/sources/ordered")

    expected = {sensor: case[3] for sensor, case in CASES.items()} | expected_overrides
    assert export_symbols(cluster, value_time) == expected
    assert statuses == {204}

    for sensor, symbols in (("delayed_bad_quality", "-b"), ("counter_retry", "6")):
        query = CASES[sensor][1]
        assert write_request(cluster, sensor, query, symbols, value_time) == 204
    cluster.send_until_decided("DELETE", "/v1/sources/ordered")
    assert export_symbols(cluster, value_time) == expected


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
    assert [value for *_, value in readings] == [1, 0, 1, 0]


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
