"""One pass over the exported history, keeping only what the checks need."""

from collections import defaultdict
from typing import Any

from checker.plant_edits import get_base_name
from checker.record import FIRST_SEQUENCE, Identity, Record

LOST_HOLD_SEQUENCES = (2**32 - 2, 2**32 - 1)


class History:
    def __init__(self, record: Record, watched_sensors: set[str]) -> None:
        (interval,) = record.get_notes("history")
        (begin_time,) = record.get_notes("begin")
        self.start_time: int = interval["from"]
        self.end_time: int = interval["to"]
        # False if only the checked objects' readings were exported.
        self.is_complete: bool = interval["is_complete"]
        # The checker's own readings, after `begin_time`.
        self.values: dict[Identity, Any] = {}
        # The records of lost holds and of closes, after `begin_time`.
        self.outage_marks: dict[Identity, Any] = {}
        # The time of each sensor's first reading from another writer.
        self.foreign_sensors: dict[str, int] = {}
        self.reading_count = 0
        # Orders, live changes, and the records of lost holds.
        self.generated_count: int = interval.get("unsampled_outage_count", 0)
        # (time, value) of each object's live changes of its capacity, sorted.
        self.capacity_changes: dict[str, list[tuple[int, Any]]] = defaultdict(list)
        # `verify` replays the history after the last version switch.
        self.replay_start_time: int = interval["replay_from"]
        self.replayed_count = 0
        # (time, sequence, value) for each of `watched_sensors`, sorted.
        self.series: dict[str, list[tuple[int, int, Any]]] = defaultdict(list)
        # (time, sequence) of their readings with bad quality, sorted.
        self.bad_series: dict[str, list[tuple[int, int]]] = defaultdict(list)
        self.errors: list[str] = []
        # The value and the original time of each resend, by its sensor's base name.
        self.resends: dict[Identity, tuple[Any, int]] = {}
        # The resends that end an instant with an older value than the sensor had.
        # Each has its identity, and that of the reading with the newer value.
        self.superseding_resends: dict[tuple[str, int], tuple[Identity, Identity]] = {}
        newest_readings: dict[str, Identity] = {}
        newest_times: dict[str, int] = defaultdict(int)
        good_times: dict[str, int] = defaultdict(int)
        event_sensors: set[str] = set().union(*record.get_notes("event_sensors"))

        previous_time = self.start_time + 1
        instant: set[Identity] = set()
        for identity, value, original_time in record.read_history():
            sensor, time, sequence = identity
            if not previous_time <= time <= self.end_time:
                self.errors.append(f"{identity} is out of order or out of range")
            if time != previous_time:
                previous_time, instant = time, set()
            if identity in instant:
                self.errors.append(f"{identity} appears twice in history")
            instant.add(identity)
            self.reading_count += 1
            self.replayed_count += time > self.replay_start_time
            sensor = get_base_name(sensor)
            measured_time = time if original_time is None else original_time
            # A resend of bad quality has no effect after a newer good value.
            is_ignored = value is None and measured_time < good_times[sensor]
            if value is not None:
                good_times[sensor] = measured_time
            if sensor in watched_sensors and value is not None:
                self.series[sensor].append((time, sequence, value))
            elif sensor in watched_sensors and not is_ignored:
                self.bad_series[sensor].append((time, sequence))
            if original_time is not None and original_time < newest_times[sensor]:
                # A state must be repeated after the resend; an event cannot be.
                if not (is_ignored and sensor in event_sensors):
                    newest = newest_readings[sensor]
                    self.superseding_resends[sensor, time] = (identity, newest)
            elif sequence not in LOST_HOLD_SEQUENCES:
                newest_times[sensor] = measured_time
                newest_readings[sensor] = identity
                self.superseding_resends.pop((sensor, time), None)
            if sequence < FIRST_SEQUENCE:
                self.foreign_sensors.setdefault(sensor, time)
            if original_time is not None:
                self.resends[sensor, time, sequence] = (value, original_time)
            elif sensor.endswith(":capacity"):
                self.capacity_changes[sensor.rpartition(":")[0]].append((time, value))
                self.generated_count += 1
            elif sensor.endswith(":order"):
                self.generated_count += 1
            elif time > begin_time and sequence in LOST_HOLD_SEQUENCES:
                self.outage_marks[identity] = value
                self.generated_count += 1
            elif time > begin_time and sequence >= FIRST_SEQUENCE:
                self.values[identity] = value
        for series in self.series.values():
            series.sort(key=lambda entry: entry[:2])
        for bad_series in self.bad_series.values():
            bad_series.sort()
        # The readings of the whole plant through `replay_start_time`.
        self.unreplayed_count: int = interval.get(
            "unreplayed_count", self.reading_count - self.replayed_count
        )
