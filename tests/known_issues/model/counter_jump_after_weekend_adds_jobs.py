"""A counter's jump by 30,000 after a silent weekend counts as production.

The station takes 60 s for a job, so 60 h of silence allow for at most 3,600. With
--control the jump is 50,000, which is ignored as counter_jump.
"""

import model_support as support
from model_support import create_reading


def check_promise() -> tuple[bool, str]:
    plant = support.create_single_station_plant("counter", cycle_time="60s")
    jump_size = 50_000 if support.IS_CONTROL else 30_000
    readings = [
        create_reading("weld.counter", 60 * count + 1, count) for count in range(61)
    ]
    readings += [
        create_reading("weld.counter", 61 * 3600 + 60 * count, 60 + jump_size + count)
        for count in range(61)
    ]
    shipped_count = support.simulate_plant(plant, "63h", readings=readings)["parts"][
        "shipped"
    ]
    return (
        shipped_count <= 3780,
        f"expected shipped<=3780 in 63 h, actual {shipped_count}",
    )


support.run_case(check_promise)
