"""A crash just after the 200 loses a future watermark that is not a source's first.

The hold then expires although the acknowledged watermark is still ahead of wall-clock.
--control waits 3 s before the crash.
"""

import time

from local_cluster import wait_until
from plant_support import IS_CONTROL, run_check, start_cluster

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "500ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
}


def check_hold():
    with start_cluster(PLANT, "--max-hold", "2s", node_count=1) as cluster:

        def send_watermark(lead_seconds):
            watermark = time.time_ns() + lead_seconds * 10**9
            batch = {"source": "poller", "watermark": watermark, "readings": []}
            cluster.post_json("/v1/readings", batch)

        def acquire_hold():
            send_watermark(0)
            return any(
                source["holding"]
                for source in cluster.get_json("/v1/status")["sources"]
            )

        wait_until(acquire_hold)
        # The first future watermark starts the minimum interval between two writes.
        send_watermark(3)
        time.sleep(0.1)
        send_watermark(55)
        time.sleep(3 if IS_CONTROL else 0)
        cluster.kill_node(0)
        crash_time = time.time_ns()
        cluster.start_node(0)
        cluster.wait_for_commit(crash_time + 4 * 10**9)
        source = cluster.get_json("/v1/status")["sources"][0]
    return source["holding"], "holding=True", source


run_check(check_hold)
