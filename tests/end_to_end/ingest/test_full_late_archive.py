"""Late readings that wait for the archive delay no current readings."""

import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import twinwarp
from harness.faulty_cluster import FaultyCluster
from harness.feed import run_feed
from harness.markers import requires_virtual_devices
from ingest_support import INGEST_PLANT, export_readings, list_holding_sources
from local_cluster import parse_time, wait_until
from mqtt_support import Peer, run_bridge, run_broker
from support.api_contract import create_reading

pytestmark = requires_virtual_devices


@contextlib.contextmanager
def run_cluster_with_full_archive(directory, plant=None, max_hold="10s"):
    if plant is None:
        plant = directory / "plant.json"
        plant.write_text(json.dumps(INGEST_PLANT))
    option = f"--max-hold={max_hold}"
    with FaultyCluster(directory / "cluster", plant, option) as cluster:
        cluster.virtualize_devices(4 << 30)
        for disk in cluster.disks[:3]:
            disk.fill_disk(free_bytes=480 << 20)
        wait_until(lambda: str(cluster.get_status()).count("nearly full") == 3)
        yield cluster


def get_probe_time(cluster):
    return parse_time(cluster.get_json("/v1/status")["start_time"]) + 1


def is_probe_archived(cluster):
    """A read cannot tell: it may list what only the two other nodes have stored."""
    sensors = cluster.get_json("/v1/sensors")["sensors"]
    sensor = next(x["name"] for x in sensors if x["kind"] == "analog")
    body = {"readings": [create_reading(sensor, get_probe_time(cluster), 1)]}
    response = cluster.send_until_decided("POST", "/v1/readings", body)
    return response.json["refused"][0]["archived"]


def count_late_readings(cluster):
    """Omits the probe."""
    target = f"/v1/late-readings?from={get_probe_time(cluster)}"
    return cluster.send_until_decided("GET", target).body.count(b"\n")


def test_bridge_keeps_its_hold_and_the_reading_through_a_crash(tmp_path):
    with (
        run_cluster_with_full_archive(tmp_path) as cluster,
        run_broker(tmp_path) as broker,
        contextlib.closing(Peer(broker)) as peer,
        run_bridge(cluster, broker) as bridge,
    ):
        late_time = cluster.get_commit_point()
        peer.publish("plant/weld.body", {"time": late_time, "value": "B1"})
        assert "not archived yet" in peer.receive_refusals(1)[0]["message"]
        readings = peer.publish_series(10)
        assert export_readings(cluster, readings[0][1], readings[-1][1]) == readings
        assert list_holding_sources(cluster) == {"mqtt"}

        bridge.kill()
        log_size = len(bridge.read_log())
        bridge.start()
        # A request of the killed bridge may also archive the reading.
        wait_until(lambda: "subscribed" in bridge.read_log()[log_size:])
        cluster.disks[0].free_disk_space()
        wait_until(lambda: count_late_readings(cluster) == 1)
        assert bridge.stop()["refused"] == 1


def test_python_writer_does_not_block(tmp_path):
    with run_cluster_with_full_archive(tmp_path) as cluster:
        refusals = []
        writer = twinwarp.Writer(
            twinwarp.Client(cluster.urls),
            "gateway",
            max_pending_count=100,
            on_refusal=refusals.append,
        )
        with writer, ThreadPoolExecutor(1) as executor:
            late = writer.write("weld.body", "B1", cluster.get_commit_point())
            try:
                sensors = 500 * ["seal.flow"]
                list(executor.map(writer.write, sensors, range(500), timeout=30))
                assert not is_probe_archived(cluster) and refusals == []
            finally:
                cluster.disks[0].free_disk_space()

        assert [refusal.reading for refusal in refusals] == [late]
        assert count_late_readings(cluster) == 1


def test_feed_regains_its_hold_behind_a_late_backlog(tmp_path, generated_plant):
    options = ("--gateways=1", "--backlog=12s", "--backlog-after=1s")
    with run_cluster_with_full_archive(tmp_path, generated_plant, "2s") as cluster:
        with run_feed(cluster.endpoints, 30_000, *options) as report:
            wait_until(lambda: not list_holding_sources(cluster))
            wait_until(lambda: list_holding_sources(cluster))
            assert not is_probe_archived(cluster)
            cluster.disks[0].free_disk_space()

        assert count_late_readings(cluster) == report["refused"] > 200_000
