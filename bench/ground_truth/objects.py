"""The objects of the simulated plant, as docs/plant.md describes them."""

import heapq
import math
import random
from collections import deque
from dataclasses import dataclass, field
from typing import Any, Callable, Optional

from ground_truth.timing import Breaks, Distribution, parse_distribution


@dataclass(frozen=True)
class Deviations:
    """How the simulated plant differs from its plant file."""

    # Multiplies cycle, travel and dwell times.
    time_factor: float = 1.03
    failure_rate_factor: float = 1.3
    # For each job. No fault sensor reports a micro-stop.
    micro_stop_probability: float = 0.01
    micro_stop_time: str = "uniform 5s 40s"


class Environment:
    """The clock, event queue and random streams that all objects share."""

    def __init__(
        self,
        plant: Any,
        seed: int,
        breaks: Breaks,
        deviations: Deviations,
        has_object_streams: bool,
    ):
        self.plant = plant
        self.generator = random.Random(seed)
        self.breaks = breaks
        self.deviations = deviations
        self.time = 0.0
        self.is_on_shift = True
        self.part_count = 0
        # Objects that may be able to admit a part at the current time.
        self.receivers: list["PlantObject"] = []
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._event_count = 0
        self._has_object_streams = has_object_streams
        self._streams: dict[str, random.Random] = {}

    def get_stream(self, name: str) -> random.Random:
        """Returns the generator of the object `name`."""
        if self._has_object_streams and name not in self._streams:
            self._streams[name] = random.Random(self.generator.random())
        return self._streams.get(name, self.generator)

    def seed_streams(self, seed: int) -> None:
        for name, stream in self._streams.items():
            stream.seed(f"{seed} {name}")

    def parse_distribution(self, text: str, name: str) -> Distribution:
        return parse_distribution(text, self.get_stream(name))

    def schedule_event(self, time: float, action: Callable[[], None]) -> None:
        self._event_count += 1
        heapq.heappush(self._events, (time, self._event_count, action))

    def run_until(self, end_time: float) -> None:
        events, receivers = self._events, self.receivers
        while events and events[0][0] <= end_time:
            self.time, _, action = heapq.heappop(events)
            action()
            while receivers:
                receivers.pop().pull_parts()
        self.time = end_time

    def create_part(self, name: str) -> "Part":
        generator = self.get_stream(name)
        self.part_count += 1
        attributes = {}
        for key in ("variant", "color"):
            mix = self.plant.get(key + "s", {"": 1})
            attributes[key] = generator.choices(list(mix), list(mix.values()))[0]
        return Part(f"VIN{self.part_count:08}", attributes)


@dataclass
class Part:
    tag: str
    attributes: dict[str, str]
    # When it can leave the object that holds it.
    ready_time: float = math.inf
    carrier_pool: Optional["CarrierPool"] = None
    needs_rework: bool = False
    inspections: set[str] = field(default_factory=set)


