"""A source that raises its disorder by over 2 s loses its hold as wrong_clock.

Its clock is correct. Its watermarks trail that clock by 100 ms, and then by 6 s.
With --control, they then trail it by 1.1 s.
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
    "sensors": [{"name": "weld.count", "object": "weld", "kind": "counter"}],
}


def check_source_state():
    with start_cluster(PLANT, "--max-hold", "60s", node_count=1) as cluster:

        def send_watermark(disorder_ms):
            watermark = time.time_ns() - disorder_ms * 10**6
            batch = {"source": "gateway", "watermark": watermark, "readings": []}
            cluster.post_json("/v1/readings", batch)
            time.sleep(0.1)
            return cluster.get_json("/v1/status")["sources"]

        wait_until(lambda: any(source["holding"] for source in send_watermark(100)))
        states = {
            source["state"]
            for _ in range(40)
            for source in send_watermark(1100 if IS_CONTROL else 6000)
        }
    return "wrong_clock" not in states, "no state=wrong_clock", sorted(states)


run_check(check_source_state)
