"""twinwarp mqtt-bridge through outages of the cluster, the broker and itself."""

import shutil
import signal
import time

import pytest

from end_to_end.connectors.test_mqtt_bridge import assert_stored_once
from ingest_support import (
    INGEST_PLANT,
    SECOND,
    export_readings,
    get_future_time,
    list_holding_sources,
)
from local_cluster import parse_time, run_twinwarp, wait_until
from mqtt_mocks import run_proxy, run_proxy_with_slow_backlog
from mqtt_support import CLUSTER_OPTIONS, Broker, run_bridge


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT, node_count=1)


@pytest.fixture
def broker(tmp_path):
    """Disconnects a bridge that is silent for 15 s."""
    broker = Broker(tmp_path, "allow_anonymous true\nmax_keepalive 10")
    yield broker
    broker.kill()


def publish_for_duration(peer, seconds, sensor, qos):
    readings, end_time = [], time.time_ns() + seconds * SECOND
    while (now := time.time_ns()) < end_time:
        peer.publish(f"plant/{sensor}", {"time": now, "value": len(readings)}, qos)
        readings.append((sensor, now, len(readings)))
        time.sleep(0.05)
    return readings


def wait_for_acknowledgements(peer):
    """A refusal is published after the acknowledgements of earlier messages."""
    peer.publish("plant/unknown", 1)
    peer.receive_refusals(1)


def test_qos_0_survives_an_outage_longer_than_the_keepalive(cluster, broker, peer):
    with run_bridge(cluster, broker) as bridge:
        cluster.kill_node(0)
        readings = peer.publish_series(1)
        readings += publish_for_duration(peer, 22, "seal.flow", qos=0)
        cluster.start_node(0)

        assert_stored_once(cluster, readings)
        assert bridge.stop()["refused"] == 0


def test_hold_outlasts_a_backlog_without_markers(start_cluster, broker, peer):
    options = ("--lateness", "0s", "--max-hold", "10s")
    cluster = start_cluster(*options, plant=INGEST_PLANT, node_count=1)
    delays = []
    with (
        run_proxy_with_slow_backlog(broker, delays) as proxy,
        run_bridge(cluster, proxy, "--reconnect-grace=0s") as bridge,
    ):
        cluster.stop()
        bridge.kill()
        readings = publish_for_duration(peer, 8, "seal.flow", qos=1)
        delays += [13 / len(readings)] * len(readings)
        bridge.start()
        cluster.start()

        assert_stored_once(cluster, readings)


