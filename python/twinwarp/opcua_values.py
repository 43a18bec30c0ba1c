"""Converts the values of OPC UA tags, and the gaps between them, to readings."""

import collections
from typing import Any, Callable, Mapping, Optional

from asyncua import ua

from twinwarp.model import Reading, Value, convert_to_nanoseconds, convert_value
from twinwarp.opcua_queue_probe import QueueProbe
from twinwarp.opcua_tags import Tag
from twinwarp.writer import Writer, compute_next_sequence

# The InfoType DataValue with the bit Overflow; OPC 10000-4, 7.39.1.
_OVERFLOW_BITS = 0x480
# A repeated value of these kinds can be another event.
_EVENT_KINDS = ("cycle_complete", "body_id", "verdict")


class ValueRecorder:
    """Writes the readings of `tags`. `sensors` has their entries of /v1/sensors."""

    def __init__(
        self,
        tags: list[Tag],
        sensors: Mapping[str, Mapping[str, Any]],
        writer: Writer,
        record_problem: Callable[[str, str], None],
    ) -> None:
        self.value_count = 0
        self._tags = tags
        self._sensors = sensors
        self._writer = writer
        self._record_problem = record_problem
        self._last_readings: dict[str, Reading] = {}
        # The completion bits that have sent a 0.
        self._level_bits: set[str] = set()
        # The event sensors whose next value is a subscription's initial one.
        self._initial_sensors: set[str] = set()
        # Of their ignored initial values, which a server may send again.
        self._ignored_times: dict[str, Optional[int]] = {}
        # The last good value of each event sensor, and those whose status is bad.
        self._event_values: dict[str, Value] = {}
        self._bad_sensors: set[str] = set()
        # What write_current_values will write, by sensor.
        self._current_values: dict[str, Value] = {}
        self._probe = QueueProbe()

    def create_snapshot(self, watermark: int) -> dict[str, Any]:
        """Returns what a restarted bridge needs, as JSON values."""
        return {
            "last_readings": [
                x for x in self._last_readings.values() if x.time >= watermark
            ],
            "level_bits": list(self._level_bits),
            "initial_sensors": list(self._initial_sensors),
            "ignored_times": self._ignored_times,
            "event_values": self._event_values,
            "bad_sensors": list(self._bad_sensors),
            "probe_time": self._probe.last_time,
        }

    def restore_snapshot(self, snapshot: Mapping[str, Any]) -> None:
        self._last_readings = {x[0]: Reading(*x) for x in snapshot["last_readings"]}
        self._level_bits = set(snapshot["level_bits"])
        self._initial_sensors = set(snapshot["initial_sensors"])
        self._ignored_times = snapshot["ignored_times"]
        self._event_values = snapshot.get("event_values", {})
        self._bad_sensors = set(snapshot.get("bad_sensors", ()))
        self._probe = QueueProbe(snapshot.get("probe_time"))

    def has_event_kind(self, tag: Tag) -> bool:
        return self._sensors[tag.sensor]["kind"] in _EVENT_KINDS

    def needs_repeated_values(self, tag: Tag) -> bool:
        is_level = self._sensors[tag.sensor].get("mode") == "level"
        return self.has_event_kind(tag) and not is_level

    def expect_initial_values(self) -> None:
        self._probe = QueueProbe()
        self._initial_sensors = {x.sensor for x in self._tags if self.has_event_kind(x)}

    def write_message(
        self,
        message: ua.NotificationMessage,
        complete_time: int,
        queue_size: int,
        min_overflow_time: int,
        has_backlog: bool = False,
    ) -> Optional[int]:
        """Returns the time of its oldest reading.

        Not every full queue has the overflow bit. So values are also missing before
        `queue_size` values of one tag that begin after `min_overflow_time`.
        """
        samples = collections.defaultdict(list)
        probe_times = []
        for notification in message.NotificationData:
            for item in getattr(notification, "MonitoredItems", None) or ():
                if item.ClientHandle < len(self._tags):
                    samples[self._tags[item.ClientHandle]].append(item.Value)
                elif probe_time := _find_time(item.Value):
                    probe_times.append(probe_time)
        if self._probe.record_values(probe_times, has_backlog) and all(
            len(queue) == 1 for queue in samples.values()
        ):
            cause = "the server's queue had only a tag's last value"
            self._record_problem("short_queues", cause)
            queue_size = 1
        times = []
        for tag, queue in samples.items():
            for sample in queue:
                status = sample.StatusCode or ua.StatusCode()
                time = _find_time(sample)
                if status.value & _OVERFLOW_BITS == _OVERFLOW_BITS or (
                    sample is queue[0]
                    and len(queue) >= queue_size
                    and (time or 0) > min_overflow_time
                ):
                    cause = f"the queue of tag={tag.node!r} overflowed"
                    self._record_problem("overflows", cause)
                    self._initial_sensors.discard(tag.sensor)
                    self.mark_gap(tag, complete_time, time)
                if reading := self._write_sample(tag, sample, time):
                    times.append(reading.time)
        return min(times, default=None)

    def mark_all_gaps(self, complete_time: int) -> None:
        self._initial_sensors.clear()
        self._current_values.clear()
        for tag in self._tags:
            self.mark_gap(tag, complete_time)

    def mark_gap(
        self, tag: Tag, complete_time: int, end_time: Optional[int] = None
    ) -> None:
        """Writes bad quality for the time in which values of `tag` may be missing."""
        last = self._last_readings.get(tag.sensor)
        time = max(complete_time, last.time if last else 0) + 1
        if end_time is None or time < end_time:
            self._write_reading(tag, None, time)

    def list_level_tags(self) -> list[Tag]:
        """Returns the tags whose value can be written again without being an event."""
        return [tag for tag in self._tags if not self._is_event(tag)]

    def set_current_value(self, tag: Tag, sample: ua.DataValue) -> None:
        """`sample` is from a Read. Later notifications replace it."""
        self._current_values[tag.sensor] = self._convert_sample(tag, sample)

    def write_current_values(self, time: int) -> None:
        """Requires: all notifications through `time` are written."""
        for tag in self._tags:
            value = self._current_values.pop(tag.sensor, None)
            last = self._last_readings.get(tag.sensor)
            if self._is_repeatable(tag, value) and (last is None or last.time < time):
                self._write_reading(tag, value, time)

    def _is_event(self, tag: Tag) -> bool:
        sensor = self._sensors[tag.sensor]
        is_level = sensor["kind"] == "body_id" or tag.sensor in self._level_bits
        mode = sensor.get("mode", "level" if is_level else "event")
        return self.has_event_kind(tag) and mode == "event"

    def _is_repeatable(self, tag: Tag, value: Value) -> bool:
        """A failing verdict of unknown age may be that of a part that has left."""
        if self._sensors[tag.sensor]["kind"] == "verdict":
            is_pass = value == 1 or str(value).lower() == "pass"
            return is_pass and not self._is_event(tag)
        return value is not None and not self._is_event(tag)

    def _write_sample(
        self, tag: Tag, sample: ua.DataValue, time: Optional[int]
    ) -> Optional[Reading]:
        self.value_count += 1
        value = self._convert_sample(tag, sample)
        is_initial = tag.sensor in self._initial_sensors
        self._initial_sensors.discard(tag.sensor)
        ignored_time = self._ignored_times.pop(tag.sensor, None)
        is_recovery = self._record_status(tag, value)
        is_old = is_initial or is_recovery or (time and time == ignored_time)
        if is_old and value is not None and not self._is_repeatable(tag, value):
            self._ignored_times[tag.sensor] = time
            return None
        if value == 0 and self._sensors[tag.sensor]["kind"] == "cycle_complete":
            self._level_bits.add(tag.sensor)
        if tag.sensor in self._current_values:
            self._current_values[tag.sensor] = value
        return self._write_reading(tag, value, time)

    def _record_status(self, tag: Tag, value: Value) -> bool:
        """Returns whether an event's value has only returned from a bad status."""
        if not self.has_event_kind(tag):
            return False
        if value is None:
            self._bad_sensors.add(tag.sensor)
            return False
        was_bad = tag.sensor in self._bad_sensors
        self._bad_sensors.discard(tag.sensor)
        # A tag that has been bad since the start has a value of unknown age.
        is_unchanged = self._event_values.get(tag.sensor, value) == value
        self._event_values[tag.sensor] = value
        return was_bad and is_unchanged

    def _convert_sample(self, tag: Tag, sample: ua.DataValue) -> Value:
        is_good = sample.StatusCode is None or sample.StatusCode.is_good()
        value = sample.Value.Value if sample.Value and is_good else None
        if isinstance(value, (bool, int, float, str, type(None))):
            return convert_value(value)
        cause = f"tag={tag.node!r} has a {type(value).__name__}"
        self._record_problem("unsupported_values", cause)
        return None

    def _write_reading(self, tag: Tag, value: Value, time: Optional[int]) -> Reading:
        last = self._last_readings.get(tag.sensor)
        sequence = compute_next_sequence(last, time, value)
        try:
            reading = self._writer.write(tag.sensor, value, time, sequence)
        except ValueError as error:
            if value is None:
                raise
            # Such as a string that is not UTF-8.
            self._record_problem("unsupported_values", f"tag={tag.node!r}: {error}")
            return self._write_reading(tag, None, time)
        self._last_readings[tag.sensor] = reading
        return reading


def _find_time(sample: ua.DataValue) -> Optional[int]:
    # The null DateTime is in the year 1601; OPC 10000-6, 5.2.2.5.
    for instant in (sample.SourceTimestamp, sample.ServerTimestamp):
        if instant and instant.year > 1601:
            return convert_to_nanoseconds(instant)
    return None
