"""A buffer with capacity 0 holds a part directly before a live reader.

Each of its two successors has a reader. --control sends no readings.
"""

import model_support as support
from model_support import create_object, create_reading


def check_promise() -> tuple[bool, str]:
    plant = support.create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "diverter", cycle_time="50s"),
        create_object(
            "diverter", "buffer", "booth", "spare", capacity=0, area="diverter"
        ),
        create_object("booth", "station", "sink", cycle_time="50s"),
        create_object("spare", "station", "sink", cycle_time="50s"),
        create_object("sink", "sink"),
        sensors=[
            {"name": f"{name}.body", "object": name, "kind": "body_id"}
            for name in ("booth", "spare")
        ],
    )
    readings = [
        create_reading(
            "booth.body" if index % 3 else "spare.body", 100 * index, f"VIN{index}"
        )
        for index in range(1, 288)
    ]
    result = support.simulate_plant(
        plant, "8h", readings=None if support.IS_CONTROL else readings
    )
    content = result["kpis"]["areas"]["diverter"]["work_in_progress"]
    return (
        content < 1e-6,
        f"expected work_in_progress=0 in the buffer, actual {content:.4f}",
    )


support.run_case(check_promise)
