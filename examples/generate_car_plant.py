"""Prints examples/car-plant.json: a body and paint shop for 60 jobs per hour."""

import json
import random
from typing import Any

Entry = dict[str, Any]

HEADER = {
    "format": 1,
    "name": "A body and paint shop for about 60 jobs per hour",
    "description": "Written by generate_car_plant.py.",
    "variants": {"sedan": 50, "wagon": 20, "suv": 30},
    "colors": {"white": 35, "black": 25, "gray": 20, "blue": 12, "red": 8},
    "calendar": "three-shifts",
    "calendars": [
        {
            "name": "three-shifts",
            "time_zone": "Europe/Berlin",
            "shifts": [
                {"name": "early", "start": "06:00", "end": "14:00"},
                {"name": "late", "start": "14:00", "end": "22:00"},
                {"name": "night", "start": "22:00", "end": "06:00"},
            ],
            "breaks": [
                {"start": f"{hour:02}:00", "end": f"{hour:02}:20"}
                for hour in (2, 10, 18)
            ],
        }
    ],
}


class PlantBuilder:
    """Appends objects to the flow that ends in `tails`."""

    def __init__(self) -> None:
        self.objects: list[Entry] = []
        self.sensors: list[Entry] = []
        self.tails: list[Entry] = []
        self.area = ""
        self._random = random.Random(1)

    def add_object(self, name: str, object_type: str, **fields: Any) -> Entry:
        entry = {"name": name, "type": object_type, "area": self.area, **fields}
        self.objects.append(entry)
        return entry

    def extend_flow(self, name: str, object_type: str, **fields: Any) -> Entry:
        entry = self.add_object(name, object_type, **fields)
        for tail in self.tails:
            tail.setdefault("next", []).append(name)
        self.tails = [entry]
        return entry

    def add_sensor(self, entry: Entry, suffix: str, kind: str, **fields: Any) -> None:
        name = entry["name"]
        self.sensors.append(
            {"name": f"{name}.{suffix}", "object": name, "kind": kind, **fields}
        )

    def add_reader(self, entry: Entry) -> None:
        self.add_sensor(entry, "body", "body_id")

    def add_counter(self, entry: Entry) -> None:
        self.add_sensor(entry, "counter", "counter", max=65535)

    def add_failures(self, entry: Entry, min_hours: int, max_hours: int) -> None:
        minutes = self._random.randint(3, 6)
        entry["mtbf"] = f"exponential {self._random.randint(min_hours, max_hours)}h"
        entry["mttr"] = f"lognormal {minutes}m {minutes - 1}m"
        self.add_sensor(entry, "fault", "fault")

    def add_station(self, name: str, robot_count: int, cycle_count: int = 1) -> Entry:
        """A station without robots is manual, and has a variable cycle time."""
        seconds = cycle_count * self._random.randint(48, 53)
        cycle_time = f"{seconds}s"
        if not robot_count:
            cycle_time = f"triangular {seconds - 9}s {seconds - 3}s {seconds + 9}s"
        station = self.extend_flow(
            name, "station", cycle_time=cycle_time, initial_parts=1
        )
        self.add_failures(station, 15, 40)
        for index in range(1, robot_count + 1):
            robot = self.add_object(f"{name}-robot-{index}", "robot", station=name)
            self.add_failures(robot, 80, 200)
        return station

    def add_conveyor(self, name: str, capacity: int, seconds: int) -> Entry:
        """It starts with the parts that travel on it at one job per minute."""
        return self.extend_flow(
            name,
            "conveyor",
            capacity=capacity,
            travel_time=f"{seconds}s",
            initial_parts=seconds // 60,
        )

    def add_buffer(self, name: str, capacity: int, initial_count: int) -> Entry:
        return self.extend_flow(
            name, "buffer", capacity=capacity, initial_parts=initial_count
        )

    def add_line(
        self, name: str, station_count: int, robot_count: int, cycle_count: int = 1
    ) -> list[Entry]:
        """Returns the stations, of which the last has a counter."""
        stations = []
        for index in range(1, station_count + 1):
            if index > 1:
                self.add_conveyor(f"{name}-roller-{index}", 1, 6)
            stations.append(
                self.add_station(f"{name}-{index}", robot_count, cycle_count)
            )
        self.add_counter(stations[-1])
        return stations

    def add_line_buffer(self, name: str) -> None:
        self.add_conveyor(f"{name}-lift", 2, 25)
        self.add_conveyor(f"{name}-overhead", self._random.randint(4, 8), 70)
        self.add_buffer(f"{name}-buffer", self._random.randint(6, 12), 4)

    def add_feeder(self, name: str, station_count: int, assembly: Entry) -> None:
        """Adds a line whose parts the station `assembly` joins to the body."""
        main_tails, self.tails = self.tails, []
        self.extend_flow(f"{name}-supply", "source")
        self.add_line(name, station_count, 4)
        rack = self.add_buffer(f"{name}-rack", 12, 8)
        rack["next"] = [assembly["name"]]
        assembly["type"] = "assembly"
        assembly.setdefault("components", []).append(rack["name"])
        self.tails = main_tails

    def add_oven(self, name: str, minutes: int, job_share: float = 1) -> None:
        """`job_share` is the share of the plant's bodies that pass the oven."""
        load = round(minutes * job_share)
        capacity = round(1.3 * load)
        oven = self.extend_flow(
            f"{name}-oven",
            "oven",
            capacity=capacity,
            dwell_time=f"{minutes}m",
            initial_parts=load,
        )
        self.add_sensor(oven, "temperature", "analog", min=130, max=190, unit="°C")
        self.add_buffer(f"{name}-cooling", capacity + 10, 0)

    def add_repair_loop(self, name: str, slot_count: int, **rates: float) -> None:
        """The loop cannot deadlock if there are at most `slot_count` skids."""
        queue = self.add_buffer(f"{name}-inspection-queue", 6, 2)
        queue["merge_priority"] = [f"{name}-repair"]
        inspection = self.extend_flow(
            f"{name}-inspection",
            "inspection",
            cycle_time="40s",
            rework=f"{name}-repair-queue",
            **rates,
        )
        self.tails = []
        self.add_buffer(f"{name}-repair-queue", slot_count, 0)
        self.extend_flow(
            f"{name}-repair",
            "station",
            cycle_time="lognormal 5m 2m",
            next=[queue["name"]],
        )
        self.tails = [inspection]
        self.add_conveyor(f"{name}-inspection-exit", 3, 20)


