"""A buffer behind an oven keeps the slot of a merge after a change to capacity 0.

It has no part, so the other line waits. --control has that capacity in the plant file.
"""

from model_support import IS_CONTROL, create_object, create_plant, run_case
from model_support import simulate_plant


def check_promise() -> tuple[bool, str]:
    plant = create_plant(
        create_object("rare", "source", "oven", interval="1h"),
        create_object("oven", "oven", "cooling", capacity=2, dwell_time="1m"),
        create_object("cooling", "buffer", "merge", capacity=0 if IS_CONTROL else 2),
        create_object("main", "source", "merge", interval="1m"),
        create_object("merge", "station", "sink", cycle_time="10s"),
        create_object("sink", "sink"),
    )
    changes = [{"object": "cooling", "set": {"capacity": 0}}]
    actual = simulate_plant(plant, "8h", changes=changes)["kpis"]["plant"]["job_count"]
    return actual >= 470, f"expected job_count >= 470; actual {actual}"


run_case(check_promise)
