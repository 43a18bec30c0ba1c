"""Writes a plant file with one of the shapes on which what-ifs are timed."""

import argparse
import json
from pathlib import Path
from typing import Any, Callable

from local_cluster import run_twinwarp

SHARED_FLEET_COUNT = 5


def shorten_transfers(plant: dict[str, Any]) -> None:
    """Gives each transfer a twentieth of its travel time, 12 to 18 s."""
    for entry in plant["objects"]:
        if entry["type"] == "transfer":
            entry["travel_time"] = f"{parse_seconds(entry['travel_time']) * 50}ms"


def parse_seconds(duration: str) -> int:
    minutes, _, seconds = duration.rstrip("s").rpartition("m")
    return 60 * int(minutes or 0) + int(seconds or 0)


def share_fleets(plant: dict[str, Any]) -> None:
    """Serves all AGV routes by a few fleets, with the same total of vehicles."""
    fleets = [x for x in plant["objects"] if x["type"] == "agv_fleet"]
    shared_fleets = fleets[:SHARED_FLEET_COUNT]
    for fleet in shared_fleets:
        fleet["count"] = fleet["count"] * len(fleets) // len(shared_fleets)
    routes = [x for x in plant["objects"] if "fleet" in x]
    for index, route in enumerate(routes):
        route["fleet"] = shared_fleets[index % len(shared_fleets)]["name"]


def create_serial_line(plant: dict[str, Any]) -> None:
    """Replaces the objects by as many stations and conveyors in one line."""
    count = len(plant["objects"])
    lp_count = 1 + max(x["lp"] for x in plant["objects"])
    station: dict[str, Any] = {"type": "station", "cycle_time": "lognormal 40s 3s"}
    station |= {"mtbf": "exponential 15h", "mttr": "3m"}
    conveyor = {"type": "conveyor", "capacity": 4, "travel_time": "25s"}
    conveyor["initial_parts"] = 2
    objects: list[dict[str, Any]] = [{"type": "source"}]
    objects += [dict(station if x % 2 else conveyor) for x in range(1, count - 1)]
    objects.append({"type": "sink"})
    for index, entry in enumerate(objects):
        entry |= {"name": f"o{index}", "lp": index * lp_count // count}
        entry["area"] = f"area-{index // 750}"
        if index + 1 < count:
            entry["next"] = [f"o{index + 1}"]
    plant["objects"] = objects
    plant["sensors"] = [
        {"name": f"o{x}.current", "object": f"o{x}", "kind": "analog"}
        for x in range(count)
    ]


SHAPES: dict[str, Callable[[dict[str, Any]], None]] = {
    "short-transfers": shorten_transfers,
    "shared-fleets": share_fleets,
    "serial-line": create_serial_line,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("output", type=Path)
    options = parser.parse_args()
    run_twinwarp("generate", "--output", options.output)
    plant = json.loads(options.output.read_text())
    SHAPES[options.shape](plant)
    options.output.write_text(json.dumps(plant))


if __name__ == "__main__":
    main()
