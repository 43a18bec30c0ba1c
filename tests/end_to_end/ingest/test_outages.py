"""A sensor is unobserved from the end of its source's hold until its next value."""

import time

import pytest

from local_cluster import parse_time, wait_until
from support.api_contract import (
    MILLISECOND,
    SECOND,
    ApiClient,
    check_error,
    create_reading,
)
from twinwarp import Client, Writer

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "1s", "next": ["glue"]},
        {"name": "glue", "type": "station", "cycle_time": "1s", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [
        {"name": "weld.fault", "object": "weld", "kind": "fault"},
        {"name": "glue.fault", "object": "glue", "kind": "fault"},
        {"name": "glue.counter", "object": "glue", "kind": "counter"},
    ],
}


@pytest.fixture
def api(start_cluster):
    return ApiClient(start_cluster("--max-hold=1s", plant=PLANT, node_count=1))


def wait_for_mark(api, sensor):
    def find_mark():
        readings = api.export_readings(sensor=sensor)
        return readings and readings[-1]["value"] is None and readings[-1]

    return wait_until(find_mark)


def get_observed_share(api, name, time_ns):
    """Returns the share for the 10 ms from `time_ns`."""
    end = time_ns + 10 * MILLISECOND
    api.cluster.wait_for_commit(end)
    kpis = api.get_json("/v1/kpis", object=name, from_=time_ns, to=end)
    return kpis["object"]["observed_share"]


@pytest.mark.parametrize("is_late", [False, True])
def test_state_is_marked_and_its_repeat_ends_the_outage(api, is_late):
    api.cluster.wait_for_commit(time.time_ns())
    state_time = api.cluster.get_commit_point() if is_late else time.time_ns() + SECOND
    state = create_reading("weld.fault", state_time, 0)

    def send_state():
        fields = {"source": "plc", "watermark": time.time_ns(), "resend_late": True}
        resends = api.post_readings([state], **fields).json.get("resent", [])
        return max((parse_time(resend["time"]) for resend in resends), default=0)

    send_state()
    api.send_request("DELETE", "/v1/sources/plc")
    mark_time = parse_time(wait_for_mark(api, "weld.fault")["time"])
    assert get_observed_share(api, "weld", mark_time) == 0
    assert send_state() > mark_time


def test_writer_that_stops_polling_is_marked(api):
    def send_polls():
        start = time.time_ns() + SECOND
        readings = [
            create_reading("glue.counter", start + index * 10 * MILLISECOND, index // 5)
            for index in range(10)
        ]
        return api.post_readings(readings).status == 200

    wait_until(send_polls)
    mark_time = parse_time(wait_for_mark(api, "glue.counter")["time"])
    assert get_observed_share(api, "glue", mark_time) == 0


def test_second_slow_poll_of_a_writer_starts_no_outage(start_cluster):
    api = ApiClient(start_cluster("--max-hold=1h", plant=PLANT, node_count=1))

    def send_two_polls():
        source = f"poller-{time.time_ns()}"
        for _ in range(2):
            with Writer(Client(api.cluster.url), source) as writer:
                writer.write("glue.counter", 7)
                time.sleep(2.1)
            api.cluster.wait_for_commit(time.time_ns() + SECOND // 2)
        readings = api.export_readings(sensor="glue.counter")
        return [reading["value"] for reading in readings[-3:]] == [7, None, 7]

    # After a stall of the host, a source is behind, and its close ends no poll.
    wait_until(send_two_polls)
    headers = {"Twinwarp-Poll": "yes"}
    response = api.send_request("DELETE", "/v1/sources/poller", headers=headers)
    check_error(response, 400, "invalid", "Twinwarp-Poll")


def test_trend_lists_resent_bad_quality_after_a_resent_value(api):
    api.cluster.wait_for_commit(time.time_ns())
    late_time = api.cluster.get_commit_point()
    for age, value in ((1, 0), (0, None)):
        reading = create_reading("weld.fault", late_time - age, value)
        api.post_readings([reading], resend_late=True)
    api.cluster.wait_for_commit(time.time_ns())
    trend = api.get_json("/v1/sensors/weld.fault/trend", from_=late_time, step="1s")
    assert len(trend["unobserved"]) == 1


def test_trend_of_a_renamed_sensor_lists_an_earlier_outage(api):
    begin = time.time_ns() + SECOND
    api.post_readings([create_reading("weld.fault", begin, None)], resend_late=True)
    wait_for_mark(api, "weld.fault")
    begin = api.cluster.get_commit_point()
    renamed = PLANT["sensors"][0] | {"name": "weld.jam", "renamed_from": "weld.fault"}
    plant = PLANT | {"sensors": [renamed, *PLANT["sensors"][1:]]}
    edit = api.cluster.send_until_decided("POST", "/v1/plant", plant).json
    api.cluster.wait_for_commit(parse_time(edit["after"]) + 1)
    trend = api.get_json("/v1/sensors/weld.jam/trend", from_=begin, step="1s")
    assert [parse_time(interval["from"]) for interval in trend["unobserved"]] == [begin]


def test_gate_ends_no_outage_of_another_source(api):
    begin = time.time_ns() + 2 * SECOND
    for sensor, source in (("glue.fault", "faults"), ("glue.counter", "counts")):
        reading = create_reading(sensor, begin, 0)
        assert api.post_readings([reading], source=source).status == 200
    for source in ("faults", "counts"):
        assert api.send_request("DELETE", f"/v1/sources/{source}").status < 300
    for sensor in ("glue.fault", "glue.counter"):
        wait_for_mark(api, sensor)

    for sensor, expected_share in (("glue.counter", 0), ("glue.fault", 1)):
        begin = time.time_ns() + SECOND
        assert api.post_readings([create_reading(sensor, begin, 0)]).status == 200
        assert get_observed_share(api, "glue", begin) == expected_share
