"""An oven does not reserve its exit in a buffer that a change enlarges from 0.

The buffer then takes a full load, so reserve_exit is the default and no body may exceed
max_dwell_time. --control enlarges the buffer from capacity 1.
"""

import model_support as support
from model_support import create_object


def check_promise() -> tuple[bool, str]:
    oven = {"capacity": 10, "dwell_time": "5m", "max_dwell_time": "6m"}
    plant = support.create_plant(
        create_object("source", "source", "oven", interval="30s"),
        create_object("oven", "oven", "store", **oven),
        create_object("store", "buffer", "check", capacity=int(support.IS_CONTROL)),
        create_object("check", "inspection", "sink", cycle_time="60s"),
        create_object("sink", "sink"),
    )
    changes = [{"object": "store", "set": {"capacity": 20}}]
    scrap_count = support.simulate_plant(plant, "8h", changes=changes)["parts"][
        "scrapped"
    ]
    return scrap_count == 0, f"expected scrapped=0, actual {scrap_count}"


support.run_case(check_promise)
