"""Clients that send readings."""

import copy
import itertools
import random
import threading
import time
from typing import Any

from checker.plant_edits import RENAME_SUFFIX
from checker.record import FIRST_SEQUENCE, RecordingClient
from harness.client import MILLISECOND, SECOND, get_time
from local_cluster import parse_time, wait_until

Reading = dict[str, Any]


class ReadingFactory:
    """Creates readings with distinct identities; half are on the hot sensors."""

    def __init__(self, sensors: list[Any], generator: random.Random) -> None:
        self._sensors = sensors
        self._sensors_by_name = {sensor["name"]: sensor for sensor in sensors}
        self.hot_sensors = generator.sample(self._sensors, min(30, len(self._sensors)))
        self.created_readings: list[Reading] = []
        self.bad_quality_share = 0.0
        self._sequences = itertools.count(FIRST_SEQUENCE)

    def add_renamed_sensors(self, sensors: list[Any]) -> None:
        for sensor in sensors:
            renamed = {**sensor, "name": sensor["name"] + RENAME_SUFFIX}
            self._sensors_by_name[renamed["name"]] = renamed
            self.hot_sensors.append(renamed)

    def split_by_lp(self) -> list["ReadingFactory"]:
        """The results share the sequence numbers and created_readings."""
        factories = []
        for lp in sorted({sensor["lp"] for sensor in self._sensors}):
            factory = copy.copy(self)
            factory._sensors = [x for x in self._sensors if x["lp"] == lp]
            hot_sensors = [x for x in self.hot_sensors if x["lp"] == lp]
            factory.hot_sensors = hot_sensors or factory._sensors
            factories.append(factory)
        return factories

    def split_hot_sensors(self, count: int) -> list["ReadingFactory"]:
        """Like split_by_lp, but each result has only a share of the hot sensors."""
        factories = [copy.copy(self) for _ in range(count)]
        for index, factory in enumerate(factories):
            factory._sensors = factory.hot_sensors = self.hot_sensors[index::count]
        return factories

    def create_readings(
        self, generator: random.Random, count: int, after: int, through: int
    ) -> list[Reading]:
        """Like draw_readings, and offers them to the RepeatingWriter."""
        readings = self.draw_readings(generator, count, after, through)
        self.created_readings += readings
        return readings

    def draw_readings(
        self, generator: random.Random, count: int, after: int, through: int
    ) -> list[Reading]:
        """Returns readings in (after, through], with ties and boundary times."""
        boundaries = [after + 1, through]
        readings = []
        for _ in range(count):
            times = [generator.randint(*boundaries), generator.choice(boundaries)]
            sensors = generator.choice([self._sensors, self.hot_sensors])
            sensor = generator.choice(sensors)
            is_bad = generator.random() < self.bad_quality_share
            readings.append(
                {
                    "sensor": sensor["name"],
                    "time": times[generator.random() < 0.2],
                    "sequence": next(self._sequences),
                    "value": None if is_bad else _draw_value(sensor, generator),
                }
            )
        return readings

    def redraw_value(self, generator: random.Random, reading: Reading) -> Reading:
        sensor = self._sensors_by_name[reading["sensor"]]
        return {**reading, "value": _draw_value(sensor, generator)}


def _draw_value(sensor: Any, generator: random.Random) -> Any:
    """One value in ten is abnormal. Few body IDs exist, so they jump around."""
    is_abnormal = generator.random() < 0.1
    low, high = sensor.get("min", 0), sensor.get("max", 1)
    return {
        "fault": int(is_abnormal),
        "running": not is_abnormal,
        "cycle_complete": generator.random() < 0.5,
        "presence": generator.random() < 0.5,
        "counter": generator.randrange(20),
        "count": generator.randrange(5),
        "body_id": f"VIN{generator.randrange(20)}",
        "verdict": generator.choice(["rework", "scrap"]) if is_abnormal else "pass",
    }.get(sensor["kind"], generator.uniform(low, high) + is_abnormal * (high - low))


class Writer:
    def __init__(
        self,
        client: RecordingClient,
        factory: ReadingFactory,
        generator: random.Random,
        stop_event: threading.Event,
    ) -> None:
        self.client = client
        self.factory = factory
        self.generator = generator
        self.stop_event = stop_event
        self.last_latency = 0.0

    def send_batch(self, batch: Any, retries: bool = True) -> Any:
        """Returns the response, or None if the outcome remains unknown."""
        for attempt_index in itertools.count():
            timeout = self.get_timeout(attempt_index)
            reply = self.client.send_request("POST", "/v1/readings", batch, timeout)
            if reply.is_decided:
                self.last_latency = (reply.end - reply.start) / SECOND
                return reply.json
            if not retries or self.stop_event.is_set():
                break
            time.sleep(0.02)
        return None

    def get_timeout(self, attempt_index: int) -> float:
        """Exceeds the server's timeout, to record what faulty nodes answer."""
        return 5


