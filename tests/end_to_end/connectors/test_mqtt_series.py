"""twinwarp mqtt-bridge: the owner of a sensor, and messages without a time."""

import contextlib
import signal
import time

import pytest

from ingest_support import INGEST_PLANT, SECOND, export_readings
from local_cluster import parse_time, run_twinwarp, wait_until
from mqtt_mocks import Server
from mqtt_support import CLUSTER_OPTIONS, Bridge, Broker, Peer, run_bridge

SENSORS = [
    {"name": "Temperature", "object": "weld", "kind": "analog"},
    {"name": "weld.done", "object": "weld", "kind": "cycle_complete"},
]


@pytest.fixture
def cluster(start_cluster):
    plant = INGEST_PLANT | {"sensors": SENSORS}
    return start_cluster(*CLUSTER_OPTIONS, plant=plant, node_count=1)


@pytest.fixture
def broker(tmp_path):
    broker = Broker(tmp_path)
    with contextlib.closing(Peer(broker)) as broker.peer:
        yield broker
    broker.kill()


def test_sensor_has_one_series_across_connectors(cluster, broker, tmp_path_factory):
    def publish_temperature(oven):
        broker.peer.publish(f"oven-{oven}/Temperature", oven)

    def is_second_bridge_holding():
        sources = cluster.get_json("/v1/status")["sources"]
        return any(source["name"] == "second" for source in sources)

    start_time = time.time_ns()
    with run_bridge(cluster, broker, "--use-arrival-time", topics=["oven-1/#"]):
        publish_temperature(1)
        wait_until(lambda: export_readings(cluster, start_time, time.time_ns()))
        server = Server(broker.port, tmp_path_factory.mktemp("second"))
        options = ("--source=second", "--use-arrival-time", "--will-topic=oven-2/will")
        second = Bridge(cluster, server, *options, topics=["oven-2/#"])
        try:
            wait_until(is_second_bridge_holding)
            for _ in range(2):
                publish_temperature(2)
                assert "oven-1/" in broker.peer.receive_refusals(1)[0]["message"]
                broker.peer.publish("oven-2/will", b"offline")
            publish_temperature(1)
            line = b"modbus,device=3 Temperature=3"
            response = cluster.send_until_decided("POST", "/api/v2/write", line)

            assert "oven-1/" in response.json["message"]
            readings = export_readings(cluster, start_time, time.time_ns() + SECOND)
            assert [value for *_, value in readings] == [1, 1]
        finally:
            second.kill()


def test_invalid_claims_are_refused(cluster):
    # The second is a claim without a source.
    for body in (b"\xff", b"\x0a\x00"):
        response = cluster.send_until_decided("POST", "/v1/series-claims", body)
        assert response.status == 400


@pytest.mark.parametrize(
    "options, backlog_size", [((), 0), (("--no-hold",), 0), ((), 10_000)]
)
def test_each_completion_during_a_pause_counts(cluster, broker, options, backlog_size):
    def get_sensor_count():
        gates = cluster.get_json("/v1/objects/weld")["state"].get("gates", [])
        return [gate["sensor_count"] for gate in gates]

    if "--no-hold" in options:
        run_twinwarp("cluster", "set", "--url", cluster.url, "--lateness=2s")
    with run_bridge(cluster, broker, "--use-arrival-time", *options) as bridge:
        broker.peer.publish("plant/weld.done", 1)
        [first_count] = wait_until(get_sensor_count)
        bridge.process.send_signal(signal.SIGSTOP)
        for index in range(backlog_size):
            broker.peer.client.publish("plant/Temperature", index, qos=1)
        for _ in range(4):
            broker.peer.publish("plant/weld.done", 1)
            time.sleep(1.5)
        bridge.process.send_signal(signal.SIGCONT)

        wait_until(lambda: get_sensor_count() == [first_count + 4])


def rename_temperature(cluster):
    """Returns the last instant of the former name."""
    sensor = SENSORS[0] | {"name": "Heat", "renamed_from": "Temperature"}
    plant = INGEST_PLANT | {"sensors": [sensor]}
    response = cluster.send_until_decided("POST", "/v1/plant", plant)
    return parse_time(response.json["after"])


def test_will_reaches_a_renamed_sensor(cluster, broker):
    def list_values():
        readings = export_readings(cluster, start_time, time.time_ns())
        return [(sensor, value) for sensor, _, value in readings]

    start_time = time.time_ns()
    with run_bridge(cluster, broker, "--use-arrival-time", "--will-topic=plant/will"):
        broker.peer.publish("plant/Temperature", 1)
        wait_until(list_values)
        cluster.wait_for_commit(rename_temperature(cluster) + 1)
        broker.peer.publish("plant/will", b"offline")

        wait_until(lambda: list_values() == [("Temperature", 1), ("Heat", None)])


def test_late_line_does_not_claim_the_new_name_of_its_sensor(cluster):
    switch_time = rename_temperature(cluster)
    cluster.wait_for_commit(switch_time + 1)
    late_line = f"oven Temperature=1 {switch_time}"
    cluster.send_until_decided("POST", "/api/v2/write", late_line.encode())

    line = f"oven Heat=2 {time.time_ns() + 30 * SECOND}"
    response = cluster.send_until_decided("POST", "/api/v2/write", line.encode())

    assert response.status == 204, response.body
