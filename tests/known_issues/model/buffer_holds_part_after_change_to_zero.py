"""A buffer keeps admitting a part after its capacity has been changed to 0.

The buffer is a diverter with routing by variant. --control has capacity 0 in the plant
file.
"""

import model_support as support
from model_support import create_object


def check_promise() -> tuple[bool, str]:
    diverter = {"routing": "variant", "routes": {"sedan": "left", "suv": "right"}}
    diverter.update(capacity=0 if support.IS_CONTROL else 1, area="diverter")
    plant = support.create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "diverter", cycle_time="50s"),
        create_object("diverter", "buffer", "left", "right", **diverter),
        create_object("left", "station", "sink", cycle_time="100s"),
        create_object("right", "station", "sink", cycle_time="100s"),
        create_object("sink", "sink"),
        variants={"sedan": 1, "suv": 1},
    )
    changes = (
        None if support.IS_CONTROL else [{"object": "diverter", "set": {"capacity": 0}}]
    )
    kpis = support.simulate_plant(plant, "80h", changes=changes)["kpis"]
    content = kpis["areas"]["diverter"]["work_in_progress"]
    return (
        content < 0.001,
        (
            f"expected work_in_progress=0 in the buffer, actual {content:.2f}"
            f" with job_count={kpis['plant']['job_count']}"
        ),
    )


support.run_case(check_promise)
