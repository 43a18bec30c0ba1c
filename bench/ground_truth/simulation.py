"""Runs a plant file with deviations, and samples its true state."""

import functools
from collections import defaultdict
from dataclasses import dataclass
from datetime import datetime, timezone
from typing import Any, Callable, Iterable

from ground_truth.objects import (
    OBJECT_TYPES,
    CarrierPool,
    Deviations,
    Environment,
    Inspection,
    PlantObject,
    Sink,
    Source,
    Station,
)
from ground_truth.timing import Breaks, Distribution, parse_duration

# A Monday.
START = datetime(2027, 1, 4, 6, tzinfo=timezone.utc)


@dataclass
class Sample:
    """The state at one time. Counts and OEE cover the run until then."""

    time: float
    # The object that holds each body, by tag.
    locations: dict[str, str]
    job_count: int
    area_job_counts: dict[str, int]
    area_oees: dict[str, float]
    scrap_count: int


def list_reachable(
    roots: Iterable[PlantObject],
    list_neighbors: Callable[[PlantObject], Iterable[PlantObject]],
) -> list[PlantObject]:
    reached = list(roots)
    for member in reached:
        reached += [x for x in list_neighbors(member) if x not in reached]
    return reached


class GroundTruth:
    """One run. Afterwards, its objects hold what sensors could have observed."""

    def __init__(
        self,
        plant: Any,
        seed: int,
        duration: float,
        deviations: Deviations = Deviations(),
        stop_edges: Iterable[float] = (),
        has_object_streams: bool = False,
    ) -> None:
        """`stop_edges` begin and end stops of all stations, outside the breaks.

        With `has_object_streams`, each object has its own random numbers.
        """
        self.seed = seed
        self.duration = duration
        self.breaks = Breaks(plant, START, duration)
        self.breaks.edges = sorted([*self.breaks.edges, *stop_edges])
        self._environment = Environment(
            plant, seed, self.breaks, deviations, has_object_streams
        )
        self.objects = {
            entry["name"]: OBJECT_TYPES[entry["type"]](entry, self._environment)
            for entry in plant["objects"]
        }
        for member in self.objects.values():
            member.link_objects(self.objects)
        self.stations = [x for x in self.objects.values() if isinstance(x, Station)]
        for station in self.stations:
            for component in station.components:
                station.predecessors.remove(component)
        self._sinks = [x for x in self.objects.values() if isinstance(x, Sink)]
        # The objects that bodies pass, as opposed to components.
        self.body_objects = list_reachable(self._sinks, lambda x: x.predecessors)
        self.body_sources = [x for x in self.body_objects if isinstance(x, Source)]
        self._add_initial_parts()
        self._schedule_breaks()

    def _add_initial_parts(self) -> None:
        for member in self.objects.values():
            count = member.entry.get("initial_parts", 0)
            for index in range(count):
                share = (index + self._environment.generator.random()) / count
                member.admit_part(self._environment.create_part(member.name), share)
        for station in self.stations:
            if station.carrier_pool:
                self._load_initial_carriers(station, station.carrier_pool)

    def _load_initial_carriers(self, station: Station, pool: CarrierPool) -> None:
        for member in list_reachable(
            [station], lambda x: [] if "unload_carrier" in x.entry else x.successors
        ):
            for part in member.parts:
                part.carrier_pool = pool
                pool.free_count -= 1

    def _schedule_breaks(self) -> None:
        def set_shift(is_on_shift: bool) -> None:
            self._environment.is_on_shift = is_on_shift
            self._environment.receivers.extend(reversed(self.objects.values()))

        changes = [(0.0, sum(edge <= 0 for edge in self.breaks.edges) % 2 == 0)]
        changes += [
            (edge, index % 2 == 1)
            for index, edge in enumerate(self.breaks.edges)
            if edge > 0
        ]
        for time, is_on_shift in changes:
            action = functools.partial(set_shift, is_on_shift)
            self._environment.schedule_event(time, action)

    def sample_run(self, interval: float) -> list[Sample]:
        """Runs to the end, with a sample after each `interval` and at the end."""
        samples = []
        while self._environment.time < self.duration:
            time = min(self._environment.time + interval, self.duration)
            self._environment.run_until(time)
            samples.append(self.take_sample())
        return samples

    def apply_change(self, change: Any) -> None:
        """Supports `stop_for`, a factor for `cycle_time`, and a larger `capacity`."""
        member = self.objects[change["object"]]
        if "capacity" in change.get("set", {}):
            member.capacity = change["set"]["capacity"]
            self._environment.receivers.append(member)
            return
        assert isinstance(member, Station)
        if "stop_for" in change:
            member.pending_stop_time = parse_duration(change["stop_for"])
            return
        factor = float(change["set"]["cycle_time"].removeprefix("*"))
        former = member.cycle_time
        member.cycle_time = Distribution(
            factor * former.mean, lambda: factor * former.draw_value()
        )

    def count_next_jobs(self, horizon: float, seed: int) -> int:
        """Runs for `horizon`, with the objects' random numbers from `seed`."""
        job_count = self.take_sample().job_count
        self._environment.seed_streams(seed)
        for station in self.stations:
            station.redraw_failures()
        self._environment.run_until(self._environment.time + horizon)
        return self.take_sample().job_count - job_count

    def take_sample(self) -> Sample:
        time = self._environment.time
        job_counts: dict[str, int] = defaultdict(int)
        for member in self.body_objects:
            job_counts[member.area] += member.area_exit_count
        areas = dict.fromkeys(station.area for station in self.stations)
        return Sample(
            time,
            {part.tag: x.name for x in self.body_objects for part in x.parts},
            sum(sink.area_exit_count for sink in self._sinks),
            dict(job_counts),
            {area: self._compute_oee(area, time) for area in areas if time > 0},
            sum(x.scrap_count for x in self.stations if isinstance(x, Inspection)),
        )

    def _compute_oee(self, area: str, time: float) -> float:
        """Output at the ideal cycle time over the time on shift, times the yield."""
        stations = [station for station in self.stations if station.area == area]
        ideal_time = sum(len(x.completion_times) * x.cycle_time.mean for x in stations)
        oee = ideal_time / (len(stations) * self.breaks.measure_shift_time(time))
        inspections = [x for x in stations if isinstance(x, Inspection)]
        inspected_count = sum(x.inspected_count for x in inspections)
        if inspected_count:
            oee *= sum(x.passed_count for x in inspections) / inspected_count
        return oee
