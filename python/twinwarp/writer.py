"""Delivers readings, each until it is durable or refused."""

import json
import logging
import math
import operator
import os
import sys
import threading
from concurrent.futures import Future
from time import monotonic, time_ns
from typing import Callable, NamedTuple, Optional
from urllib.parse import quote

from twinwarp.backlog import BacklogTracker
from twinwarp.client import Client
from twinwarp.errors import ApiError, TwinwarpError, UnavailableError
from twinwarp.hedging import HedgedSender
from twinwarp.model import (
    Instant,
    Reading,
    Refusal,
    Value,
    convert_to_nanoseconds,
    convert_value,
    parse_time,
)
from twinwarp.refusal_log import RefusalLog
from twinwarp.worker_pool import WorkerPool

_LOGGER = logging.getLogger("twinwarp")
_MAX_REQUEST_SIZE = 4000
# Of the readings in a request; a node accepts a body of 16 MiB.
_MAX_REQUEST_BYTES = 15 << 20
# A primary with fewer readings in a round gets them through another node.
_MIN_DIRECT_REQUEST_SIZE = 250
_PARALLEL_REQUEST_COUNT = 4
_ROUTING_INTERVAL_SECONDS = 10.0
_ARCHIVE_RETRY_SECONDS = 1.0
# After a smaller backward step of the clock, default times stay ascending.
_MIN_CLOCK_STEP_NANOSECONDS = 10**9
# A writer that samples one sensor for longer is a stream, not a poll.
_MAX_SAMPLE_NANOSECONDS = 2 * 10**9
_encode_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


class _Entry(NamedTuple):
    reading: Reading
    encoded: bytes
    # Whether it equals the previous reading of its sensor.
    is_repeat: bool


def _create_entry(reading: Reading, is_repeat: bool) -> _Entry:
    """Raises ValueError if a node would reject a whole request with `reading`."""
    fields = reading._asdict()
    del fields["original_time"]
    for name, value in fields.items():
        if isinstance(value, int) and abs(value) > sys.float_info.max:
            raise ValueError(
                f"{name} of sensor={reading.sensor!r} is an integer of "
                f"{value.bit_length()} bits, beyond the range of a double"
            )
    encoded = _encode_json(fields).encode()
    if len(encoded) > _MAX_REQUEST_BYTES:
        raise ValueError(
            f"a reading of sensor={reading.sensor[:100]!r} has {len(encoded)} bytes; "
            f"the limit is {_MAX_REQUEST_BYTES}"
        )
    return _Entry(reading, encoded, is_repeat)


def _is_same_value(first: Value, second: Value) -> bool:
    """Unlike Python, the cluster distinguishes True from 1, and -0.0 from 0."""
    if first != second or isinstance(first, bool) != isinstance(second, bool):
        return False
    return first != 0 or (str(first) == "-0.0") == (str(second) == "-0.0")


def compute_next_sequence(
    last: Optional[Reading], time: Optional[int], value: Value
) -> int:
    """Returns the default sequence of the reading that follows a sensor's `last`."""
    if last is None or last.time != time:
        return 0
    return last.sequence + (not _is_same_value(last.value, value))


