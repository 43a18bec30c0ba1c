"""A request that is in progress while its source is deleted."""

import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

from local_cluster import wait_until
from support.api_contract import LINE_PLANT

# A node splits a request with more than 4,096 readings into several batches.
READING_COUNT = 5000


def test_a_large_request_in_progress_does_not_restore_the_hold(start_cluster):
    cluster = start_cluster("--max-hold", "60s", plant=LINE_PLANT, node_count=1)

    def create_batch(reading_count):
        # The lead keeps the watermark current on a slow machine.
        watermark = time.time_ns() + 20 * 10**9
        readings = [
            {"sensor": "weld.current", "time": watermark - index, "value": 1}
            for index in range(reading_count)
        ]
        return {"source": "gateway", "watermark": watermark, "readings": readings}

    def list_holders():
        sources = cluster.get_json("/v1/status")["sources"]
        return [source["name"] for source in sources if source["holding"]]

    cluster.send_until_decided("POST", "/v1/readings", create_batch(0))
    wait_until(list_holders)
    body = json.dumps(create_batch(READING_COUNT)).encode()
    headers = {"Content-Type": "application/json", "Content-Length": str(len(body))}
    connection = http.client.HTTPConnection(urlsplit(cluster.url).netloc, timeout=30)
    with contextlib.closing(connection):
        # The node already reads this connection when the headers arrive.
        connection.request("GET", "/v1/status")
        connection.getresponse().read()
        connection.request("POST", "/v1/readings", body[:-1], headers)
        cluster.wait_for_commit(time.time_ns())
        assert cluster.send_until_decided("DELETE", "/v1/sources/gateway").status == 204
        connection.send(body[-1:])
        assert connection.getresponse().status in (200, 503)
    assert list_holders() == []