def add_body_shop(plant: PlantBuilder) -> None:
    skid_count = 170
    plant.area = "underbody"
    plant.add_reader(plant.extend_flow("floors", "source"))
    plant.add_object("body-skids", "carrier_pool", count=skid_count, return_time="6m")
    plant.add_line("floor", 8, 6)[0]["load_carrier"] = "body-skids"
    plant.add_line_buffer("floor")
    stations = plant.add_line("underbody", 8, 6)
    plant.add_feeder("front-end", 4, stations[0])
    plant.add_reader(stations[-1])
    plant.add_line_buffer("underbody")

    plant.area = "framing"
    stations = plant.add_line("framing", 8, 6)
    stations[0]["changeover"] = {"by": "variant", "time": "3s"}
    plant.add_feeder("left-side", 5, stations[0])
    plant.add_feeder("right-side", 5, stations[0])
    plant.add_feeder("roof", 3, stations[4])
    plant.add_reader(stations[-1])
    plant.add_line_buffer("framing")

    plant.area = "respot"
    plant.add_line("respot-a", 8, 6)
    plant.add_line_buffer("respot-a")
    plant.add_reader(plant.add_line("respot-b", 8, 6)[-1])
    plant.add_line_buffer("respot-b")

    plant.area = "closures"
    stations = plant.add_line("closures", 8, 2)
    plant.add_feeder("doors", 4, stations[0])
    plant.add_feeder("hood", 3, stations[4])
    plant.add_line_buffer("closures")
    plant.add_repair_loop("metal", skid_count, rework_rate=0.04)
    last_station = plant.add_line("metal-finish", 6, 0)[-1]
    last_station["unload_carrier"] = True
    plant.add_reader(last_station)
    plant.add_conveyor("paint-bridge", 8, 240)
    plant.add_buffer("body-store", 100, 40)


def add_paint_shop(plant: PlantBuilder) -> None:
    skid_count = 210
    plant.area = "ecoat"
    plant.add_object("paint-skids", "carrier_pool", count=skid_count, return_time="8m")
    plant.add_line("skid-loading", 2, 0)[0]["load_carrier"] = "paint-skids"
    for name in ("degreasing", "rinse-1", "phosphating", "rinse-2", "dip", "rinse-3"):
        plant.add_conveyor(name, 5, 180)
    plant.add_oven("ecoat", 35)
    plant.add_reader(plant.add_line("sanding", 4, 0)[-1])
    plant.add_line_buffer("sanding")

    plant.area = "sealer"
    plant.add_reader(plant.add_line("sealer", 8, 2)[-1])
    plant.add_line_buffer("sealer")

    plant.area = "primer"
    plant.add_line("primer", 5, 3)
    plant.add_oven("primer", 28)
    plant.add_reader(plant.add_line("primer-sanding", 3, 0)[-1])
    primer_store = plant.add_buffer("primer-store", 40, 15)

    plant.area = "topcoat"
    booth_exits = []
    for booth in ("booth-a", "booth-b", "booth-c"):
        plant.tails = [primer_store]
        plant.add_conveyor(f"{booth}-entry", 2, 30)
        stations = plant.add_line(booth, 4, 2, cycle_count=3)
        stations[0]["changeover"] = {"by": "color", "time": "10s"}
        plant.add_oven(booth, 30, job_share=1 / 3)
        booth_exits += plant.tails
    plant.tails = booth_exits
    plant.add_conveyor("topcoat-merge", 4, 60)
    plant.add_reader(plant.add_line("polish", 4, 0)[-1])
    plant.add_line_buffer("polish")

    plant.area = "finish"
    plant.add_repair_loop("paint", skid_count, rework_rate=0.08, scrap_rate=0.002)
    last_station = plant.add_line("wax", 4, 1)[-1]
    last_station["unload_carrier"] = True
    plant.add_reader(last_station)
    plant.extend_flow("assembly-hall", "sink")


def format_plant() -> str:
    plant = PlantBuilder()
    add_body_shop(plant)
    add_paint_shop(plant)
    members = [f'"{key}": {json.dumps(value)}' for key, value in HEADER.items()]
    for key, entries in (("objects", plant.objects), ("sensors", plant.sensors)):
        lines = ",\n".join(json.dumps(entry) for entry in entries)
        members.append(f'"{key}": [\n{lines}\n]')
    return "{\n" + ",\n".join(members) + "\n}"


if __name__ == "__main__":
    print(format_plant())
