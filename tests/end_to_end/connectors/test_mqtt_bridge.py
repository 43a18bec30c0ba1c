"""twinwarp mqtt-bridge, against a Mosquitto broker on loopback."""

import contextlib
import json
import signal
import struct
import time

import paho.mqtt.client as mqtt
import pytest

from ingest_support import (
    INGEST_PLANT,
    MILLISECOND,
    export_readings,
    get_future_time,
    list_holding_sources,
)
from local_cluster import parse_time, run_twinwarp, wait_until
from mqtt_mocks import (
    encode_varint,
    run_merging_broker,
    run_proxy_without_acknowledgements,
)
from mqtt_support import CLUSTER_OPTIONS, Bridge, Broker, Peer, run_bridge


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT)


def assert_stored_once(cluster, readings):
    assert export_readings(cluster, readings[0][1], readings[-1][1]) == readings


def encode_fields(*fields):
    """Encodes (field number, value) pairs as Protobuf, without the product's."""
    result = b""
    for number, value in fields:
        if isinstance(value, float):
            result += encode_varint(number << 3 | 1) + struct.pack("<d", value)
        elif isinstance(value, int):
            result += encode_varint(number << 3) + encode_varint(value)
        else:
            result += encode_varint(number << 3 | 2) + encode_varint(len(value)) + value
    return result