class Writer:
    """Sends the readings of one source from a background thread. Thread-safe.

    The source holds the commit point from construction until close(), with a
    watermark `max_disorder` seconds behind its newest reading, or behind the
    clock while there is none or only repeats. None means that it does not hold.
    Without `follows_clock`, the watermark also stays behind set_complete_time().

    Refusals go to `on_refusal`, on a thread of its own. Without it, or if it
    raises, the next flush() or close() raises RefusedError, and so does the next
    flush() of each other thread that has written since its last one.

    If the newest reading of a state, such as a fault, is refused as late, the
    cluster stores its value after the commit point, unless `resend_late` is false.
    A late reading counts as refused once it is in the cluster's late archive.

    With `is_poll`, close() states that this writer was one of repeated polls, between
    which its sensors have no outage. By default it is one unless it has written a
    sensor again after more than 2 s.
    """

    MAX_KEPT_REFUSAL_COUNT = 1000

    def __init__(
        self,
        client: Client,
        source: str,
        *,
        max_disorder: Optional[float] = 0.25,
        flush_interval: float = 0.1,
        max_pending_count: int = 100_000,
        on_refusal: Optional[Callable[[Refusal], None]] = None,
        resend_late: bool = True,
        follows_clock: bool = True,
        is_poll: Optional[bool] = None,
    ) -> None:
        if flush_interval <= 0 or (max_disorder or 0) < 0 or max_pending_count < 1:
            raise ValueError(
                f"flush_interval={flush_interval} and max_pending_count="
                f"{max_pending_count} must be positive, and "
                f"max_disorder={max_disorder} must not be negative"
            )
        self._process_id = os.getpid()
        self._client = client
        self._source = source
        self._max_disorder = max_disorder
        self._flush_interval = flush_interval
        self._max_pending_count = max_pending_count
        self._on_refusal = on_refusal or self._keep_refusal
        sensors = client.list_sensors()
        self._sensor_lps = {item["name"]: item["lp"] for item in sensors}
        self._resend_late = resend_late
        self._routing = client.fetch_routing()
        # The last one that a response has named.
        self._announced_epoch = self._routing.epoch
        self._routing_time = monotonic()
        self._routing_refresh: Optional[Future[None]] = None
        self._main_url: Optional[str] = None
        # Is lowered after a proxy's 413.
        self._max_request_size = _MAX_REQUEST_SIZE
        self._commit_point = 0
        self._watermark = 0
        self._decided_watermark = 0
        # The monotonic time at which the undecided round began.
        self._round_time: Optional[float] = None
        # Late readings that are sent again at _archive_retry_time.
        self._unarchived_entries: list[_Entry] = []
        self._archive_retry_time = 0.0

        # Guards the fields below.
        self._condition = threading.Condition()
        self._buffer: list[_Entry] = []
        self._written_count = 0
        self._sent_count = 0
        # The length of the prefix of the written readings that is decided.
        self._decided_count = 0
        # The decided readings after that prefix, which an unarchived one ends.
        self._later_decided_count = 0
        # The readings that are decided or wait for the archive, and the newest time
        # among the latter.
        self._answered_count = 0
        self._newest_unarchived_time: Optional[int] = None
        # The decided readings for whose refusals on_refusal has returned.
        self._reported_count = 0
        self._flushed_count = 0
        self._backlogs = BacklogTracker()
        self._last_readings: dict[str, Reading] = {}
        self._is_poll = is_poll
        # Only while _is_poll is None.
        self._first_write_times: dict[str, int] = {}
        self._last_default_time = 0
        self._refusals = RefusalLog(self.MAX_KEPT_REFUSAL_COUNT)
        self._error: Optional[BaseException] = None
        self._is_closed = False
        self._is_holding = max_disorder is not None
        # 0 until it is known; the writer then sends no watermark.
        self._complete_time = sys.maxsize if follows_clock else 0
        self._is_catching_up = False

        watermark = self._advance_watermark(min(time_ns(), self._complete_time))
        self._sender = HedgedSender(client.transport, _PARALLEL_REQUEST_COUNT)
        try:
            self._send_request([], None, watermark, client.timeout)
        except BaseException:
            self._sender.stop_threads()
            raise
        self._request_pool = WorkerPool(_PARALLEL_REQUEST_COUNT)
        self._routing_pool = WorkerPool(1)
        self._refusal_pool = WorkerPool(1)
        self._thread = threading.Thread(target=self._run_rounds, daemon=True)
        self._thread.start()

    def __enter__(self) -> "Writer":
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def write(
        self,
        sensor: str,
        value: Value,
        time: Optional[Instant] = None,
        sequence: Optional[int] = None,
    ) -> Reading:
        """Buffers a reading; blocks while `max_pending_count` are undecided.

        `time` defaults to now. None or NaN as the value means bad quality.
        By default, different values of one sensor and time get ascending sequences.
        """
        if not isinstance(sensor, str):
            raise TypeError(f"sensor={sensor!r} must be a string")
        self._raise_if_forked()
        with self._condition:
            self._raise_if_stopped()
            now = time_ns()
            if time is None:
                if self._is_from_stepped_clock(self._last_default_time, now):
                    self._last_default_time = 0
                time = max(now, self._last_default_time + 1)
                self._last_default_time = time
            time, value = convert_to_nanoseconds(time), convert_value(value)
            last_reading = self._last_readings.get(sensor)
            if sequence is None:
                sequence = compute_next_sequence(last_reading, time, value)
            reading = Reading(sensor, time, value, operator.index(sequence))
            # A poll repeats the timestamp of an unchanged value, without a backlog.
            is_repeat = reading == last_reading
            self._buffer.append(_create_entry(reading, is_repeat))
            self._last_readings[sensor] = reading
            if self._is_poll is None:
                first_time = self._first_write_times.setdefault(sensor, now)
                if now - first_time > _MAX_SAMPLE_NANOSECONDS:
                    self._is_poll, self._first_write_times = False, {}
            if not is_repeat:
                self._backlogs.record_reading(time, now)
            self._refusals.register_thread()
            self._written_count += 1
            if self._get_pending_count() > self._max_pending_count:
                self._wait_until_decided(None, self._may_resume_writing)
        return reading

    def set_complete_time(
        self, instant: Instant, *, is_catching_up: bool = False
    ) -> None:
        """States that later writes are at most `max_disorder` older than `instant`.

        `is_catching_up` keeps the hold during a backlog that is not in time order:
        the watermark then advances by at least 1 ns in each round.
        """
        with self._condition:
            self._complete_time = convert_to_nanoseconds(instant)
            self._is_catching_up = is_catching_up

    def hold_at_commit_point(self) -> int:
        """Sends the commit point as a watermark, and returns that complete time.

        The cluster logs the silence of a source only if it holds or has lost its hold.
        For such a source, this does nothing and returns 0.
        """
        status = self._client.get_status()
        if self._max_disorder is None or any(
            source["name"] == self._source
            and (source["holding"] or source["state"] == "expired")
            for source in status["sources"]
        ):
            return 0
        watermark = parse_time(status["commit_point"])
        complete_time = watermark + round(self._max_disorder * 1e9) + 1
        with self._condition:
            self._complete_time = max(self._complete_time, complete_time)
            self._condition.wait_for(
                lambda: self._decided_watermark >= watermark or self._error,
                self._client.timeout,
            )
        return complete_time

    def fetch_is_holding(self) -> bool:
        """Returns whether the cluster lists this source as holding the commit point."""
        return self.fetch_held_time() is not None

    def fetch_held_time(self) -> Optional[int]:
        """Returns the cluster's watermark of this source, if the source holds."""
        for source in self._client.get_status()["sources"]:
            if source["name"] == self._source and source["holding"]:
                return parse_time(source["watermark"])
        return None

    def get_wait_seconds(self) -> float:
        """Returns how long the current readings or heartbeat have been undecided."""
        round_time = self._round_time
        return 0 if round_time is None else monotonic() - round_time

    def close_source(self) -> None:
        """Starts an outage of this source's sensors, but keeps the writer open."""
        self._client.close_source(self._source)

    def flush_unless_late(self) -> Optional[int]:
        """Like flush, but waits for no late reading, and raises no RefusedError.

        Returns the newest time of those that are not in the late archive yet.
        """
        self._raise_if_forked()
        with self._condition:
            count = self._written_count
            self._wait_until_decided(
                self._client.timeout, lambda: self._answered_count >= count
            )
            self._backlogs.record_flush()
            return self._newest_unarchived_time

    def flush(self) -> None:
        """Returns once every reading written so far is durable.

        After the client's timeout it raises UnavailableError, and the writer
        keeps trying.
        """
        self._raise_if_forked()
        with self._condition:
            self._refusals.register_thread()
            self._wait_until_decided(self._client.timeout)
            self._backlogs.record_flush()
            self._refusals.raise_refusals()

    def close(self) -> None:
        """Flushes, and stops holding the commit point.

        After UnavailableError, call it again. The writer stays open while readings
        are undecided.
        """
        self._raise_if_forked()
        with self._condition:
            self._refusals.unregister_thread()
            while self._get_completed_count() < self._written_count:
                self._wait_until_decided(self._client.timeout)
            self._is_closed = True
            self._condition.notify_all()
        self._thread.join(self._client.timeout)
        if self._is_holding:
            # A heartbeat after the DELETE would open the source again.
            if self._thread.is_alive():
                raise UnavailableError(
                    f"a heartbeat of source={self._source!r} is undecided after "
                    f"timeout={self._client.timeout}s"
                )
            self._client.close_source(self._source, is_poll=self._is_poll is not False)
            self._is_holding = False
        self.flush()

    def _is_from_stepped_clock(self, earlier_time: int, now: int) -> bool:
        # If `now` is already committed, it is the wrong one of the two.
        return self._commit_point < now < earlier_time - _MIN_CLOCK_STEP_NANOSECONDS

    def _get_completed_count(self) -> int:
        # A call from on_refusal must not wait for its own return.
        if self._refusal_pool.owns_current_thread():
            return self._decided_count
        return self._reported_count

    def _get_pending_count(self) -> int:
        decided_count = self._get_completed_count() + self._later_decided_count
        return self._written_count - decided_count

    def _may_resume_writing(self) -> bool:
        """Whether there is room, although late readings wait for the archive."""
        has_room = self._get_pending_count() <= self._max_pending_count
        return has_room and self._later_decided_count > 0

    def _raise_if_forked(self) -> None:
        if self._process_id != os.getpid():
            raise TwinwarpError(
                f"the writer of source={self._source!r} has its threads in process "
                f"{self._process_id}; create a Writer in each process"
            )

    def _raise_if_stopped(self) -> None:
        if self._error:
            raise self._error
        if self._is_closed:
            raise ValueError(f"the writer of source={self._source!r} is closed")

    def _wait_until_decided(
        self, timeout: Optional[float], may_return: Callable[[], bool] = lambda: False
    ) -> None:
        def is_finished() -> bool:
            return self._get_completed_count() >= count or may_return()

        count = self._flushed_count = self._written_count
        self._condition.notify_all()
        with self._backlogs.record_wait():
            self._condition.wait_for(lambda: is_finished() or self._error, timeout)
        if not is_finished():
            raise self._error or UnavailableError(
                f"{count - self._get_completed_count()} readings are undecided after "
                f"timeout={timeout}s"
            )

    def _keep_refusal(self, refusal: Refusal) -> None:
        with self._condition:
            if self._refusals.is_empty():
                _LOGGER.warning("refused: %s: %s", refusal.code, refusal.message)
            self._refusals.add_refusal(refusal)

    def _report_refusals(self, refusals: list[Refusal], decided_count: int) -> None:
        for refusal in refusals:
            try:
                self._on_refusal(refusal)
            except BaseException:
                _LOGGER.exception("on_refusal of source=%r failed", self._source)
                self._keep_refusal(refusal)
        with self._condition:
            self._reported_count += decided_count
            self._condition.notify_all()

    def _run_rounds(self) -> None:
        try:
            while self._run_round():
                pass
        except BaseException as error:
            _LOGGER.error("the writer of source=%r failed: %s", self._source, error)
            with self._condition:
                self._error = error
                self._condition.notify_all()
        finally:
            self._sender.stop_threads()
            for pool in (self._request_pool, self._routing_pool, self._refusal_pool):
                pool.stop_threads()

    def _run_round(self) -> bool:
        """Sends the buffer, and then its watermark. Returns False once closed."""
        with self._condition:
            self._condition.wait_for(
                lambda: self._is_closed or self._flushed_count > self._sent_count,
                self._flush_interval,
            )
            if self._is_closed:
                return False
            entries, self._buffer = self._buffer, []
            self._sent_count = self._written_count
            now = time_ns()
            time_limit = min(self._backlogs.limit_time(now), self._complete_time)
            if self._is_catching_up and self._watermark:
                self._watermark += 1
        if self._is_from_stepped_clock(self._watermark, now):
            self._watermark = self._decided_watermark = self._commit_point
        # After a stall the caller may still have a backlog, older than the clock.
        newest = max((x.reading.time for x in entries if not x.is_repeat), default=now)
        watermark = self._advance_watermark(min(newest, time_limit))
        if monotonic() >= self._archive_retry_time:
            # A longer round would delay the current readings.
            entries += self._unarchived_entries[:_MAX_REQUEST_SIZE]
            del self._unarchived_entries[:_MAX_REQUEST_SIZE]
        self._round_time = monotonic()
        refusals = self._send_oldest_first(entries, watermark)
        self._round_time = None
        with self._condition:
            previous_count = self._decided_count
            if not self._unarchived_entries:
                self._decided_count = self._sent_count
            self._later_decided_count = (
                self._sent_count - self._decided_count - len(self._unarchived_entries)
            )
            self._answered_count = self._sent_count
            self._newest_unarchived_time = max(
                (entry.reading.time for entry in self._unarchived_entries), default=None
            )
            self._condition.notify_all()
        if refusals or self._decided_count > previous_count:
            self._refusal_pool.submit_task(
                self._report_refusals, refusals, self._decided_count - previous_count
            )
        self._start_routing_refresh()
        return True

    def _send_oldest_first(
        self, entries: list[_Entry], watermark: Optional[int]
    ) -> list[Refusal]:
        """Advances the watermark over each decided part of a backlog."""
        part_size = _MAX_REQUEST_SIZE * _PARALLEL_REQUEST_COUNT
        if len(entries) > _MAX_REQUEST_SIZE:
            entries = sorted(entries, key=lambda entry: entry.reading.time)
        refusals = []
        for start in range(0, max(len(entries), 1), part_size):
            end = start + part_size
            limit = watermark
            if watermark is not None and end < len(entries):
                limit = min(watermark, entries[end].reading.time - 1)
                limit = max(limit, self._decided_watermark)
            refusals += self._send_entries(entries[start:end], limit)
        return refusals

    def _create_flow_headers(
        self, entries: list[_Entry], watermark: Optional[int]
    ) -> dict[str, str]:
        if self._max_disorder is None:
            return {}
        times = [entry.reading.time for entry in entries]
        if watermark is not None:
            # The commit point may wait for it, however new the readings are.
            times.append(self._decided_watermark)
        # A time outside 64 bits is refused with its reading, not with the request.
        oldest_time = min(max(min(times, default=0), 0), self._watermark)
        return {
            "Twinwarp-Source": quote(self._source),
            "Twinwarp-Oldest-Time": str(oldest_time),
        }

    def _send_entries(
        self, entries: list[_Entry], watermark: Optional[int] = None
    ) -> list[Refusal]:
        batches = self._partition_by_primary(entries)
        if len(batches) == 1:
            return self._send_request(*batches[0], watermark)
        futures = [
            self._request_pool.submit_task(self._send_request, *batch)
            for batch in batches
        ]
        refusals = [refusal for future in futures for refusal in future.result()]
        if watermark is not None:
            self._send_request([], self._main_url, watermark)
        return refusals

    def _advance_watermark(self, newest_time: int) -> Optional[int]:
        if self._max_disorder is None or newest_time == 0:
            return None
        watermark = newest_time - round(self._max_disorder * 1e9) - 1
        self._watermark = max(self._watermark, watermark)
        return self._watermark

    def _start_routing_refresh(self) -> None:
        if monotonic() < self._routing_time + _ROUTING_INTERVAL_SECONDS:
            return
        if self._routing_refresh is None or self._routing_refresh.done():
            self._routing_time = monotonic()
            self._routing_refresh = self._routing_pool.submit_task(
                self._refresh_routing
            )

    def _refresh_routing(self) -> None:
        try:
            self._routing = self._client.fetch_routing()
        except TwinwarpError as error:
            # Every node forwards, so an old routing only costs time.
            _LOGGER.warning("the routing is not refreshed: %s", error)

    def _partition_by_primary(
        self, entries: list[_Entry]
    ) -> list[tuple[list[_Entry], Optional[str]]]:
        primary_urls = self._routing.primary_urls
        if self._main_url not in primary_urls:
            self._main_url = None
        groups: dict[Optional[str], list[_Entry]] = {self._main_url: []}
        for entry in entries:
            lp = self._sensor_lps.get(entry.reading.sensor, 0)
            groups.setdefault(primary_urls[lp], []).append(entry)
        self._main_url = max(groups, key=lambda url: len(groups[url]))
        for url in list(groups):
            if url != self._main_url and len(groups[url]) < _MIN_DIRECT_REQUEST_SIZE:
                groups[self._main_url] += groups.pop(url)
        max_entry_bytes = max((len(entry.encoded) for entry in entries), default=1)
        request_size = min(
            self._max_request_size, _MAX_REQUEST_BYTES // max_entry_bytes
        )
        return [
            (group[start : start + request_size], url)
            for url, group in groups.items()
            for start in range(0, len(group), request_size)
        ]

    def _send_request(
        self,
        entries: list[_Entry],
        url: Optional[str],
        watermark: Optional[int] = None,
        timeout: float = math.inf,
    ) -> list[Refusal]:
        header = _encode_json(
            {
                "source": self._source,
                "watermark": watermark,
                "resend_late": self._resend_late,
            }
        )
        readings = b",".join(entry.encoded for entry in entries)
        try:
            response = self._sender.post_until_decided(
                "/v1/readings",
                b'%s,"readings":[%s]}' % (header[:-1].encode(), readings),
                self._create_flow_headers(entries, watermark),
                (url, self._routing.standby_urls.get(url)),
                timeout,
            )
        except ApiError as error:
            if error.status != 413 or len(entries) < 2:
                raise
            half_count = (len(entries) + 1) // 2
            self._max_request_size = min(self._max_request_size, half_count)
            first_refusals = self._send_request(entries[:half_count], url)
            return first_refusals + self._send_request(
                entries[half_count:], url, watermark
            )
        if watermark is not None:
            self._decided_watermark = watermark
        epoch = int(response.headers.get("Twinwarp-Epoch", self._routing.epoch))
        if epoch not in (self._routing.epoch, self._announced_epoch):
            self._announced_epoch = epoch
            self._routing_time = -math.inf
        result = json.loads(response.data)
        if commit_point := result.get("commit_point"):
            self._commit_point = parse_time(commit_point)
        refused = result["refused"]
        if result["accepted"] + result["duplicates"] + len(refused) != len(entries):
            raise TwinwarpError(f"the response does not account for {len(entries)=}")
        refusals = []
        for item in refused:
            entry = entries[item["index"]]
            if item.get("archived", True):
                refusals.append(Refusal(entry.reading, item["code"], item["message"]))
            else:
                self._unarchived_entries.append(entry)
        if len(refusals) < len(refused) and monotonic() >= self._archive_retry_time:
            self._archive_retry_time = monotonic() + _ARCHIVE_RETRY_SECONDS
        return refusals
