"""Random lines with parallel lanes, repair loops and any subset of sensors."""

from random import Random
from typing import Any

from ground_truth.small_plants import HEADER

# The cycle time of the first station, in seconds. All later stages are faster.
TAKT_TIME = 60


class RandomPlantBuilder:
    """Builds from the sink to the source, so each object has its successors."""

    def __init__(self, seed: int) -> None:
        self._generator = Random(seed)
        self._deviation = self._generator.choice((0, 0.05, 0.2))
        self._objects: list[dict[str, Any]] = []
        # The stations that each body passes exactly once.
        self._serial_stations: list[str] = []

    def _add_object(self, kind: str, *successors: str, **fields: Any) -> str:
        name = f"{kind}-{len(self._objects)}"
        links = {"next": list(successors)} if successors else {}
        self._objects.append({"name": name, "type": kind, **links, **fields})
        return name

    def _add_station(
        self, successors: list[str], mean: float = 0, kind: str = "station"
    ) -> str:
        mean = mean or self._generator.uniform(0.3, 0.7) * TAKT_TIME
        time = f"{mean:.3f}s"
        if self._deviation:
            time = f"lognormal {time} {self._deviation * mean:.3f}s"
        return self._add_object(kind, *successors, cycle_time=time)

    def _add_conveyor(self, successor: str) -> str:
        time = f"{self._generator.uniform(30, 400):.3f}s"
        return self._add_object("conveyor", successor, capacity=15, travel_time=time)

    def _add_line(self, successor: str) -> str:
        return self._add_station([self._add_conveyor(successor)])

    def _add_lanes(self, successor: str) -> str:
        generator = self._generator
        merge = self._add_conveyor(successor)
        lane_count = generator.choice((2, 2, 3))
        mean = TAKT_TIME * generator.uniform(0.3, 0.7 * lane_count)
        lanes = [self._add_station([merge], mean) for _ in range(lane_count)]
        if generator.random() < 0.3:
            lanes = [self._add_station([lane], mean) for lane in lanes]
        if generator.random() < 0.3:
            return self._add_station(lanes)
        routings: list[dict[str, Any]] = [{}, {}, {"routing": "round_robin"}]
        routings.append({"routing": "percentage", "shares": dict.fromkeys(lanes, 1)})
        routing = generator.choice(routings)
        return self._add_object("buffer", *lanes, capacity=15, **routing)

    def _add_loop(self, successor: str) -> str:
        generator = self._generator
        last = self._add_station([successor], kind="inspection")
        inspection = self._objects[-1]
        add_stage = generator.choice((None, self._add_line, self._add_lanes))
        first = add_stage(last) if add_stage else last
        first = self._add_object("buffer", first, capacity=15)
        inspection["rework"] = self._add_line(first)
        inspection["rework_rate"] = generator.choice((0.05, 0.1))
        return first

    def _draw_sensors(self) -> list[Any]:
        """One gate is on a serial station, and so determines the output."""
        generator = self._generator
        gates = generator.choice((["body_id"], ["counter"], ["body_id", "counter"]))
        kinds = {"station": gates, "inspection": [*gates, "verdict"]}
        kinds["source"] = [kind for kind in gates if kind == "body_id"]
        share = generator.uniform(0.1, 0.8)
        pairs = {
            (entry["name"], kind)
            for entry in self._objects
            for kind in kinds.get(entry["type"], [])
            if generator.random() < share
        }
        pairs.add((generator.choice(self._serial_stations), generator.choice(gates)))
        return [
            {"name": f"{name}.{kind}", "object": name, "kind": kind}
            for name, kind in sorted(pairs)
        ]

    def create_plant(self) -> Any:
        generator = self._generator
        first = self._add_station([self._add_object("sink")])
        self._serial_stations.append(first)
        stages = (self._add_line, self._add_lanes, self._add_loop)
        stage_count = generator.randint(1, 3)
        for add_stage in generator.choices(stages, (1, 3, 3), k=stage_count):
            first = add_stage(first)
        first = self._add_station([first], TAKT_TIME)
        self._serial_stations.append(first)
        self._add_object("source", first)
        header: Any = generator.choice((HEADER, {"format": 1}))
        sensors = self._draw_sensors()
        return header | {"objects": self._objects[::-1], "sensors": sensors}