def encode_payload(time_ns, sequence, *metrics):
    entries = [(2, encode_fields(*metric.items())) for metric in metrics]
    return encode_fields((1, time_ns // MILLISECOND), *entries, (3, sequence))


def test_follows_an_edit_of_the_plant(start_cluster, broker, peer):
    cluster = start_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT)
    sensors = [{"name": "seal.level", "object": "seal", "kind": "analog"}]
    with run_bridge(cluster, broker):
        plant = INGEST_PLANT | {"sensors": sensors}
        response = cluster.send_until_decided("POST", "/v1/plant", plant)
        t = parse_time(response.json["after"])
        wait_until(lambda: time.time_ns() > t + 200 * MILLISECOND)
        readings = [("seal.flow", t, 1), ("seal.level", t + 1, 2)]
        for sensor, time_ns, value in (*readings, ("seal.flow", t + 1, 3)):
            peer.publish(f"plant/{sensor}", {"time": time_ns, "value": value})
        assert peer.receive_refusals(1)[0]["code"] == "unknown_sensor"
        assert_stored_once(cluster, readings)


def test_forwards_json_and_publishes_refusals(cluster, broker, peer, tmp_path):
    (tmp_path / "tags.csv").write_text("tag;sensor\nplant/7/I;weld.current\nspare;\n")
    peer.publish("plant/seal.flow", {"time": 1, "value": 0}, retain=True)
    with run_bridge(cluster, broker, f"--tag-map={tmp_path}/tags.csv") as bridge:
        t = get_future_time()
        peer.publish("plant/7", {"ts": t // MILLISECOND, "I": 7.5, "spare": 1, "U": 2})
        peer.publish("plant/7", b"{\xff not JSON")
        peer.publish("plant/seal.flow", {"time": t + 1, "value": 3})
        peer.publish("plant/seal.flow", {"time": t + 1, "value": 4})
        peer.publish("plant/weld.body", {"time": 1, "value": "B1"})

        refusals = peer.receive_refusals(3)

        assert [(item["topic"], item["code"]) for item in refusals] == [
            ("plant/7", "unknown_sensor"),
            ("plant/7", "invalid"),
            ("plant/weld.body", "too_late"),
        ]
        flows = [("seal.flow", t + 1, 3), ("seal.flow", t + 1, 4)]
        assert_stored_once(cluster, [("weld.current", t, 7.5), *flows])
        report = bridge.stop()
        assert (report["sent"], report["accepted"], report["refused"]) == (6, 3, 3)
        assert report["ignored_by_rule"] == {"tag map row spare": 1}


def test_reads_each_message_of_the_current_filters_once(cluster, broker, peer):
    with run_bridge(cluster, broker, "--topic", "old/#") as bridge:
        bridge.stop()
    options = ("--topic", "plant/+", "--use-arrival-time")
    with run_bridge(cluster, broker, *options) as bridge:
        start = time.time_ns()
        peer.publish("old/seal.flow", 1)
        peer.publish("plant/weld.body", b"B1")
        peer.publish("plant/weld.body", b"B1")
        peer.publish("plant/unknown", 1)
        peer.receive_refusals(1)

        readings = export_readings(cluster, start, get_future_time(0) + MILLISECOND)
        assert [value for _, _, value in readings] == ["B1", "B1"]
        assert bridge.stop()["ignored_by_rule"]["topic that no --topic matches"] == 1


def test_repeats_a_late_state_and_reports_a_dead_device(cluster, broker, peer):
    with run_bridge(cluster, broker, "--will-topic", "plant/+/status") as bridge:
        cluster.wait_for_commit(time.time_ns())
        late = cluster.get_commit_point()
        peer.publish(
            "plant/cell/weld.fault",
            [{"time": late - 1, "value": 1}, {"time": late, "value": 0}],
        )
        assert [item["code"] for item in peer.receive_refusals(2)] == ["too_late"] * 2
        cluster.wait_for_commit(time.time_ns())
        peer.publish("plant/cell/status", b"offline")

        readings = export_readings(cluster, late + 1, get_future_time())
        assert [value for _, _, value in readings] == [0, None]
        assert bridge.stop()["resent"] >= 1


def test_restart_reads_a_retained_will_with_qos_0(cluster, broker, peer):
    with run_bridge(cluster, broker, "--will-topic", "plant/status") as bridge:
        t = get_future_time()
        peer.publish("plant/seal.flow", {"time": t, "value": 1})
        assert_stored_once(cluster, [("seal.flow", t, 1)])
        bridge.stop()
        peer.publish("plant/status", b"offline", qos=0, retain=True)
        # The broker has then handled the will.
        peer.publish("other", 1)
        bridge.start()

        readings = export_readings(cluster, t, get_future_time())
        assert [x[2] for x in readings if x[0] == "seal.flow"] == [1, None]


def test_follows_a_sparkplug_session(cluster, broker, peer):
    name, alias, datatype, int_value, long_value, double_value = 1, 2, 4, 10, 11, 13
    session = {name: b"bdSeq", datatype: 4, long_value: 5}
    with run_bridge(cluster, broker):
        t = get_future_time()
        data = encode_payload(t + MILLISECOND, 2, {alias: 9, int_value: 2**32 - 40})
        peer.publish("spBv1.0/paint/DDATA/edge/seal", data)
        command = peer.messages.get(timeout=60)
        assert command.topic == "spBv1.0/paint/NCMD/edge"
        assert b"Node Control/Rebirth" in command.payload
        assert "alias=9" in peer.receive_refusals(1)[0]["message"]

        current = {name: b"weld.current", datatype: 10, double_value: 6.5}
        flow = {name: b"seal.flow", alias: 9, datatype: 3, int_value: 1}
        birth = encode_payload(t, 0, session, current)
        peer.publish("spBv1.0/paint/NBIRTH/edge", birth)
        peer.publish("spBv1.0/paint/DBIRTH/edge/seal", encode_payload(t, 1, flow))
        peer.publish("spBv1.0/paint/DDATA/edge/seal", data)
        peer.publish("spBv1.0/paint/NDEATH/edge", encode_payload(0, 0, session))

        readings = export_readings(cluster, t, get_future_time())
        assert {("weld.current", t, 6.5), ("seal.flow", t, 1)} <= set(readings)
        assert ("seal.flow", t + MILLISECOND, -40) in readings
        assert dict((sensor, value) for sensor, _, value in readings) == {
            "weld.current": None,
            "seal.flow": None,
        }


def test_requests_a_rebirth_after_a_lost_hold(start_cluster, broker, peer):
    cluster = start_cluster("--max-hold=1s", plant=INGEST_PLANT, node_count=1)
    with run_bridge(cluster, broker) as bridge:
        t = get_future_time()
        name, datatype, double_value = 1, 4, 13
        current = {name: b"weld.current", datatype: 10, double_value: 6.5}
        peer.publish("spBv1.0/paint/NBIRTH/edge", encode_payload(t, 0, current))
        assert export_readings(cluster, t, t) == [("weld.current", t, 6.5)]
        bridge.process.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: not list_holding_sources(cluster))
        finally:
            bridge.process.send_signal(signal.SIGCONT)
        assert b"Node Control/Rebirth" in peer.messages.get(timeout=60).payload


def test_reads_one_sparkplug_device_in_order_of_sequence(cluster, broker, peer):
    name, alias, double_value = 1, 2, 13
    with run_bridge(cluster, broker, topics=["spBv1.0/paint/+/edge/seal"]) as bridge:
        t = get_future_time()
        for topic, sequence, metric in [
            ("NBIRTH/edge", 0, {name: b"bdSeq"}),
            ("DBIRTH/edge/seal", 1, {name: b"seal.flow", alias: 1, double_value: 1.0}),
            ("DBIRTH/edge/hvac", 2, {name: b"flow", alias: 2, double_value: 2.0}),
            ("DDATA/edge/seal", 3, {alias: 1, double_value: 3.0}),
            ("DDATA/edge/seal", 5, {alias: 1, double_value: 5.0}),
        ]:
            payload = encode_payload(t, sequence, metric)
            peer.publish(f"spBv1.0/paint/{topic}", payload, qos=0)

        # The last message waits for sequence 4 until the reorder timeout.
        assert peer.messages.get(timeout=60).topic == "spBv1.0/paint/NCMD/edge"
        assert_stored_once(cluster, [("seal.flow", t, x) for x in (1, 3, None)])
        assert bridge.stop()["refused"] == 1


def test_overlapping_filters_work_on_a_broker_that_sends_one_copy(cluster, tmp_path):
    with (
        run_merging_broker(tmp_path) as broker,
        contextlib.closing(Peer(broker, mqtt.MQTTv5)) as peer,
        run_bridge(cluster, broker, "--will-topic", "plant/+/status"),
    ):
        peer.publish("plant/weld/status", b"online")

        assert_stored_once(cluster, peer.publish_series(3))


def test_redelivery_keeps_its_arrival_time(start_cluster, broker, peer):
    cluster = start_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT, node_count=1)
    with run_bridge(cluster, broker, "--use-arrival-time") as bridge:
        start = time.time_ns()
        bridge.stop()
        peer.publish("plant/weld.body", b"B1")
        with run_proxy_without_acknowledgements(broker) as proxy:
            first_bridge = Bridge(cluster, proxy, "--use-arrival-time", "--no-hold")
            try:
                path = "/v1/objects/weld?consistency=speculative"
                wait_until(lambda: cluster.get_json(path)["state"]["sensors"])
            finally:
                first_bridge.kill()
        bridge.start()
        peer.publish("plant/weld.body", b"B1")
        peer.publish("plant/unknown", 1)
        peer.receive_refusals(1)

        readings = export_readings(cluster, start, time.time_ns())
        assert [value for _, _, value in readings] == ["B1", "B1"]
        assert bridge.stop()["duplicates"] == 1


def test_killed_bridge_has_acknowledged_nothing_undecided(start_cluster, broker, peer):
    cluster = start_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT)
    with run_bridge(cluster, broker) as bridge:
        readings = peer.publish_series(100)
        # Stopped nodes accept connections, but store nothing that is sent now.
        for index in range(5):
            cluster.signal_node(index, signal.SIGSTOP)
        readings += peer.publish_series(100)
        time.sleep(1)
        bridge.kill()
        for index in range(5):
            cluster.kill_node(index)
        bridge.start()
        cluster.start()

        assert_stored_once(cluster, readings)
        assert bridge.stop()["refused"] == 0


