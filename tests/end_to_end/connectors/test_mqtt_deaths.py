"""Wills of MQTT devices, through restarts, edits and other connectors."""

import time

import pytest

from ingest_support import INGEST_PLANT, SECOND, export_readings, get_future_time
from local_cluster import parse_time, wait_until
from mqtt_support import run_bridge

WILL_OPTIONS = ("--will-topic=plant/+/status", "--reconnect-grace=0s")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(plant=INGEST_PLANT, node_count=1)


def commit_current(cluster, peer):
    """Returns the time of a committed value of weld.current."""
    reading_time = get_future_time()
    peer.publish("plant/weld/current", {"time": reading_time, "value": 1})
    wait_until(lambda: export_readings(cluster, reading_time, reading_time))
    return reading_time


def publish_will(peer):
    """Returns once the bridge has read the will."""
    peer.publish("plant/weld/status", b"offline", qos=0)
    peer.publish("plant/unknown", 1, qos=0)
    peer.receive_refusals(1)


def export_values(cluster, start_time):
    readings = export_readings(cluster, start_time, time.time_ns())
    return [(sensor, value) for sensor, _, value in readings]


@pytest.mark.parametrize("options", [(), ("--no-hold",)])
def test_restart_keeps_an_undecided_will(cluster, broker, peer, options):
    with run_bridge(cluster, broker, *WILL_OPTIONS, *options) as bridge:
        start_time = commit_current(cluster, peer)
        cluster.stop()
        peer.publish("plant/weld/status", b"offline", qos=0)
        # Without the cluster, the bridge decodes messages only when it stops.
        time.sleep(0.5)
        assert bridge.stop()["sent"] == 2
        bridge.start()
        cluster.start()

        expected = [("weld.current", 1), ("weld.current", None)]
        wait_until(lambda: export_values(cluster, start_time) == expected)


def test_will_follows_a_sensor_that_takes_a_used_name(cluster, broker, peer):
    with run_bridge(cluster, broker, *WILL_OPTIONS):
        start_time = commit_current(cluster, peer)
        names = {"weld.current": "seal.flow", "seal.flow": "seal.rate"}
        sensors = [
            sensor | {"name": names[sensor["name"]], "renamed_from": sensor["name"]}
            for sensor in INGEST_PLANT["sensors"]
            if sensor["name"] in names
        ]
        plant = INGEST_PLANT | {"sensors": sensors}
        response = cluster.send_until_decided("POST", "/v1/plant", plant)
        cluster.wait_for_commit(parse_time(response.json["after"]) + 1)
        publish_will(peer)

        expected = [("weld.current", 1), ("seal.flow", None)]
        assert export_values(cluster, start_time) == expected


def test_will_skips_a_sensor_that_another_connector_supplies(cluster, broker, peer):
    with run_bridge(cluster, broker, *WILL_OPTIONS):
        start_time = commit_current(cluster, peer)
        other_time = get_future_time()
        line = f"weld current=2 {other_time}".encode()
        assert cluster.send_until_decided("POST", "/api/v2/write", line).status == 204
        cluster.wait_for_commit(other_time)
        publish_will(peer)

        expected = [("weld.current", 1), ("weld.current", 2)]
        assert export_values(cluster, start_time) == expected


def test_will_does_not_follow_a_time_beyond_max_ahead(start_cluster, broker, peer):
    cluster = start_cluster("--max-ahead=5s", plant=INGEST_PLANT, node_count=1)
    with run_bridge(cluster, broker, *WILL_OPTIONS) as bridge:
        start_time = commit_current(cluster, peer)
        bridge.stop()
        reading = {"time": get_future_time(50 * SECOND), "value": 2}
        peer.publish("plant/weld/current", reading)
        peer.publish("plant/weld/status", b"offline")
        bridge.start()

        expected = [("weld.current", 1), ("weld.current", None)]
        assert export_values(cluster, start_time) == expected
