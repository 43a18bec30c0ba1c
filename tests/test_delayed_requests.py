"""Requests that a paused node handles after their client has given up."""

import contextlib
import json
import signal
import time

import pytest

from ingest_support import INGEST_PLANT, SECOND, list_holding_sources
from local_cluster import parse_time, wait_until

PAUSED_NODE = 4


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--max-hold=10m", plant=INGEST_PLANT)


@contextlib.contextmanager
def delay_request(cluster, path, body):
    """PAUSED_NODE handles the request when the block has ended."""
    cluster.signal_node(PAUSED_NODE, signal.SIGSTOP)
    try:
        with pytest.raises(TimeoutError):
            cluster.send_request("POST", path, body, PAUSED_NODE, timeout=1)
        yield
    finally:
        cluster.signal_node(PAUSED_NODE, signal.SIGCONT)
    cluster.get_commit_point(PAUSED_NODE)


def test_stale_late_state_does_not_replace_a_newer_one(cluster):
    late_time = cluster.get_commit_point()
    reading = {"sensor": "weld.fault", "time": late_time, "value": True}
    batch = {"resend_late": True, "readings": [reading]}
    with delay_request(cluster, "/v1/readings", batch):
        response = cluster.send_until_decided("POST", "/v1/readings", batch).json
        newer = reading | {"time": time.time_ns() + SECOND, "value": False}
        cluster.send_until_decided(
            "POST", "/v1/readings", batch | {"readings": [newer]}
        )
        cluster.wait_for_commit(newer["time"])
    cluster.wait_for_commit(time.time_ns() + 3 * SECOND)

    export = cluster.send_until_decided("GET", f"/v1/readings?from={late_time}")
    resend, last = map(json.loads, export.body.splitlines())
    assert (resend["value"], last["value"]) == (True, False)
    assert parse_time(resend["original_time"]) == late_time
    identity = {"time": resend["time"], "sequence": resend["sequence"]}
    assert response["resent"] == [{"index": 0, **identity}]


def test_stale_heartbeat_does_not_release_a_backlog(cluster):
    heartbeat = {"source": "gateway", "max_disorder": "250ms", "readings": []}

    def is_holding():
        cluster.send_until_decided("POST", "/v1/readings", heartbeat, PAUSED_NODE)
        return list_holding_sources(cluster)

    wait_until(is_holding)
    with delay_request(cluster, "/v1/readings", heartbeat):
        reading = {"sensor": "weld.current", "time": time.time_ns(), "value": 1}
        time.sleep(1)
    wait_until(
        lambda: all(
            x["state"] == "active" for x in cluster.get_json("/v1/status")["nodes"]
        )
    )
    time.sleep(2)

    batch = heartbeat | {"readings": [reading]}
    assert cluster.send_until_decided("POST", "/v1/readings", batch).status == 200
