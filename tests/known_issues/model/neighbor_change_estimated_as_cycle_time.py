"""Waiting for a neighbor that a live change has slowed is estimated as cycle time.

Framing needs 60 s and has a counter. A live change slows its supplier of components to
90 s for a day, and a second one ends that. --control has the 90 s in the plant file.
"""

import model_support as support
from model_support import create_object, create_reading

EXPECTED_JOB_COUNT = 1440


def check_promise() -> tuple[bool, str]:
    supplier = create_object("sides", "station", "rack", cycle_time="90s")
    plant = support.create_plant(
        create_object("floors", "source", "framing"),
        create_object("panels", "source", "sides"),
        supplier,
        create_object("rack", "buffer", "framing", capacity=6),
        create_object(
            "framing", "assembly", "sink", cycle_time="60s", components=["rack"]
        ),
        create_object("sink", "sink"),
    )
    readings, _ = support.record_counters(plant, ["framing"])
    if not support.IS_CONTROL:
        supplier["cycle_time"] = "50s"
        readings.append(create_reading("sides:cycle_time", 1, "90s"))
    readings.append(create_reading("sides:cycle_time", 86399, "50s"))
    job_count, estimates = support.forecast_next_day(plant, readings, 1)
    return (
        abs(job_count / EXPECTED_JOB_COUNT - 1) < 0.03,
        (
            f"expected about {EXPECTED_JOB_COUNT} forecast jobs and cycle_time=1m or no"
            f" estimate, actual {job_count:.0f} and"
            f" {support.get_estimate(estimates, 'framing', 'cycle_time')}"
        ),
    )


support.run_case(check_promise)
