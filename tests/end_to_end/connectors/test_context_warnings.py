"""Each connector warns if a field without a role varies for one sensor."""

import contextlib
import json
import time

import pytest

from ingest_support import INGEST_PLANT, export_readings, get_future_time
from local_cluster import run_twinwarp, wait_until
from mqtt_support import CLUSTER_OPTIONS, Broker, Peer, run_bridge

WARNING = 'has values with gun="G1" and with gun="G2"'
TABLE = """time,gun,tag,value
2027-01-07T06:10:00.0Z,G1,weld.fault,1
2027-01-07T06:10:00.1Z,G2,weld.fault,0
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT, node_count=1)


def test_simulate_and_feed_warn(cluster, tmp_path):
    plant, table = tmp_path / "plant.json", tmp_path / "readings.csv"
    plant.write_text(json.dumps(INGEST_PLANT))
    table.write_text(TABLE)
    simulate = ("simulate", plant, "--start=2027-01-07T06:09:00Z", "--duration=2m")
    feed = ("feed", "--url", *cluster.urls, "--shift-to-now")

    assert WARNING in run_twinwarp(*simulate, "--readings", table).stderr
    assert WARNING in run_twinwarp(*feed, "--replay", table, check=False).stderr


def test_node_warns_once_of_a_tag(cluster):
    for gun in (1, 2, 3):
        line = f"weld,gun=G{gun} current={gun} {get_future_time()}"
        cluster.send_until_decided("POST", "/api/v2/write", line.encode())

    log = cluster.read_node_log(0).replace('\\"', '"')
    assert WARNING in log
    assert "G3" not in log
    assert (
        b"\ntwinwarp_varying_tags 1\n" in cluster.send_request("GET", "/metrics").body
    )


def test_bridge_warns_and_stores_both_values(cluster, tmp_path, capfd):
    broker = Broker(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(broker.kill)
        peer = stack.enter_context(contextlib.closing(Peer(broker)))
        stack.enter_context(run_bridge(cluster, broker, "--use-arrival-time"))
        start_time = time.time_ns()
        for gun in (1, 2):
            peer.publish("plant/seal/flow", {"gun": f"G{gun}", "value": gun})

        def list_values():
            readings = export_readings(cluster, start_time, time.time_ns())
            return [value for sensor, _, value in readings if sensor == "seal.flow"]

        wait_until(lambda: list_values() == [1, 2])

    assert WARNING in capfd.readouterr().err
