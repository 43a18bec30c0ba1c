"""An oven with `reserve_exit` keeps a merge's slot once its buffer has capacity 0.

It has no part, so the other line waits. --control has the default reservation.
"""

from model_support import IS_CONTROL, create_object, create_plant, run_case
from model_support import simulate_plant


def check_promise() -> tuple[bool, str]:
    oven = create_object("oven", "oven", "cooling", capacity=2, dwell_time="1m")
    plant = create_plant(
        create_object("rare", "source", "oven", interval="1h"),
        oven if IS_CONTROL else oven | {"reserve_exit": True},
        create_object("cooling", "buffer", "merge", capacity=2),
        create_object("main", "source", "merge", interval="1m"),
        create_object("merge", "station", "sink", cycle_time="10s"),
        create_object("sink", "sink"),
    )
    changes = [{"object": "cooling", "set": {"capacity": 0}}]
    actual = simulate_plant(plant, "8h", changes=changes)["kpis"]["plant"]["job_count"]
    return actual >= 470, f"expected job_count >= 470; actual {actual}"


run_case(check_promise)
