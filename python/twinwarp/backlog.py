"""Tracks the readings that threads have not written because a writer blocked them."""

import math
import threading
from contextlib import contextmanager
from dataclasses import dataclass
from time import monotonic, time_ns
from typing import Iterator

# A shorter wait is an ordinary flush.
_MIN_WAIT_SECONDS = 0.1
# A thread has no backlog if it makes no progress for this share of its wait.
_IDLE_TIMEOUT_SHARE = 0.25
_MAX_IDLE_TIMEOUT_SECONDS = 2.0
_AGE_TOLERANCE_NANOSECONDS = 10**7


@dataclass
class _Backlog:
    #: The start of the wait, or the thread's newest reading since.
    newest_time: int
    #: The age of the thread's last reading before the wait, in nanoseconds.
    normal_age: int
    idle_timeout: float = 0
    deadline: float = -math.inf
    #: Whether the thread has written nothing since a completed flush.
    is_flushed: bool = False


class BacklogTracker:
    """Its methods concern the calling thread. The caller serializes the calls."""

    def __init__(self) -> None:
        self._backlogs: dict[threading.Thread, _Backlog] = {}
        self._last_reading = threading.local()

    def record_reading(self, reading_time: int, now: int) -> None:
        age = self._last_reading.age = max(now - reading_time, 0)
        backlog = self._backlogs.get(threading.current_thread())
        if backlog is None:
            return
        backlog.is_flushed = False
        if age <= backlog.normal_age + _AGE_TOLERANCE_NANOSECONDS:
            del self._backlogs[threading.current_thread()]
        elif reading_time > backlog.newest_time:
            backlog.newest_time = reading_time
            backlog.deadline = monotonic() + backlog.idle_timeout

    def record_flush(self) -> None:
        if backlog := self._backlogs.get(threading.current_thread()):
            backlog.is_flushed = True

    @contextmanager
    def record_wait(self) -> Iterator[None]:
        self._remove_expired_backlogs()
        backlog = self._backlogs.get(threading.current_thread())
        if backlog is None or backlog.is_flushed:
            backlog = _Backlog(time_ns(), getattr(self._last_reading, "age", 0))
            self._backlogs[threading.current_thread()] = backlog
        start_time = monotonic()
        deadline, backlog.deadline = backlog.deadline, math.inf
        try:
            yield
        finally:
            duration = monotonic() - start_time
            if duration >= _MIN_WAIT_SECONDS:
                timeout = min(_IDLE_TIMEOUT_SHARE * duration, _MAX_IDLE_TIMEOUT_SECONDS)
                backlog.idle_timeout = max(backlog.idle_timeout, timeout)
                deadline = monotonic() + backlog.idle_timeout
            backlog.deadline = deadline

    def limit_time(self, newest_time: int) -> int:
        """Lowers `newest_time` to that of the thread that is furthest behind."""
        self._remove_expired_backlogs()
        return min([newest_time, *(x.newest_time for x in self._backlogs.values())])

    def _remove_expired_backlogs(self) -> None:
        now = monotonic()
        self._backlogs = {
            thread: backlog
            for thread, backlog in self._backlogs.items()
            if backlog.deadline > now
        }
