"""No read of an object with a large state is one long task of the protocol thread."""

import os
import re
import time

from local_cluster import wait_until
from support.api_contract import list_operations

PART_COUNT = 30_000
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "interval": "250ms", "next": ["store"]},
        {
            "name": "store",
            "type": "buffer",
            "capacity": PART_COUNT + 1000,
            "initial_parts": PART_COUNT,
            "next": ["weld"],
        },
        {"name": "weld", "type": "station", "cycle_time": "251ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
}
# CPU time. Formatting the buffer's parts, or handling many of its states, takes longer.
MAX_TASK_SECONDS = 0.3


def list_read_paths():
    for method, path, _ in list_operations():
        path = path.replace("/v1/objects/{name}", "/v1/objects/store")
        path = path.replace("/v1/parts/{id}", "/v1/parts/P1-0")
        if method.upper() == "GET" and path.startswith("/v1/") and "{" not in path:
            yield path


def test_every_read_of_a_large_buffer_runs_in_short_tasks(start_cluster):
    cluster = start_cluster(
        "--initial-downtime=20s", "--forecast-horizon=0s", plant=PLANT, node_count=1
    )
    cluster.wait_for_commit(time.time_ns())

    def try_request(path):
        status = cluster.send_request("GET", path).status
        return status if status != 503 else None

    statuses = {
        path: wait_until(lambda: try_request(path)) for path in list_read_paths()
    }

    for path in ("/v1/events", "/v1/losses", "/v1/objects/store/history"):
        assert statuses[path] == 200
    metrics = cluster.send_request("GET", "/metrics").body.decode()
    seconds = re.search(r"^twinwarp_longest_task_seconds (\S+)", metrics, re.MULTILINE)
    assert float(seconds[1]) < MAX_TASK_SECONDS or "TWINWARP_IS_SANITIZED" in os.environ
