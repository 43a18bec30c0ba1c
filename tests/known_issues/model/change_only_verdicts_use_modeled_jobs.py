"""rework_rate divides by modeled inspections if a verdict sensor reports changes.

Exactly 10% of the bodies fail. The plant has no gate, and inspects 45 bodies an hour
where the model has 60. With --control, the sensor reports every body.
"""

import model_support as support
from model_support import create_object

EXPECTED_RATE = 0.1


def check_promise() -> tuple[bool, str]:
    plant = support.create_plant(
        create_object("source", "source", "check"),
        create_object(
            "check",
            "inspection",
            "sink",
            cycle_time="60s",
            rework="repair",
            rework_rate=0.1,
        ),
        create_object("repair", "station", "sink", cycle_time="50s"),
        create_object("sink", "sink"),
        sensors=[{"name": "check.verdict", "object": "check", "kind": "verdict"}],
    )
    readings = [
        support.create_reading(
            "check.verdict", 80 * index, "pass" if index % 10 else "rework"
        )
        for index in range(1, 86400 // 80)
        if support.IS_CONTROL or index % 10 < 2
    ]
    _, estimates = support.forecast_next_day(plant, readings, 1)
    rate = support.get_estimate(estimates, "check", "rework_rate")
    return (
        rate is None or abs(rate - EXPECTED_RATE) < 0.005,
        f"expected rework_rate={EXPECTED_RATE} or no estimate, actual {rate}",
    )


support.run_case(check_promise)
