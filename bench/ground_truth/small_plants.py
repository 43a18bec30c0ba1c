"""Plants of four lines with ovens, a split and a repair loop at the end."""

import random
import sys
from dataclasses import dataclass
from typing import Any

from local_cluster import REPOSITORY

sys.path.append(str(REPOSITORY / "examples"))
from generate_car_plant import HEADER, PlantBuilder  # noqa: E402

# What follows the repair loop: a line with gates, a line without, or the sink.
ENDINGS = ("counted-line", "plain-line", "inspection")


@dataclass(frozen=True)
class Dimensions:
    # Of the framing line and of the primer line.
    station_count: int = 3
    booth_count: int = 2
    store_capacity: int = 20
    rework_rate: float = 0.1


def create_paint_shop(seed: int) -> Any:
    """Returns a plant with a counted last line and random dimensions."""
    generator = random.Random(seed)
    dimensions = Dimensions(
        station_count=generator.randint(2, 8),
        booth_count=2 + seed % 3,
        store_capacity=generator.randint(15, 80),
        rework_rate=generator.randint(4, 12) / 100,
    )
    return create_small_plant("counted-line", dimensions)


def create_small_plant(ending: str, dimensions: Dimensions = Dimensions()) -> Any:
    plant = PlantBuilder()
    plant.area = "body"
    plant.add_reader(plant.extend_flow("floors", "source"))
    plant.add_line("framing", dimensions.station_count, 1)
    plant.add_buffer("framing-buffer", 12, 4)
    plant.area = "primer"
    plant.add_reader(plant.add_line("primer", dimensions.station_count, 0)[-1])
    plant.add_oven("primer", 20)
    store = plant.add_buffer("store", dimensions.store_capacity, 5)
    plant.area = "topcoat"
    booth_exits = []
    for booth in (f"booth-{x}" for x in "abcd"[: dimensions.booth_count]):
        plant.tails = [store]
        plant.add_line(booth, 2, 1, cycle_count=dimensions.booth_count)
        plant.add_oven(booth, 20, job_share=1 / dimensions.booth_count)
        booth_exits += plant.tails
    plant.tails = booth_exits
    plant.add_conveyor("merge", 1, 20)
    plant.add_reader(plant.add_line("polish", 2, 0)[-1])
    plant.add_buffer("polish-buffer", 12, 4)
    plant.area = "finish"
    plant.add_repair_loop("paint", 200, rework_rate=dimensions.rework_rate)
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
