"""Shared functions of the reproductions about production orders."""

from typing import Any

from model_support import create_object, create_plant, simulate_plant


def count_ordered_bodies(changes: list[Any], duration: str) -> int:
    """Simulates a line that builds 7,200 bodies an hour."""
    # Only an order makes a body red.
    plant = create_plant(
        create_object("source", "source", "weld"),
        create_object(
            "weld",
            "station",
            "mix",
            "ordered",
            cycle_time="500ms",
            routing="color",
            routes={"red": "ordered"},
        ),
        create_object("mix", "sink"),
        create_object("ordered", "sink", area="ordered"),
        colors={"white": 1, "red": 0},
    )
    result = simulate_plant(plant, duration, changes=changes)
    return int(result["kpis"]["areas"]["ordered"]["job_count"])