class PlantObject:
    """A first-in, first-out store; its parts take `travel_time` to cross it."""

    FIELDS = {"capacity", "travel_time", "dwell_time"}
    COMMON_FIELDS = {"name", "type", "area", "next", "merge_priority", "initial_parts"}

    def __init__(self, entry: Any, environment: Environment) -> None:
        unsupported = set(entry) - self.FIELDS - self.COMMON_FIELDS
        if unsupported:
            raise ValueError(f"object={entry['name']!r}: {unsupported} not supported")
        self.entry = entry
        self.environment = environment
        self.name: str = entry["name"]
        self.area: str = entry.get("area", "plant")
        self.capacity: float = entry.get("capacity", 1)
        self.parts: deque[Part] = deque()
        # len(parts) from each time on.
        self.part_counts = {0.0: 0}
        self.predecessors: list[PlantObject] = []
        self.successors: list[PlantObject] = []
        self.priority_predecessors: list[PlantObject] = []
        # Parts that it sent to another area or shipped.
        self.area_exit_count = 0
        self._travel_time = environment.parse_distribution(
            entry.get("travel_time", entry.get("dwell_time", "0s")), self.name
        )

    def link_objects(self, objects: dict[str, "PlantObject"]) -> None:
        self.successors = [objects[name] for name in self.entry.get("next", [])]
        for successor in self.successors:
            successor.predecessors.append(self)
        self.priority_predecessors = [
            objects[name] for name in self.entry.get("merge_priority", [])
        ]

    def has_free_capacity(self) -> bool:
        return len(self.parts) < self.capacity

    def offers_part(self, receiver: "PlantObject") -> bool:
        return bool(self.parts) and self.parts[0].ready_time <= self.environment.time

    def pull_parts(self) -> None:
        """Admits parts by merge priority, and then by the time they have waited."""
        while self.has_free_capacity():
            senders = [x for x in self.predecessors if x.offers_part(self)]
            if not senders:
                return
            if len(senders) > 1:
                senders.sort(key=lambda sender: sender.parts[0].ready_time)
                senders[:0] = [x for x in self.priority_predecessors if x in senders]
            self.admit_part(senders[0].release_part(self), 1)

    def admit_part(self, part: Part, remaining_share: float) -> None:
        """`remaining_share` of its time here is left; below 1 for initial parts."""
        environment = self.environment
        factor = remaining_share * environment.deviations.time_factor
        part.ready_time = environment.time + factor * self._travel_time.draw_value()
        self.parts.append(part)
        self.part_counts[environment.time] = len(self.parts)
        if part.ready_time > environment.time:
            environment.schedule_event(part.ready_time, self.notify_successors)
        else:
            self.notify_successors()

    def notify_successors(self) -> None:
        # The stack serves the first successor first.
        self.environment.receivers.extend(reversed(self.successors))

    def release_part(self, receiver: "PlantObject") -> Part:
        self.area_exit_count += receiver.area != self.area
        self.environment.receivers.append(self)
        part = self.parts.popleft()
        self.part_counts[self.environment.time] = len(self.parts)
        if self.parts and len(self.successors) > 1:
            self.notify_successors()
        return part


class Oven(PlantObject):
    """Reserves a slot in its exit buffer for each part, if that can hold a load."""

    def get_exit_buffer(self) -> Optional[PlantObject]:
        successor = self.successors[0]
        is_dedicated = len(self.successors) == len(successor.predecessors) == 1
        is_buffer = isinstance(successor, Buffer)
        if is_buffer and is_dedicated and successor.capacity >= self.capacity:
            return successor
        return None

    def has_free_capacity(self) -> bool:
        buffer = self.get_exit_buffer()
        if buffer and len(self.parts) + len(buffer.parts) >= buffer.capacity:
            return False
        return super().has_free_capacity()


class Buffer(PlantObject):
    FIELDS = PlantObject.FIELDS | {"routing", "shares"}
    # In `successors`, of the next part's receiver. Only with "routing".
    _receiver_index = 0

    def offers_part(self, receiver: PlantObject) -> bool:
        is_selected = receiver is self.successors[self._receiver_index]
        is_allowed = is_selected or "routing" not in self.entry
        return is_allowed and super().offers_part(receiver)

    def release_part(self, receiver: PlantObject) -> Part:
        indexes = range(len(self.successors))
        if self.entry.get("routing") == "percentage":
            shares = [self.entry["shares"][x.name] for x in self.successors]
            generator = self.environment.get_stream(self.name)
            (self._receiver_index,) = generator.choices(indexes, shares)
        else:
            self._receiver_index = (self._receiver_index + 1) % len(indexes)
        ovens = (x for x in self.predecessors if isinstance(x, Oven))
        self.environment.receivers.extend(ovens)
        return super().release_part(receiver)


class Source(PlantObject):
    """Supplies a part whenever a successor has free capacity."""

    FIELDS: set[str] = set()

    def __init__(self, entry: Any, environment: Environment) -> None:
        super().__init__(entry, environment)
        # The time and tag of each part that it supplied.
        self.tag_reads: list[tuple[float, str]] = []

    def offers_part(self, receiver: PlantObject) -> bool:
        return self.environment.is_on_shift

    def release_part(self, receiver: PlantObject) -> Part:
        part = self.environment.create_part(self.name)
        self.area_exit_count += receiver.area != self.area
        self.tag_reads.append((self.environment.time, part.tag))
        return part


class Sink(PlantObject):
    FIELDS: set[str] = set()

    def admit_part(self, part: Part, remaining_share: float) -> None:
        self.area_exit_count += 1
        return_carrier(part)


