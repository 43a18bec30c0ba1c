"""A planner's distributed what-if waits for the long runs of two other planners.

Those reserve all memory for runs. --control has only one of them.
"""

import time

from model_support import IS_CONTROL, create_object, create_plant, run_case
from model_support import start_cluster, submit_scenario

from local_cluster import wait_until


def check_promise() -> tuple[bool, str]:
    stations = [
        create_object(f"s{lp}", "station", f"s{lp + 1}", cycle_time="200ms", lp=lp)
        for lp in range(5)
    ]
    plant = create_plant(
        create_object("source", "source", "s0", lp=0),
        *stations,
        create_object("s5", "sink"),
    )
    options = "--memory-budget=172MiB --scenario-threads=1 --forecast-horizon=0s"
    with start_cluster(plant, *options.split()) as cluster:

        def submit_run(planner: str) -> str:
            request = {"horizon": "168h", "engine": "time_warp", "workers": 5}
            return submit_scenario(cluster, request | {"planner": planner})

        def has_progress(path: str) -> bool:
            return cluster.get_json(path)["progress"] > 0

        paths = list(map(submit_run, "a" if IS_CONTROL else "ab"))
        wait_until(lambda: all(map(has_progress, paths)), 300)
        path = submit_run("c")
        deadline = time.monotonic() + 8
        while not (has_started := has_progress(path)) and time.monotonic() < deadline:
            time.sleep(0.1)
    return has_started, f"expected has_started=True; actual {has_started}"


run_case(check_promise)
