"""A change of travel_time for an area silently skips its transfers.

--control has a conveyor instead.
"""

from model_support import (
    IS_CONTROL,
    create_object,
    create_plant,
    run_case,
    simulate_plant,
)


def check_promise() -> tuple[bool, str]:
    plant = create_plant(
        create_object("in", "source", "belt", interval="60s"),
        create_object("belt", "conveyor", "link", capacity=99, travel_time="1m"),
        create_object(
            "link",
            "conveyor" if IS_CONTROL else "transfer",
            "out",
            capacity=99,
            travel_time="9m",
        ),
        create_object("out", "sink"),
    )
    result = simulate_plant(
        plant, "100h", changes=[{"area": "plant", "set": {"travel_time": "*2"}}]
    )
    actual = result["kpis"]["plant"]["lead_time_seconds"]
    return abs(actual - 1200) < 10, f"expected a lead time of 1200 s; actual {actual}"


run_case(check_promise)