class CarrierPool(PlantObject):
    FIELDS = {"count", "return_time"}

    def __init__(self, entry: Any, environment: Environment) -> None:
        super().__init__(entry, environment)
        self.free_count: int = entry["count"]
        self.stations: list[Station] = []
        self.return_time = environment.parse_distribution(
            entry.get("return_time", "0s"), self.name
        )

    def add_carrier(self) -> None:
        self.free_count += 1
        for station in self.stations:
            station.start_job_if_ready()


def return_carrier(part: Part) -> None:
    pool, part.carrier_pool = part.carrier_pool, None
    if pool:
        time = pool.environment.time + pool.return_time.draw_value()
        pool.environment.schedule_event(time, pool.add_carrier)


class FailureProcess:
    """The failures of a station or of one of its robots, by working time."""

    def __init__(self, entry: Any, environment: Environment) -> None:
        self.name: str = entry["name"]
        self._mtbf = environment.parse_distribution(entry["mtbf"], self.name)
        self._mttr = environment.parse_distribution(entry["mttr"], self.name)
        self._rate_factor = environment.deviations.failure_rate_factor
        # The station's cumulative working time at the next failure.
        self.failure_work_time = self.draw_interval()
        # The times of each failure and its repair.
        self.outages: list[tuple[float, float]] = []

    def draw_interval(self) -> float:
        return self._mtbf.draw_value() / self._rate_factor

    def add_outage(self, time: float) -> float:
        """Returns the end of the repair."""
        self.outages.append((time, time + self._mttr.draw_value()))
        self.failure_work_time += self.draw_interval()
        return self.outages[-1][1]


class StationRobot(PlantObject):
    FIELDS = {"station", "mtbf", "mttr"}

    def link_objects(self, objects: dict[str, PlantObject]) -> None:
        station = objects[self.entry["station"]]
        assert isinstance(station, Station)
        station.add_failures(self.entry)


