"""A deadlock through a round_robin split is not listed while the split is off shift.

The split waits for its full loop although its other successor is free. The simulation
ends one minute after the shift; with --control, one minute before its end.
"""

import model_support as support
from model_support import create_object


def check_promise() -> tuple[bool, str]:
    plant = support.create_plant(
        create_object("source", "source", "queue"),
        create_object("queue", "buffer", "split", capacity=2),
        create_object(
            "split",
            "station",
            "polish",
            "exit",
            cycle_time="50s",
            routing="round_robin",
        ),
        create_object("polish", "station", "queue", cycle_time="5m"),
        create_object("exit", "buffer", "sink", capacity=5),
        create_object("sink", "sink"),
        calendar="day",
        calendars=[support.create_calendar("day", "06:00", "14:00")],
    )
    result = support.simulate_plant(plant, "479m" if support.IS_CONTROL else "481m")
    assert result["parts"]["shipped"] < 10, "the loop has not deadlocked"
    return (
        bool(result["deadlocks"]),
        f"expected the cycle queue, split, polish, actual {result['deadlocks']}",
    )


support.run_case(check_promise)
