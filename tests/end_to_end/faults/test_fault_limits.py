"""Beyond the fault model, the cluster must stop and report the cause."""

import re
import time

import pytest

from harness.client import SECOND, Client, get_time
from harness.faults import wipe_disks
from harness.faulty_cluster import CONTROL_NODE_COUNT, FaultyCluster
from local_cluster import parse_time, wait_until

pytestmark = pytest.mark.long_running


@pytest.fixture
def faulty_cluster(start_cluster):
    cluster = start_cluster("--grace-period=1s", node_count=10)
    return FaultyCluster(cluster.directory, cluster.plant, node_count=10)


def list_members(lp):
    return lp["replicas"] + lp["witnesses"]


def test_stops_and_names_lp_that_lost_all_copies(faulty_cluster):
    client = Client(faulty_cluster.endpoints)
    client.wait_for_commit(get_time() + SECOND)
    # The fewest control nodes, so that the register survives.
    lp = min(
        faulty_cluster.get_status()["lps"],
        key=lambda lp: sum(node < CONTROL_NODE_COUNT for node in list_members(lp)),
    )
    sensors = client.get_json("/v1/sensors")["sensors"]
    sensor = next(
        x for x in sensors if x["lp"] == lp["index"] and x["kind"] == "analog"
    )
    commit_point = client.get_commit_point()

    with wipe_disks(faulty_cluster, list_members(lp)):
        loss_time = get_time()

    def is_loss_reported():
        status = faulty_cluster.get_status()
        text = " ".join([status["holding_commit"], *status["warnings"]])
        return not status["healthy"] and re.search(
            rf"(?i)\blp[ =]{lp['index']}\b", text
        )

    wait_until(is_loss_reported)
    time.sleep(3)
    assert is_loss_reported()
    reply = client.send_request("GET", "/v1/commit")
    assert not reply.is_decided or parse_time(reply.json["commit_point"]) < loss_time
    path = f"/v1/objects/{sensor['object']}?at={commit_point}"
    assert client.send_request("GET", path, timeout=30).status == 503
    batch = {"readings": [{"sensor": sensor["name"], "time": get_time(), "value": 1}]}
    assert client.send_request("POST", "/v1/readings", batch, timeout=30).status == 503


def test_node_without_quorum_refuses_readings_and_what_ifs(start_cluster):
    cluster = start_cluster()
    sensors = cluster.get_json("/v1/sensors")["sensors"]
    sensor = next(x["name"] for x in sensors if x["kind"] == "analog")
    for node in range(3):
        cluster.kill_node(node)

    def is_refused(method, path, body=None):
        response = cluster.send_request(method, path, body, node=4)
        return response.status == 503 and "has no quorum" in str(response.json)

    # The timeout of a request has another message.
    reading = {"sensor": sensor, "time": get_time(), "value": 1}
    batch = {"source": "gateway", "watermark": get_time(), "readings": [reading]}
    wait_until(lambda: is_refused("POST", "/v1/readings", batch))
    request = {"horizon": "1m", "changes": []}
    wait_until(lambda: is_refused("POST", "/v1/scenarios", request))
