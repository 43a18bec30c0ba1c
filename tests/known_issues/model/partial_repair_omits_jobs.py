"""An area lacks the jobs of the bodies that ship from a repair that returns most.

With --control the repair returns all of them.
"""

from model_support import IS_CONTROL, create_object, create_plant, run_case
from model_support import simulate_plant


def check_promise() -> tuple[bool, str]:
    inspection = {"cycle_time": "1s", "rework": "repair", "rework_rate": 0.4}
    shares = {"check": 6, "sink": 0 if IS_CONTROL else 4}
    split = {"cycle_time": "1s", "routing": "percentage", "shares": shares}
    plant = create_plant(
        create_object("source", "source", "check", interval="1h"),
        create_object("check", "inspection", "sink", area="paint", **inspection),
        create_object("repair", "station", "check", "sink", area="repair", **split),
        create_object("sink", "sink"),
    )
    kpis = simulate_plant(plant, "100h30m")["kpis"]
    assert kpis["plant"]["job_count"] == 100, kpis
    actual = kpis["areas"]["paint"]["job_count"]
    return actual == 100, f"expected job_count=100; actual {actual}"


run_case(check_promise)
