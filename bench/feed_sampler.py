"""Measures, from outside, how long the feed's own event loop delays its requests."""

import multiprocessing
import re
from pathlib import Path
from typing import Any

from fault_trials import sleep_until
from harness.client import MILLISECOND, get_time
from percentiles import compute_percentiles

SAMPLE_INTERVAL = 5 * MILLISECOND
_STATUS_PATTERN = re.compile(r"State:\t(.).*\nvoluntary_ctxt_switches:\t(\d+)", re.S)


def sample_busy_times(process_ids: list[int], start: int, end: int) -> list[int]:
    """Returns for each tick the longest time since a main thread was seen to be idle.

    An event loop that blocks has no due work, so that time bounds the delay of its
    timers. The ticks that the sampler misses count as busy, because a stall of the
    machine also delays the feed.
    """
    idle_times = dict.fromkeys(process_ids, start)
    switch_counts = dict.fromkeys(process_ids, "")
    busy_times = []
    for tick in range(start, end, SAMPLE_INTERVAL):
        sleep_until(tick)
        if get_time() < tick + SAMPLE_INTERVAL:
            for process_id in process_ids:
                status = Path(f"/proc/{process_id}/status").read_text()
                state, switch_count = _STATUS_PATTERN.findall(status)[0]
                if state == "S" or switch_count != switch_counts[process_id]:
                    idle_times[process_id] = tick
                switch_counts[process_id] = switch_count
        busy_times.append(tick - min(idle_times.values(), default=tick))
    return busy_times


class FeedSampler:
    """Samples in a child process, which the caller's threads cannot delay."""

    def __init__(self, process_ids: list[int], start: int, end: int) -> None:
        self._pool = multiprocessing.get_context("spawn").Pool(1)
        arguments = (process_ids, start, end)
        self._busy_times = self._pool.apply_async(sample_busy_times, arguments)

    def __enter__(self) -> "FeedSampler":
        return self

    def __exit__(self, *exception: object) -> None:
        self._pool.terminate()

    def get_delay_percentiles(self) -> dict[str, Any]:
        """Waits until `end`. The unit is milliseconds."""
        return compute_percentiles(self._busy_times.get(), MILLISECOND)
