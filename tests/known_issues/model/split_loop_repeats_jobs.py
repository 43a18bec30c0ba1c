"""An area counts a job for each pass of a loop through a `percentage` split.

With --control no body takes the loop.
"""

from model_support import IS_CONTROL, create_object, create_plant, run_case
from model_support import simulate_plant


def check_promise() -> tuple[bool, str]:
    shares = {"sink": 7, "weld": 0 if IS_CONTROL else 3}
    split = {"cycle_time": "1s", "routing": "percentage", "shares": shares}
    plant = create_plant(
        create_object("source", "source", "weld", interval="1h"),
        create_object("weld", "station", "check", cycle_time="1s", area="body"),
        create_object("check", "station", "sink", "weld", **split),
        create_object("sink", "sink"),
    )
    kpis = simulate_plant(plant, "100h30m")["kpis"]
    assert kpis["plant"]["job_count"] == 100, kpis
    actual = kpis["areas"]["body"]["job_count"]
    return actual == 100, f"expected job_count=100; actual {actual}"


run_case(check_promise)
