"""The period beyond the window has no bottleneck.

--control reads the overall period.
"""

from model_support import (
    IS_CONTROL,
    create_single_station_plant,
    run_case,
    run_scenario,
    start_cluster,
)


def check_promise() -> tuple[bool, str]:
    with start_cluster(
        create_single_station_plant(cycle_time="60s"), node_count=1
    ) as cluster:
        extension = run_scenario(cluster, {"horizon": "1h", "extension": "1h"})[
            "result"
        ]["extension"]
    bottleneck = extension["overall" if IS_CONTROL else "beyond"]["plant"]["bottleneck"]
    return bottleneck["object"] == "weld", f"expected weld; actual {bottleneck}"


run_case(check_promise)
