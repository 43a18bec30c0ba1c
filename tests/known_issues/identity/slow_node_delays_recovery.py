"""A node on slow links and a paused control node together delay commit by about 5 s.

The coordinator's packets take 200 ms each way, or with --follower those of another
node. With --control, no packets are delayed.
"""
import sys
import time

from identity_support import (
    IS_CONTROL,
    SECOND,
    Cluster,
    create_line_plant,
    log_message,
    run_case,
)
from local_cluster import parse_time


def check_lag(directory):
    with Cluster(directory, create_line_plant()) as cluster:
        network = cluster.create_network()
        cluster.create_cluster()
        cluster.wait_for_commit(time.time_ns() + SECOND)
        coordinator = cluster.get_json("/v1/status")["coordinator"]
        slow_node = (coordinator + ("--follower" in sys.argv)) % 5
        links = [(x, slow_node) for x in range(5) if x != slow_node]
        links += [link[::-1] for link in links]
        commit_point, max_lag = cluster.get_commit_point(), 0
        with network.delay_packets([] if IS_CONTROL else links, 0.2):
            with cluster.pause_node((coordinator + 2) % 5):
                deadline = time.monotonic() + 18
                while time.monotonic() < deadline:
                    response = cluster.try_request(
                        (coordinator + 3) % 5, "GET", "/v1/status"
                    )
                    max_lag = max(max_lag, (time.time_ns() - commit_point) / SECOND)
                    if response and response.status == 200:
                        commit_point = parse_time(response.json["commit_point"])
                    time.sleep(0.1)
        log_message(f"max_lag={max_lag:.1f} s")
        cluster.wait_for_commit(time.time_ns())
        return {"has_lag_over_4_seconds": False}, {
            "has_lag_over_4_seconds": max_lag > 4
        }


run_case(check_lag)
