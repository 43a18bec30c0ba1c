"""Requests that a paused node handles late, or whose replies are late."""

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


def test_reply_that_waits_for_a_slow_commit_does_not_end_the_hold(start_cluster):
    options = ("--slow-lp=1", "--slow-event-time=10ms", "--forecast-horizon=0s")
    cluster = start_cluster(
        *options, "--lateness=0s", "--max-hold=4s", plant=INGEST_PLANT, node_count=1
    )

    def list_refused_indexes(sensor, times, **fields):
        readings = [{"sensor": sensor, "time": x, "value": x % 2} for x in times]
        batch = {"readings": readings, **fields}
        response = cluster.send_until_decided("POST", "/v1/readings", batch)
        return [refusal["index"] for refusal in response.json["refused"]]

    burst_time = time.time_ns()
    list_refused_indexes("seal.flow", [], source="gateway", watermark=burst_time)
    burst_time += 2 * SECOND
    # These take the engine at least 12 s.
    assert not list_refused_indexes("weld.fault", range(burst_time, burst_time + 1200))
    watermark = burst_time + SECOND // 10
    list_refused_indexes("seal.flow", [], source="gateway", watermark=watermark)
    time.sleep(3)

    assert list_refused_indexes("seal.flow", [watermark], source="gateway") == [0]
    assert not list_refused_indexes("seal.flow", [watermark + 1], source="gateway")
