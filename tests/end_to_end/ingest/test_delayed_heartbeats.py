"""A heartbeat without a timestamp whose body arrives after its headers."""

import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

from local_cluster import wait_until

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


def test_a_heartbeat_that_was_current_at_its_headers_starts_a_hold(start_cluster):
    cluster = start_cluster("--max-hold", "60s", node_count=1)
    heartbeat = {**HEARTBEAT, "max_disorder": "1s"}
    # A node that an overloaded machine has suspended may answer 503.
    wait_until(lambda: send_delayed_body(cluster, heartbeat, 1.3) == 200, 60)
    (source,) = cluster.get_json("/v1/status")["sources"]
    assert source["holding"]


def test_a_heartbeat_counts_from_the_arrival_of_its_headers(start_cluster):
    cluster = start_cluster("--max-hold", "60s", node_count=1)

    def acquire_hold():
        cluster.send_until_decided("POST", "/v1/readings", HEARTBEAT)
        sources = cluster.get_json("/v1/status")["sources"]
        return any(source["holding"] for source in sources)

    wait_until(acquire_hold)
    assert send_delayed_body(cluster, HEARTBEAT, DELAY_SECONDS) == 200
    time.sleep(0.5)
    (source,) = cluster.get_json("/v1/status")["sources"]
    assert source["holding"]
    assert source["lag_seconds"] > DELAY_SECONDS / 2