def test_waits_for_the_backlog_of_a_regular_publisher(cluster, broker, peer):
    with run_bridge(cluster, broker, timing_options=["--max-disorder=1500ms"]):
        start_time = time.time_ns()
        readings = [("seal.flow", start_time + i * SECOND // 10, i) for i in range(80)]
        for _, time_ns, index in readings:
            send_time = time_ns if index < 30 else readings[-1][1]
            time.sleep(max(send_time - time.time_ns(), 0) / SECOND)
            peer.publish("plant/seal.flow", {"time": time_ns, "value": index})

        assert_stored_once(cluster, readings)


def test_sequence_and_will_continue_after_a_kill(cluster, broker, peer):
    with run_bridge(cluster, broker, "--will-topic", "plant/+/status") as bridge:
        t = get_future_time(10 * SECOND)
        for value in (0, 1):
            peer.publish("plant/weld/fault", {"time": t, "value": value})
        wait_for_acknowledgements(peer)
        bridge.kill()
        peer.publish("plant/weld/fault", {"time": t, "value": 0})
        peer.publish("plant/weld/status", b"offline")
        bridge.start()

        assert_stored_once(cluster, [("weld.fault", t, v) for v in (0, 1, 0, None)])


def test_bad_quality_after_a_kill_is_not_late(cluster, broker, peer):
    with run_bridge(cluster, broker, "--reconnect-grace=0s") as bridge:
        for _ in range(3):
            t = get_future_time()
            peer.publish("plant/seal.flow", {"time": t, "value": 1}, 0)
            cluster.wait_for_commit(t + SECOND // 2)
            bridge.kill()
            bridge.start()

            readings = export_readings(cluster, t, time.time_ns())
            assert [value for *_, value in readings] == [1, None]
            assert bridge.stop()["refused"] == 0
            bridge.start()
            cluster.wait_for_commit(time.time_ns())


def test_gap_after_a_lost_hold_is_archived_from_its_start(start_cluster, broker, peer):
    cluster = start_cluster("--max-hold=1s", plant=INGEST_PLANT, node_count=1)
    with run_bridge(cluster, broker) as bridge:
        t = get_future_time()
        peer.publish("plant/seal.flow", {"time": t, "value": 1}, 0)
        cluster.wait_for_commit(t)
        bridge.kill()
        kill_time = time.time_ns()
        wait_until(lambda: not list_holding_sources(cluster))
        bridge.start()

        target = f"/v1/late-readings?from={t}&to={kill_time}"
        wait_until(lambda: b"null" in cluster.send_until_decided("GET", target).body)


@pytest.mark.idle_cores
def test_holds_again_in_the_grace_after_a_stall(start_cluster, broker):
    cluster = start_cluster("--max-hold=1s", plant=INGEST_PLANT, node_count=1)
    options = ("--max-disorder=100ms", "--max-publisher-wait=0s")
    with run_bridge(cluster, broker, "--reconnect-grace=1m", timing_options=options):
        broker.process.send_signal(signal.SIGSTOP)
        wait_until(lambda: not list_holding_sources(cluster))
        broker.process.send_signal(signal.SIGCONT)

        def find_hold():
            sources = cluster.get_json("/v1/status")["sources"]
            return next((x for x in sources if x["holding"]), None)

        watermark = parse_time(wait_until(find_hold)["watermark"])
        # The grace, of twice the stall, keeps the watermark at that commit point.
        wait_until(lambda: time.time_ns() > watermark + 2 * SECOND)
        assert cluster.get_commit_point() < watermark + SECOND // 10


def test_broker_crash_repeats_no_acknowledged_message(cluster, broker, peer):
    with run_bridge(cluster, broker, "--use-arrival-time") as bridge:
        start_time = time.time_ns()
        bridge.stop()
        peer.publish("plant/weld.body", b"B1")
        broker.save_database()
        bridge.start()
        cluster.wait_for_commit(time.time_ns())
        broker.kill()
        broker.start()
        cluster.wait_for_commit(time.time_ns())

        readings = export_readings(cluster, start_time, time.time_ns())
        assert [value for _, _, value in readings] == ["B1"]
        assert bridge.stop()["duplicates"] >= 1


def apply_sensor(cluster, **fields):
    """Returns the time of the switch to a plant with only this sensor."""
    sensor = {"object": "weld", "kind": "analog"} | fields
    plant = INGEST_PLANT | {"sensors": [sensor]}
    response = cluster.send_until_decided("POST", "/v1/plant", plant)
    return parse_time(response.json["after"])


def test_follows_the_revisions_of_a_restored_cluster(cluster, broker, peer, tmp_path):
    with run_bridge(cluster, broker):
        run_twinwarp("backup", "--url", cluster.url, "--output", tmp_path / "backup")
        cluster.wait_for_commit(apply_sensor(cluster, name="weld.force") + SECOND)
        cluster.stop()
        shutil.rmtree(cluster.nodes[0]["data_dir"])
        run_twinwarp(
            *("restore", "--config", cluster.directory / "node-config.json"),
            *("--node", 0, "--backup", tmp_path / "backup", "--label", "first"),
        )
        cluster.start()
        cluster.wait_for_commit(apply_sensor(cluster, name="weld.voltage") + SECOND)
        t = get_future_time()
        peer.publish("plant/weld/voltage", {"time": t, "value": 1})

        assert_stored_once(cluster, [("weld.voltage", t, 1)])


def test_backlog_is_resolved_in_the_revision_of_its_time(cluster, broker, peer):
    apply_sensor(cluster, name="weld/voltage")
    with run_bridge(cluster, broker) as bridge:
        bridge.process.send_signal(signal.SIGSTOP)
        t = apply_sensor(cluster, name="weld.voltage", renamed_from="weld/voltage")
        readings = [("weld/voltage", t, 1), ("weld.voltage", t + 1, 2)]
        wait_until(lambda: time.time_ns() > t)
        for _, time_ns, value in readings:
            peer.publish("plant/weld/voltage", {"time": time_ns, "value": value})
        bridge.process.send_signal(signal.SIGCONT)

        assert_stored_once(cluster, readings)


def test_stopping_bridge_publishes_its_last_refusals(cluster, broker, peer):
    def delay_refusals(_, body):
        time.sleep(0.02 if b'{"refused":' in body else 0)
        return True

    with (
        run_proxy(broker, delay_refusals) as proxy,
        run_bridge(cluster, proxy) as bridge,
    ):
        fields = {f"field{index}": 1 for index in range(60_000)}
        peer.publish("plant/gateway", {"time": 1} | fields)
        received_count = len(peer.receive_refusals(1))

        assert bridge.stop()["refused"] == len(fields)
        remaining_count = len(fields) - received_count
        assert len(peer.receive_refusals(remaining_count)) >= remaining_count
