"""Delivers readings, each until it is durable or refused."""

import json
import logging
import math
import operator
import threading
from concurrent.futures import ThreadPoolExecutor
from time import monotonic, time_ns
from typing import Callable, NamedTuple, Optional
from urllib.parse import quote

from twinwarp.client import Client
from twinwarp.errors import RefusedError, TwinwarpError, UnavailableError
from twinwarp.model import (
    Instant,
    Reading,
    Refusal,
    Value,
    convert_to_nanoseconds,
    convert_value,
)

_LOGGER = logging.getLogger("twinwarp")
_MAX_REQUEST_SIZE = 4000
# A primary with fewer readings in a round gets them through another node.
_MIN_DIRECT_REQUEST_SIZE = 250
_PARALLEL_REQUEST_COUNT = 4
_ATTEMPT_TIMEOUT_SECONDS = 0.5
_MAX_ATTEMPT_TIMEOUT_SECONDS = 3.5
_ROUTING_INTERVAL_SECONDS = 10.0
_encode_json = json.JSONEncoder(ensure_ascii=False, separators=(",", ":")).encode


class _Entry(NamedTuple):
    reading: Reading
    encoded: bytes


def _create_entry(reading: Reading) -> _Entry:
    fields = reading._asdict()
    del fields["original_time"]
    return _Entry(reading, _encode_json(fields).encode())