class HoldingWriter(Writer):
    """A gateway that sends watermarks, and retries each batch until decided."""

    watermark = 0

    def get_timeout(self, attempt_index: int) -> float:
        """Is short, because waiting for a faulty node stalls the commit point."""
        if attempt_index >= 10:
            return 1.5
        return min(1.5, max(0.3, 3 * self.last_latency))

    def start_holding(self) -> None:
        def is_holding() -> bool:
            self.send_heartbeat()
            sources = self.client.get_json("/v1/status")["sources"]
            return any(x["name"] == self.client.name and x["holding"] for x in sources)

        wait_until(is_holding)
        # The commit point may have passed the watermarks sent before it held.
        self.send_heartbeat()

    def send_readings(self, rate: float) -> None:
        """Sends the backlog, at most a second of it in each batch."""
        end = get_time()
        while self.watermark < end and not self.stop_event.is_set():
            after = self.watermark
            self.watermark = min(end, after + SECOND)
            count = round(rate * (self.watermark - after) / SECOND)
            self._send_with_watermark(
                self.factory.create_readings(
                    self.generator, count, after, self.watermark
                )
            )

    def send_heartbeat(self) -> None:
        self.watermark = get_time()
        self._send_with_watermark([])

    def _send_with_watermark(self, readings: list[Reading]) -> None:
        source = {"source": self.client.name, "watermark": self.watermark}
        self.send_batch({**source, "readings": readings})


class LapsingWriter(HoldingWriter):
    """A gateway that breaks its watermarks, and falls silent beyond its max_hold."""

    MAX_HOLD = "1s"

    def send_readings(self, rate: float) -> None:
        if self.generator.random() < 0.015:
            self.stop_event.wait(self.generator.uniform(0.8, 2))
        now = get_time()
        interval = (self.watermark - 50 * MILLISECOND, now + 60 * MILLISECOND)
        self.watermark = now + self.generator.randrange(60 * MILLISECOND)
        self._send_with_watermark(
            self.factory.create_readings(self.generator, round(rate / 10), *interval)
        )


class BacklogWriter(Writer):
    """Writes anywhere between the commit point and now, as into a catch-up."""

    def send_readings(self) -> None:
        reply = self.client.send_request("GET", "/v1/commit")
        if reply.status != 200:
            return
        after = parse_time(reply.json["commit_point"])
        backlog = max(0, get_time() - after)
        after += int(backlog * self.generator.random() ** 3)
        through = max(after + 1, min(get_time(), after + 100 * SECOND))
        readings = self.factory.create_readings(self.generator, 10, after, through)
        self.client.select_next_node()
        self.send_batch({"readings": readings}, retries=False)


class PlainWriter(Writer):
    """A writer without watermarks whose readings race the commit point."""

    _commit_point = 0

    def send_readings(self, earliest_time: int) -> None:
        now = get_time()
        boundary = min(max(self._commit_point, earliest_time), now)
        intervals = [
            (max(earliest_time, boundary - SECOND), boundary + 1),
            (boundary, boundary + 150 * MILLISECOND),
            (now - 1, now + 300 * MILLISECOND),
            (now + 86400 * SECOND, now + 86401 * SECOND),
        ]
        readings = []
        for count, interval in zip([2, 10, 4, 1], intervals):
            readings += self.factory.create_readings(self.generator, count, *interval)
        readings.append(self.generator.choice(readings))
        self.generator.shuffle(readings)
        self.client.select_next_node()
        retries = self.generator.random() < 0.7
        response = self.send_batch({"readings": readings}, retries)
        if response and "commit_point" in response:
            self._commit_point = parse_time(response["commit_point"])


class RepeatingWriter(Writer):
    """Repeats other writers' readings, old and in flight, some with a new value."""

    def send_readings(self) -> None:
        created = self.factory.created_readings
        if not created:
            return
        originals = self.generator.choices(created, k=10)
        originals += self.generator.choices(created[-50:], k=10)
        readings = [
            self.factory.redraw_value(self.generator, reading)
            if self.generator.random() < 0.3
            else reading
            for reading in originals
        ]
        self.client.select_next_node()
        self.send_batch({"readings": readings})


class ResendingWriter(Writer):
    """Sends late readings with resend_late, and repeats them as stale requests."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._sent_readings: list[Reading] = []

    def send_readings(self, earliest_time: int) -> None:
        now = get_time()
        after = max(earliest_time, now - 4 * SECOND)
        readings = self.factory.draw_readings(self.generator, 10, after, now)
        self._sent_readings += readings
        stale = self.generator.choices(self._sent_readings[-1000:], k=10)
        self.client.select_next_node()
        self.send_batch({"resend_late": True, "readings": readings + stale})
