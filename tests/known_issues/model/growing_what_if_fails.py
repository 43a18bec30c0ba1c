"""An accepted what-if fails as `too_large` when its buffers outgrow the memory.

--control has smaller buffers.
"""

from model_support import IS_CONTROL, create_object, create_plant, finish_scenario
from model_support import run_case, start_cluster


def check_promise() -> tuple[bool, str]:
    objects = [
        create_object("weld", "station", "sink", cycle_time="1m"),
        create_object("sink", "sink"),
    ]
    for rack in ("a", "b", "c", "d"):
        objects.append(create_object(f"{rack}-source", "source", rack, interval="20ms"))
        objects.append(create_object(rack, "buffer", "weld", capacity=5))
    change = {"type": "buffer", "set": {"capacity": 1000 if IS_CONTROL else 1000000}}
    options = ("--memory-budget=64MiB", "--forecast-horizon=0s")
    with start_cluster(create_plant(*objects), *options, node_count=1) as cluster:
        scenario = finish_scenario(cluster, {"horizon": "8h", "changes": [change]})
    is_done = scenario["status"] == "done"
    assert is_done or scenario["error"]["code"] == "too_large", scenario
    return is_done, f"expected status=done; actual {scenario['status']}"


run_case(check_promise)
