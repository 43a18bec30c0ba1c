"""Each connector warns of varying context, and refuses a second tool of a sensor."""

import contextlib
import json
import time

import pytest

from ingest_support import INGEST_PLANT, export_readings, get_future_time
from local_cluster import run_twinwarp, wait_until
from mqtt_support import CLUSTER_OPTIONS, Broker, Peer, run_bridge
from support.api_contract import ApiClient

WARNING = 'has values with batch="B1" and with batch="B2"'
TABLE = """time,batch,tag,value
2027-01-07T06:10:00.0Z,B1,weld.fault,1
2027-01-07T06:10:00.1Z,B2,weld.fault,0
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
    for batch in (1, 2, 3):
        line = f"weld,batch=B{batch} current={batch} {get_future_time()}"
        cluster.send_until_decided("POST", "/api/v2/write", line.encode())

    log = cluster.read_node_log(0).replace('\\"', '"')
    assert WARNING in log
    assert "B3" not in log
    assert (
        b"\ntwinwarp_varying_tags 1\n" in cluster.send_request("GET", "/metrics").body
    )


def test_node_warns_of_the_host_that_another_node_has_seen(start_cluster):
    cluster = start_cluster(plant=INGEST_PLANT, node_count=5)
    api = ApiClient(cluster)
    for node in (1, 2):
        line = f"weld,host=line-{node} fault=0 {get_future_time()}".encode()
        wait_until(
            lambda: api.send_request("POST", "/api/v2/write", line, node).status == 204
        )

    log = cluster.read_node_log(2).replace('\\"', '"')
    assert 'with host="line-2" and with host="line-1"' in log


def check_bridged_values(cluster, tmp_path, payloads, expected):
    broker = Broker(tmp_path)
    with contextlib.ExitStack() as stack:
        stack.callback(broker.kill)
        peer = stack.enter_context(contextlib.closing(Peer(broker)))
        stack.enter_context(run_bridge(cluster, broker, "--use-arrival-time"))
        start_time = time.time_ns()
        for payload in payloads:
            peer.publish("plant/seal/flow", payload)

        def list_values():
            readings = export_readings(cluster, start_time, time.time_ns())
            return [value for sensor, _, value in readings if sensor == "seal.flow"]

        wait_until(lambda: list_values() == expected)


def test_bridge_warns_and_stores_both_values(cluster, tmp_path, capfd):
    payloads = [{"batch": f"B{batch}", "value": batch} for batch in (1, 2)]
    check_bridged_values(cluster, tmp_path, payloads, [1, 2])

    assert WARNING in capfd.readouterr().err


def test_node_refuses_a_second_gun(cluster):
    def write_gun(gun):
        line = f"weld,gun=G{gun} fault=0 {get_future_time()}"
        return cluster.send_until_decided("POST", "/api/v2/write", line.encode()).status

    assert [write_gun(gun) for gun in (1, 2, 1)] == [204, 422, 204]


def test_bridge_refuses_a_second_gun(start_cluster, tmp_path):
    cluster = start_cluster(*CLUSTER_OPTIONS, plant=INGEST_PLANT, node_count=1)
    payloads = [{"gun": gun, "value": value} for value, gun in enumerate((1, 2, 1))]
    check_bridged_values(cluster, tmp_path, payloads, [0, 2])
