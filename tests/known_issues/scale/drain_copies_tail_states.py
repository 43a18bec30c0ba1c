"""A drain stops commit while new replicas copy the states of the open segment.

Six nodes run six LPs with a high event rate, and one node is drained. --control has
segments of 2 s. Options, in seconds: --segment=30, and --delay=0.01 for each packet.
"""

import contextlib
import itertools
import time

from scale_support import IS_CONTROL, SECOND, Cluster, get_option, run_case

NODE_COUNT = 6
# Up to 19,250 events a second, of the 20,000 that an LP may have.
LINES_PER_LP = 11


def create_plant():
    objects = []
    types = [{"type": "source", "interval": "10ms"}]
    types += [{"type": "station", "cycle_time": "7ms"}] * 5
    for line in range(LINES_PER_LP * NODE_COUNT):
        lp = line // LINES_PER_LP
        names = [f"line{line}-{index}" for index in range(len(types) + 1)]
        for name, fields, successor in zip(names, types, names[1:]):
            objects.append({"name": name, "lp": lp, "next": [successor], **fields})
        objects.append({"name": names[-1], "lp": lp, "type": "sink"})
    return {"format": 1, "objects": objects}


def measure_max_lag(cluster, duration_seconds):
    commit_point, max_lag = None, 0
    deadline = time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        time.sleep(0.05)
        if commit_point := cluster.get_commit_point([0]) or commit_point:
            max_lag = max(max_lag, (time.time_ns() - commit_point) / SECOND)
    return max_lag


def check_promise(directory):
    segment_seconds, delay = get_option("segment", 30), get_option("delay", 0.01)
    settings = {"segment_duration": f"{2 if IS_CONTROL else segment_seconds}s"}
    with Cluster(
        directory, create_plant(), NODE_COUNT, settings, has_network_faults=True
    ) as cluster:
        cluster.create_cluster()
        time.sleep(segment_seconds - 7)
        links = itertools.permutations(cluster.nodes, 2)
        with (
            cluster.network.delay_packets(links, delay)
            if delay
            else contextlib.nullcontext()
        ):
            initial_lag = measure_max_lag(cluster, 4)
            cluster.start_command(
                "cluster", "drain", "--node=1", f"--url={cluster.urls[0]}"
            )
            drain_lag = measure_max_lag(cluster, 10)
        print(*cluster.search_logs("is active"), sep="\n")
    return drain_lag < 2, (
        f"expected: commit lag below 2 s; actual: {initial_lag:.2f} s before the drain,"
        f" {drain_lag:.2f} s during it"
    )


run_case(check_promise)
