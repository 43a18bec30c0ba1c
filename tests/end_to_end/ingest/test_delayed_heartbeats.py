"""A heartbeat without a timestamp that is delayed in part or as a whole."""

import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

import pytest

from harness.client import SECOND
from local_cluster import parse_time, wait_until

HEARTBEAT = {"source": "gateway", "max_disorder": "500ms", "readings": []}
DELAY_SECONDS = 8


def send_delayed_body(cluster, heartbeat, delay_seconds):
    """Returns the status of the response."""
    body = json.dumps(heartbeat).encode()
    headers = {"Content-Type": "application/json", "Content-Length": str(len(body))}
    connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=30)
    with contextlib.closing(connection):
        connection.request("POST", "/v1/readings", body[:-1], headers)
        time.sleep(delay_seconds)
        connection.send(body[-1:])
        return connection.getresponse().status


def acquire_hold(cluster):
    cluster.send_until_decided("POST", "/v1/readings", HEARTBEAT)
    sources = cluster.get_json("/v1/status")["sources"]
    return any(source["holding"] for source in sources)


def get_watermark(cluster):
    return parse_time(cluster.get_json("/v1/status")["sources"][0]["watermark"])


def test_a_heartbeat_that_was_current_at_its_headers_starts_a_hold(start_cluster):
    cluster = start_cluster("--max-hold", "60s", node_count=1)
    heartbeat = {**HEARTBEAT, "max_disorder": "1s"}
    # A node that an overloaded machine has suspended may answer 503.
    wait_until(lambda: send_delayed_body(cluster, heartbeat, 1.3) == 200, 60)
    (source,) = cluster.get_json("/v1/status")["sources"]
    assert source["holding"]


def test_a_heartbeat_counts_from_the_arrival_of_its_headers(start_cluster):
    cluster = start_cluster("--max-hold", "60s", node_count=1)
    wait_until(lambda: acquire_hold(cluster))
    assert send_delayed_body(cluster, HEARTBEAT, DELAY_SECONDS) == 200
    time.sleep(0.5)
    (source,) = cluster.get_json("/v1/status")["sources"]
    assert source["holding"]
    assert source["lag_seconds"] > DELAY_SECONDS / 2


@pytest.mark.parametrize("has_watermark", [False, True])
def test_a_delayed_heartbeat_releases_no_later_reading(start_cluster, has_watermark):
    cluster = start_cluster("--max-hold", "60s", node_count=1)
    sensors = cluster.get_json("/v1/sensors")["sensors"]
    sensor = next(x["name"] for x in sensors if x["kind"] == "analog")
    wait_until(lambda: acquire_hold(cluster))
    # A hold begins at the commit point, which a later heartbeat passes.
    start_time = get_watermark(cluster)
    wait_until(lambda: acquire_hold(cluster) and get_watermark(cluster) > start_time)
    reading_time = time.time_ns()
    heartbeat = HEARTBEAT
    if has_watermark:
        heartbeat = {"source": "gateway", "watermark": reading_time - 1, "readings": []}
    # The network delays the whole heartbeat.
    wait_until(lambda: time.time_ns() > reading_time + 3 * SECOND)
    former_watermark = get_watermark(cluster)
    cluster.send_until_decided("POST", "/v1/readings", heartbeat)
    wait_until(lambda: get_watermark(cluster) > former_watermark)
    cluster.wait_for_commit(get_watermark(cluster))

    readings = [{"sensor": sensor, "time": reading_time, "value": 1}]
    batch = {**heartbeat, "readings": readings}
    refusals = cluster.send_until_decided("POST", "/v1/readings", batch).json["refused"]
    cluster.send_until_decided("DELETE", "/v1/sources/gateway")
    cluster.wait_for_commit(reading_time + 1)
    query = f"from={reading_time - 1}&to={reading_time + 1}"
    response = cluster.send_until_decided("GET", f"/v1/readings?{query}")
    assert response.status == 200
    assert len(response.body.splitlines()) == 1
    assert refusals == []
