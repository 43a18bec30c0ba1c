"""A restarted node that is short of memory admits only the holder that limits commit.

Two sources hold, and send readings without a watermark. After a restart, the first
exhausts memory_budget, and the second gets 503. --control leaves the restart out.
"""

import itertools
import time

from scale_support import IS_CONTROL, SECOND, Cluster, run_case

from end_to_end.ingest.test_ingest_admission import encode_readings
from end_to_end.ingest.test_ingest_memory import PLANT
from local_cluster import wait_until

SOURCES = ["first", "second"]


def start_holds(cluster):
    """Returns the first source's watermark, or False unless both sources hold."""
    watermark = time.time_ns() + SECOND // 2
    for index, source in enumerate(SOURCES):
        body = {"source": source, "watermark": watermark + index, "readings": []}
        cluster.try_request(0, "POST", "/v1/readings", body)
    holders = [x["name"] for x in cluster.get_status()["sources"] if x["holding"]]
    return holders == SOURCES and watermark


def is_admitted(cluster, source, times):
    body = b'{"source":"%s",%s}' % (source.encode(), encode_readings(times))
    response = cluster.try_request(0, "POST", "/v1/readings", body, timeout=30)
    return response is not None and response.status != 503


def check_promise(directory):
    settings = {"max_hold": "5m"}
    with Cluster(directory, PLANT, 1, settings, memory_budget="64MiB") as cluster:
        cluster.create_cluster()
        watermark = wait_until(lambda: start_holds(cluster), 120)
        cluster.wait_for_commit(watermark, 30)
        if not IS_CONTROL:
            cluster.kill_nodes(cluster.nodes)
            cluster.start_nodes(cluster.nodes)
        times = itertools.count(watermark + len(SOURCES))
        wait_until(lambda: is_admitted(cluster, "non-holder", [next(times)]), 120)
        for _ in range(30):
            is_exhausted = not is_admitted(cluster, "non-holder", [next(times)])
            is_admitted(cluster, "first", itertools.islice(times, 100_000))
            if is_exhausted:
                break
        result = any(is_admitted(cluster, "second", [next(times)]) for _ in range(3))
    return result, f"expected: the second holder is admitted; actual: {result}"


run_case(check_promise)
