"""Plants of four lines with ovens, a split and a repair loop at the end."""

import sys
from typing import Any

from local_cluster import REPOSITORY

sys.path.append(str(REPOSITORY / "examples"))
from generate_car_plant import HEADER, PlantBuilder  # noqa: E402

# What follows the repair loop: a line with gates, a line without, or the sink.
ENDINGS = ("counted-line", "plain-line", "inspection")


def create_small_plant(ending: str) -> Any:
    plant = PlantBuilder()
    plant.area = "body"
    plant.add_reader(plant.extend_flow("floors", "source"))
    plant.add_line("framing", 3, 1)
    plant.add_buffer("framing-buffer", 12, 4)
    plant.area = "primer"
    plant.add_reader(plant.add_line("primer", 3, 0)[-1])
    plant.add_oven("primer", 20)
    store = plant.add_buffer("store", 20, 5)
    plant.area = "topcoat"
    booth_exits = []
    for booth in ("booth-a", "booth-b"):
        plant.tails = [store]
        plant.add_line(booth, 2, 1, cycle_count=2)
        plant.add_oven(booth, 20, job_share=1 / 2)
        booth_exits += plant.tails
    plant.tails = booth_exits
    plant.add_conveyor("merge", 1, 20)
    plant.add_reader(plant.add_line("polish", 2, 0)[-1])
    plant.add_buffer("polish-buffer", 12, 4)
    plant.area = "finish"
    plant.add_repair_loop("paint", 200, rework_rate=0.1)
    (last_gate,) = (entry for entry in plant.objects if "rework" in entry)
    if ending == "counted-line":
        last_gate = plant.add_line("wax", 2, 1)[-1]
    else:
        plant.add_counter(last_gate)
    plant.add_reader(last_gate)
    if ending == "plain-line":
        plant.add_station("wax", 1)
    plant.extend_flow("assembly-hall", "sink")
    return HEADER | {"objects": plant.objects, "sensors": plant.sensors}