class Station(PlantObject):
    """Also an assembly, which takes its components when it starts a job."""

    FIELDS = {"cycle_time", "mtbf", "mttr", "changeover", "components"}
    FIELDS |= {"load_carrier", "unload_carrier"}

    def __init__(self, entry: Any, environment: Environment) -> None:
        super().__init__(entry, environment)
        self.cycle_time = environment.parse_distribution(entry["cycle_time"], self.name)
        self.failure_processes: list[FailureProcess] = []
        self.carrier_pool: Optional[CarrierPool] = None
        self.components: list[PlantObject] = []
        # The time and tag of each arrival.
        self.tag_reads: list[tuple[float, str]] = []
        self.completion_times: list[float] = []
        # A planned stop, which precedes the next job.
        self.pending_stop_time = 0.0
        self._micro_stop_time = environment.parse_distribution(
            environment.deviations.micro_stop_time, self.name
        )
        self._is_waiting = False
        self._remaining_share = 1.0
        self._work_time = 0.0
        self._failure_work_time = math.inf
        self._setup_value: Optional[str] = None
        self.add_failures(entry)

    def add_failures(self, entry: Any) -> None:
        if "mtbf" in entry:
            self.failure_processes.append(FailureProcess(entry, self.environment))
            self._sort_failures()

    def redraw_failures(self) -> None:
        """Replaces the pending failure times, which must be exponential."""
        for process in list(self.failure_processes):
            process.failure_work_time = self._work_time + process.draw_interval()
            self._sort_failures()

    def _sort_failures(self) -> None:
        self.failure_processes.sort(key=lambda process: process.failure_work_time)
        self._failure_work_time = self.failure_processes[0].failure_work_time

    def link_objects(self, objects: dict[str, PlantObject]) -> None:
        super().link_objects(objects)
        self.components = [objects[x] for x in self.entry.get("components", [])]
        if "load_carrier" in self.entry:
            pool = objects[self.entry["load_carrier"]]
            assert isinstance(pool, CarrierPool)
            self.carrier_pool = pool
            pool.stations.append(self)

    def has_free_capacity(self) -> bool:
        return not self.parts and self.environment.is_on_shift

    def offers_part(self, receiver: PlantObject) -> bool:
        return self.environment.is_on_shift and super().offers_part(receiver)

    def pull_parts(self) -> None:
        super().pull_parts()
        self.start_job_if_ready()

    def admit_part(self, part: Part, remaining_share: float) -> None:
        part.ready_time = math.inf
        self.parts.append(part)
        self.part_counts[self.environment.time] = len(self.parts)
        if remaining_share == 1:
            self.tag_reads.append((self.environment.time, part.tag))
        self._remaining_share = remaining_share
        self._is_waiting = True

    def start_job_if_ready(self) -> None:
        if not self._is_waiting:
            return
        part = self.parts[0]
        if self.carrier_pool and not part.carrier_pool:
            if not self.carrier_pool.free_count:
                return
            self.carrier_pool.free_count -= 1
            part.carrier_pool = self.carrier_pool
        if self.components and not all(x.offers_part(self) for x in self.components):
            return
        for component in self.components:
            component.release_part(self)
        self._is_waiting = False
        self.environment.schedule_event(self._draw_job_end(part), self.complete_job)

    def _draw_setup_time(self, part: Part) -> float:
        changeover = self.entry["changeover"]
        previous_value = self._setup_value
        self._setup_value = part.attributes[changeover["by"]]
        if previous_value in (None, self._setup_value):
            return 0
        row = changeover.get("matrix", {}).get(previous_value, {})
        text = row.get(self._setup_value, changeover["time"])
        return self.environment.parse_distribution(text, self.name).draw_value()

    def _draw_job_end(self, part: Part) -> float:
        environment = self.environment
        deviations = environment.deviations
        add_shift_time = environment.breaks.add_shift_time
        time = environment.time + self.pending_stop_time
        self.pending_stop_time = 0
        if "changeover" in self.entry:
            time = add_shift_time(time, self._draw_setup_time(part))
        generator = environment.get_stream(self.name)
        if generator.random() < deviations.micro_stop_probability:
            time = add_shift_time(time, self._micro_stop_time.draw_value())
        factor = deviations.time_factor * self._remaining_share
        end_work_time = self._work_time + factor * self.cycle_time.draw_value()
        while self._failure_work_time < end_work_time:
            time = add_shift_time(time, self._failure_work_time - self._work_time)
            self._work_time = self._failure_work_time
            time = self.failure_processes[0].add_outage(time)
            self._sort_failures()
        time = add_shift_time(time, end_work_time - self._work_time)
        self._work_time = end_work_time
        return time

    def complete_job(self) -> None:
        part = self.parts[0]
        part.ready_time = self.environment.time
        self.completion_times.append(part.ready_time)
        if "unload_carrier" in self.entry:
            return_carrier(part)
        self.notify_successors()


class Inspection(Station):
    FIELDS = Station.FIELDS | {"rework_rate", "scrap_rate", "rework"}

    def __init__(self, entry: Any, environment: Environment) -> None:
        super().__init__(entry, environment)
        # Of the bodies that it inspected for the first time.
        self.inspected_count = 0
        self.passed_count = 0
        self.scrap_count = 0
        # One for each of `completion_times`.
        self.verdicts: list[str] = []

    def link_objects(self, objects: dict[str, PlantObject]) -> None:
        super().link_objects(objects)
        self._rework_object = objects[self.entry["rework"]]
        self._rework_object.predecessors.append(self)
        self.successors.append(self._rework_object)

    def offers_part(self, receiver: PlantObject) -> bool:
        if not super().offers_part(receiver):
            return False
        return self.parts[0].needs_rework == (receiver is self._rework_object)

    def complete_job(self) -> None:
        super().complete_job()
        part = self.parts[0]
        draw = self.environment.generator.random() - self.entry.get("scrap_rate", 0)
        part.needs_rework = draw < self.entry.get("rework_rate", 0)
        verdict = "rework" if part.needs_rework else "pass"
        self.verdicts.append("scrap" if draw < 0 else verdict)
        if self.name not in part.inspections:
            part.inspections.add(self.name)
            self.inspected_count += 1
            self.passed_count += not part.needs_rework
        if draw < 0:
            self.scrap_count += 1
            return_carrier(self.release_part(self))


OBJECT_TYPES: dict[str, type[PlantObject]] = {
    "source": Source,
    "sink": Sink,
    "station": Station,
    "assembly": Station,
    "inspection": Inspection,
    "robot": StationRobot,
    "buffer": Buffer,
    "conveyor": PlantObject,
    "oven": Oven,
    "carrier_pool": CarrierPool,
}
