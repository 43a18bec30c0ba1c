"""A delayed empty batch moves a watermark past the source's queued readings.

A source with max_disorder sends one request at a time. The last byte of a heartbeat is
delayed by 3 s, far below max_hold. A reading that was taken just after the heartbeat
was sent then gets too_late. --control gives the heartbeat an explicit watermark.
"""

import contextlib
import http.client
import json
import time
from urllib.parse import urlsplit

from local_cluster import wait_until
from plant_support import IS_CONTROL, run_check, start_cluster

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "500ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "weld.current", "object": "weld", "kind": "analog"}],
}
HEARTBEAT = {"source": "gateway", "max_disorder": "500ms", "readings": []}


def check_queued_reading():
    with start_cluster(PLANT, "--max-hold", "60s", node_count=1) as cluster:

        def acquire_hold():
            cluster.post_json("/v1/readings", HEARTBEAT)
            sources = cluster.get_json("/v1/status")["sources"]
            return any(source["holding"] for source in sources)

        wait_until(acquire_hold)
        explicit = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
        body = json.dumps(explicit if IS_CONTROL else HEARTBEAT).encode()
        connection = http.client.HTTPConnection(
            urlsplit(cluster.url).netloc, timeout=20
        )
        with contextlib.closing(connection):
            headers = {
                "Content-Type": "application/json",
                "Content-Length": str(len(body)),
            }
            connection.request("POST", "/v1/readings", body[:-1], headers)
            reading = {"sensor": "weld.current", "time": time.time_ns(), "value": 7.5}
            time.sleep(3)
            connection.send(body[-1:])
            connection.getresponse().read()
        deadline = time.monotonic() + 8
        while (
            cluster.get_commit_point() < reading["time"] and time.monotonic() < deadline
        ):
            time.sleep(0.05)
        batch = {**HEARTBEAT, "readings": [reading]}
        response = cluster.send_until_decided("POST", "/v1/readings", batch)
        codes = [refusal["code"] for refusal in response.json["refused"]]
    return not codes, "no refusal", codes


run_check(check_queued_reading)
