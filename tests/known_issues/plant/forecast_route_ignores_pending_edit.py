"""GET /v1/forecast uses the former plant after an acknowledged edit's time.

The edit raises cycle_time from 500 ms to 60 s, and a reading 55 s ahead defers its
switch. A forecast that starts after the acknowledgement still has the former output for
its whole horizon. --control omits the reading.
"""

import time

from local_cluster import parse_time, wait_until
from plant_support import IS_CONTROL, edit_object, run_check, start_cluster

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "500ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "weld.current", "object": "weld", "kind": "analog"}],
}


def check_forecast():
    with start_cluster(PLANT, "--forecast-horizon", "1h", node_count=1) as cluster:
        if not IS_CONTROL:
            cluster.send_reading("weld.current", 1, delay=55)
        # A live change renews the forecast once it is committed.
        change_time = time.time_ns() + 8 * 10**9
        change = {"object": "in", "stop_for": "1s"}
        cluster.post_json("/v1/changes", {"time": change_time, "changes": [change]})
        cluster.post_json("/v1/plant", edit_object(PLANT, "weld", cycle_time="60s"))
        if IS_CONTROL:
            cluster.wait_for_commit(change_time + 10**9)
            change_time = cluster.apply_changes(change)
        wait_until(
            lambda: parse_time(cluster.get_json("/v1/forecast")["commit_point"])
            >= change_time
        )
        job_count = cluster.get_json("/v1/forecast")["result"]["plant"]["job_count"][
            "mean"
        ]
    return job_count < 200, "job_count below 200", job_count


run_check(check_forecast)