def test_backlog_in_the_broker_is_not_late(cluster, broker, peer):
    with run_bridge(cluster, broker) as bridge:
        readings = peer.publish_series(200)
        bridge.kill()
        readings += peer.publish_series(12000)
        time.sleep(2)
        bridge.start()

        assert_stored_once(cluster, readings)


def test_killed_broker_loses_nothing_that_it_saved(cluster, broker, peer):
    with run_bridge(cluster, broker) as bridge:
        readings = peer.publish_series(200)
        bridge.process.send_signal(signal.SIGSTOP)
        readings += peer.publish_series(200)
        broker.save_database()
        broker.kill()
        bridge.process.send_signal(signal.SIGCONT)
        time.sleep(2)
        broker.start()
        with contextlib.closing(Peer(broker)) as second_peer:
            readings += second_peer.publish_series(200)

        assert_stored_once(cluster, readings)
        assert bridge.stop()["refused"] == 0


def test_killed_nodes_lose_nothing(start_cluster, broker, peer):
    cluster = start_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT)
    with run_bridge(cluster, broker) as bridge:
        readings = peer.publish_series(300)
        replicas = cluster.get_json("/v1/status")["lps"][1]["replicas"]
        for index in [index for index in replicas if index != 0][:2]:
            cluster.kill_node(index)
            readings += peer.publish_series(300)

        assert_stored_once(cluster, readings)
        assert bridge.stop()["refused"] == 0


def test_wrong_password_is_fatal(cluster, tmp_path):
    with contextlib.ExitStack() as cleanup:
        broker = Broker(tmp_path, "allow_anonymous false")
        cleanup.callback(broker.kill)
        result = run_twinwarp(
            *("mqtt-bridge", "--url", cluster.url, "--topic", "plant/#"),
            *("--broker", "127.0.0.1", "--broker-port", broker.port),
            *("--broker-user", "bridge", "--broker-password", "wrong"),
            check=False,
        )

    assert result.returncode == 1
    assert "refused the connection: Not authorized" in result.stderr


def test_bridge_needs_only_an_ingest_token(start_cluster, broker, peer):
    cluster = start_cluster("--tls", plant=INGEST_PLANT, node_count=1)
    credentials = cluster.directory / "credentials"
    options = [f"--ca-file={credentials}/ca.pem"]
    options += [f"--token-file={credentials}/tokens/ingest.token"]
    bridge = Bridge(cluster, broker, *options)
    try:
        status = ("status", "--json", "--url", cluster.url, *options)
        wait_until(lambda: json.loads(run_twinwarp(*status).stdout)["sources"])
        reading_time = get_future_time()
        for value in (1, 2):
            reading = {"time": reading_time, "sequence": 0, "value": value}
            peer.publish("plant/seal.flow", reading)
        # The second reading conflicts only if the first was stored.
        assert peer.receive_refusals(1)[0]["code"] == "conflict"
    finally:
        bridge.kill()