class Writer:
    """Sends the readings of one source from a background thread. Thread-safe.

    The source holds the commit point from construction until close(), with a
    watermark `max_disorder` seconds behind its newest reading, or behind the
    clock while there is none. None means that it does not hold.

    Refusals go to `on_refusal`, on the background thread. Without it, the next
    flush() or close() raises RefusedError.

    If the newest reading of a state, such as a fault, is refused as late, the
    cluster stores its value after the commit point, unless `resend_late` is false.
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
    ) -> None:
        if flush_interval <= 0 or (max_disorder or 0) < 0 or max_pending_count < 1:
            raise ValueError(
                f"flush_interval={flush_interval} and max_pending_count="
                f"{max_pending_count} must be positive, and "
                f"max_disorder={max_disorder} must not be negative"
            )
        self._client = client
        self._source = source
        self._max_disorder = max_disorder
        self._flush_interval = flush_interval
        self._max_pending_count = max_pending_count
        self._on_refusal = on_refusal or self._keep_refusal
        sensors = client.list_sensors()
        self._sensor_lps = {item["name"]: item["lp"] for item in sensors}
        self._resend_late = resend_late
        self._primaries = client.get_routing()
        self._routing_time = monotonic()
        self._main_url: Optional[str] = None
        self._watermark = 0
        self._decided_watermark = 0
        # Of the last request, in seconds.
        self._latency = 0.0

        # Guards the fields below.
        self._condition = threading.Condition()
        self._buffer: list[_Entry] = []
        self._written_count = 0
        self._decided_count = 0
        self._flushed_count = 0
        self._last_default_time = 0
        self._refusals: list[Refusal] = []
        self._refused_count = 0
        self._error: Optional[BaseException] = None
        self._is_closed = False

        self._send_request([], None, self._advance_watermark(time_ns()), client.timeout)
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
        sequence: int = 0,
    ) -> Reading:
        """Buffers a reading; blocks while `max_pending_count` are undecided.

        `time` defaults to now. None or NaN as the value means bad quality.
        """
        with self._condition:
            self._raise_if_stopped()
            if time is None:
                time = max(time_ns(), self._last_default_time + 1)
                self._last_default_time = time
            reading = Reading(
                sensor,
                convert_to_nanoseconds(time),
                convert_value(value),
                operator.index(sequence),
            )
            self._buffer.append(_create_entry(reading))
            self._written_count += 1
            if self._written_count - self._decided_count > self._max_pending_count:
                self._wait_until_decided(None)
        return reading

    def flush(self) -> None:
        """Returns once every reading written so far is durable.

        After the client's timeout it raises UnavailableError, and the writer
        keeps trying.
        """
        with self._condition:
            self._wait_until_decided(self._client.timeout)
            count, self._refused_count = self._refused_count, 0
            refusals, self._refusals = self._refusals, []
        if count:
            raise RefusedError(count, refusals)

    def close(self) -> None:
        """Flushes, and stops holding the commit point.

        While readings are undecided it raises UnavailableError, and stays open.
        """
        with self._condition:
            if self._is_closed:
                return
            while self._decided_count < self._written_count:
                self._wait_until_decided(self._client.timeout)
            self._is_closed = True
            self._condition.notify_all()
        # A heartbeat after the DELETE would open the source again.
        self._thread.join(self._client.timeout)
        if self._max_disorder is not None:
            self._client.close_source(self._source)
        self.flush()

    def _raise_if_stopped(self) -> None:
        if self._error:
            raise self._error
        if self._is_closed:
            raise ValueError(f"the writer of source={self._source!r} is closed")

    def _wait_until_decided(self, timeout: Optional[float]) -> None:
        count = self._flushed_count = self._written_count
        self._condition.notify_all()
        self._condition.wait_for(
            lambda: self._decided_count >= count or self._error, timeout
        )
        if self._decided_count < count:
            raise self._error or UnavailableError(
                f"{count - self._decided_count} readings are undecided after "
                f"timeout={timeout}s"
            )

    def _keep_refusal(self, refusal: Refusal) -> None:
        with self._condition:
            if not self._refusals:
                _LOGGER.warning("refused: %s: %s", refusal.code, refusal.message)
            self._refused_count += 1
            if len(self._refusals) < self.MAX_KEPT_REFUSAL_COUNT:
                self._refusals.append(refusal)

    def _run_rounds(self) -> None:
        try:
            with ThreadPoolExecutor(_PARALLEL_REQUEST_COUNT) as executor:
                while self._run_round(executor):
                    pass
        except BaseException as error:
            _LOGGER.error("the writer of source=%r failed: %s", self._source, error)
            with self._condition:
                self._error = error
                self._condition.notify_all()

    def _run_round(self, executor: ThreadPoolExecutor) -> bool:
        """Sends the buffer, and then its watermark. Returns False once closed."""
        with self._condition:
            self._condition.wait_for(
                lambda: self._is_closed or self._flushed_count > self._decided_count,
                self._flush_interval,
            )
            if self._is_closed:
                return False
            entries, self._buffer = self._buffer, []
            now = time_ns()
        # After a stall the caller may still have a backlog, older than the clock.
        newest = max((entry.reading.time for entry in entries), default=now)
        watermark = self._advance_watermark(min(newest, now))
        refusals = self._send_oldest_first(executor, entries, watermark)
        for refusal in refusals:
            self._on_refusal(refusal)
        with self._condition:
            self._decided_count += len(entries)
            self._condition.notify_all()
        self._refresh_routing()
        return True

    def _send_oldest_first(
        self,
        executor: ThreadPoolExecutor,
        entries: list[_Entry],
        watermark: Optional[int],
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
            refusals += self._send_entries(executor, entries[start:end], limit)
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
        oldest_time = min(max(min(times), 0), self._watermark)
        return {
            "Twinwarp-Source": quote(self._source),
            "Twinwarp-Oldest-Time": str(oldest_time),
        }

    def _send_entries(
        self,
        executor: ThreadPoolExecutor,
        entries: list[_Entry],
        watermark: Optional[int] = None,
    ) -> list[Refusal]:
        batches = self._partition_by_primary(entries)
        if len(batches) == 1:
            return self._send_request(*batches[0], watermark)
        results = executor.map(lambda batch: self._send_request(*batch), batches)
        refusals = [refusal for result in results for refusal in result]
        if watermark is not None:
            self._send_request([], self._main_url, watermark)
        return refusals

    def _advance_watermark(self, newest_time: int) -> Optional[int]:
        if self._max_disorder is None:
            return None
        watermark = newest_time - round(self._max_disorder * 1e9) - 1
        self._watermark = max(self._watermark, watermark)
        return self._watermark

    def _refresh_routing(self) -> None:
        if monotonic() < self._routing_time + _ROUTING_INTERVAL_SECONDS:
            return
        self._routing_time = monotonic()
        try:
            self._primaries = self._client.get_routing()
        except UnavailableError as error:
            # Every node forwards, so an old routing only costs time.
            _LOGGER.warning("the routing is not refreshed: %s", error)

    def _partition_by_primary(
        self, entries: list[_Entry]
    ) -> list[tuple[list[_Entry], Optional[str]]]:
        groups: dict[Optional[str], list[_Entry]] = {self._main_url: []}
        for entry in entries:
            lp = self._sensor_lps.get(entry.reading.sensor, 0)
            groups.setdefault(self._primaries[lp], []).append(entry)
        self._main_url = max(groups, key=lambda url: len(groups[url]))
        for url in list(groups):
            if url != self._main_url and len(groups[url]) < _MIN_DIRECT_REQUEST_SIZE:
                groups[self._main_url] += groups.pop(url)
        return [
            (group[start : start + _MAX_REQUEST_SIZE], url)
            for url, group in groups.items()
            for start in range(0, len(group), _MAX_REQUEST_SIZE)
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
        start_time = monotonic()
        response = self._client.transport.send_until_decided(
            "POST",
            "/v1/readings",
            b'%s,"readings":[%s]}' % (header[:-1].encode(), readings),
            timeout=timeout,
            attempt_timeout=min(
                max(_ATTEMPT_TIMEOUT_SECONDS, 3 * self._latency),
                _MAX_ATTEMPT_TIMEOUT_SECONDS,
            ),
            preferred_url=url,
            retries_overload=True,
            headers=self._create_flow_headers(entries, watermark),
        )
        if watermark is not None:
            self._decided_watermark = watermark
        self._latency = monotonic() - start_time
        if self._latency > _ATTEMPT_TIMEOUT_SECONDS:
            # The placement has probably changed.
            self._routing_time = -math.inf
        result = json.loads(response.data)
        refused = result["refused"]
        if result["accepted"] + result["duplicates"] + len(refused) != len(entries):
            raise TwinwarpError(f"the response does not account for {len(entries)=}")
        return [
            Refusal(entries[item["index"]].reading, item["code"], item["message"])
            for item in refused
        ]
