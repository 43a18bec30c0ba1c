"""Which objects and sensors the plant had at each time of a run."""

import bisect
import itertools
from typing import Any, Optional

from checker.plant_edits import get_base_name
from checker.record import Record


class Revisions:
    def __init__(self, record: Record) -> None:
        (sensors,) = record.get_notes("sensors")
        self._revisions: list[Any] = record.get_notes("revision") or [
            {"after": 0, "sensors": sensors, "objects": list(sensors.values())}
        ]
        self._object_sensors: list[dict[str, dict[str, int]]] = []
        addition_times: dict[str, int] = {}
        for revision in self._revisions:
            addition_times = {
                name: addition_times.get(name, revision["after"])
                for name in map(get_base_name, revision["sensors"])
            }
            objects: dict[str, dict[str, int]] = {x: {} for x in revision["objects"]}
            for name, object_name in revision["sensors"].items():
                objects[object_name][name] = addition_times[get_base_name(name)]
            self._object_sensors.append(objects)

    def find_sensors(self, object_name: str, time: int) -> Optional[dict[str, int]]:
        """Returns when each sensor was added, or None if the object is absent."""
        objects = self._object_sensors[self._find_index(time)]
        # Without an edit, the record names only the objects that have sensors.
        return objects.get(object_name, {} if len(self._revisions) == 1 else None)

    def has_sensor(self, name: str, first_time: int, last_time: int) -> bool:
        """Returns whether every revision of that interval has the sensor."""
        indices = self._list_indices(first_time, last_time)
        return all(name in self._revisions[index]["sensors"] for index in indices)

    def was_removed(self, name: str, first_time: int, last_time: int) -> bool:
        """Returns whether a revision of that interval lacks the sensor by any name."""
        indices = self._list_indices(first_time, last_time)
        names = (map(get_base_name, self._revisions[x]["sensors"]) for x in indices)
        return any(get_base_name(name) not in base_names for base_names in names)

    def has_object(self, name: str, first_time: int, last_time: int) -> bool:
        """Returns whether every revision of that interval has the object."""
        indices = self._list_indices(first_time, last_time)
        return all(name in self._object_sensors[index] for index in indices)

    def find_resize_time(self, name: str, time: int) -> int:
        """Returns when the last edit before `time` changed the capacity, or 0."""
        revisions = self._revisions[: self._find_index(time) + 1]
        times = (
            later["after"]
            for earlier, later in itertools.pairwise(revisions)
            if earlier["capacities"].get(name) != later["capacities"].get(name)
        )
        return max(times, default=0)

    def _list_indices(self, first_time: int, last_time: int) -> range:
        return range(self._find_index(first_time), self._find_index(last_time) + 1)

    def _find_index(self, time: int) -> int:
        index = bisect.bisect_left(self._revisions, time, key=lambda x: x["after"])
        return max(0, index - 1)
