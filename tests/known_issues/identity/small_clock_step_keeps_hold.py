"""A source keeps its hold after its clock steps back by about its request interval.

The source sends a reading every 2.5 s, and steps back by 2.75 s. It should lose its
hold as `wrong_clock`, but delays commit by the step. --control sends every 0.1 s.
"""
import time

from identity_support import IS_CONTROL, SECOND, Cluster, create_line_plant, run_case

from local_cluster import wait_until

INTERVAL_SECONDS = 0.1 if IS_CONTROL else 2.5
CLOCK_STEP = 11 * SECOND // 4


def send_reading(cluster, clock_offset):
    """Returns whether the source holds afterwards."""
    time_ns = time.time_ns() + clock_offset
    reading = {"sensor": "weld0.current", "time": time_ns, "value": 1}
    body = {"source": "gateway", "watermark": time_ns, "readings": [reading]}
    cluster.send_until_decided("POST", "/v1/readings", body)
    return any(x["holding"] for x in cluster.get_json("/v1/status")["sources"])


def check_hold(directory):
    with Cluster(directory, create_line_plant(1), 1, {"max_hold": "5m"}) as cluster:
        cluster.create_cluster()
        wait_until(lambda: send_reading(cluster, 0), 120)
        deadline = time.monotonic() + 15
        is_holding = True
        while is_holding and time.monotonic() < deadline:
            time.sleep(INTERVAL_SECONDS)
            is_holding = send_reading(cluster, -CLOCK_STEP)
        return {"holding": False}, {"holding": is_holding}


run_case(check_hold)
