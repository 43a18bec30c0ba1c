"""An outside client that samples the commit point."""

import bisect
import itertools
import json
import multiprocessing
import threading
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Any, Optional

from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.workers import Workers
from local_cluster import parse_time, wait_until
from percentiles import compute_percentiles

SAMPLE_INTERVAL = 10 * MILLISECOND
_MAX_SAMPLED_NODE_COUNT = 8


def _send_samples(endpoints: Endpoints, connection: Connection) -> None:
    """Sends samples until the other end of `connection` is closed."""
    lock = threading.Lock()

    def read_commit_point(client: Client, node: int) -> None:
        client.node = node
        reply = client.send_request("GET", "/v1/commit", timeout=3.5)
        if reply.status == 200:
            commit_point = parse_time(reply.json["commit_point"])
            with lock:
                connection.send((reply.end, commit_point, reply.start))

    nodes = endpoints.select_nodes(_MAX_SAMPLED_NODE_COUNT)
    interval = SAMPLE_INTERVAL / SECOND
    workers = Workers()
    for index, node in enumerate(nodes):
        step = partial(read_commit_point, Client(endpoints), node)
        workers.start_periodic(step, len(nodes) * interval, index * interval)
    connection.poll(None)


def summarize_faults(reports: list[dict[str, Any]]) -> dict[str, Any]:
    """Returns percentiles over the results of CommitSampler.describe_fault."""
    return {
        name: compute_percentiles((report[name] for report in reports), 1)
        for name in ("stall_ms", "rejoin_stall_ms", "max_lag_ms")
    }


class CommitSampler:
    """Reads the commit point every SAMPLE_INTERVAL, from several nodes in turn.

    It reads in a child process, which the caller's threads cannot delay.
    """

    def __init__(self, endpoints: Endpoints) -> None:
        # (response time, commit point, request time)
        self._samples: list[tuple[int, int, int]] = []
        self._end_time = 0
        self._advances: list[tuple[int, int]] = []
        context = multiprocessing.get_context("spawn")
        self._connection, child_connection = context.Pipe()
        arguments = (endpoints, child_connection)
        self._process = context.Process(target=_send_samples, args=arguments)
        self._workers = Workers()

    def __enter__(self) -> "CommitSampler":
        self._process.start()
        self._workers.start_periodic(self._receive_samples, 0.02)
        wait_until(lambda: self._samples)
        return self

    def __exit__(self, *exception: object) -> None:
        self._end_time = get_time()
        self._workers.__exit__()
        self._connection.close()
        self._process.join()

    def write_samples(self, path: Path) -> None:
        """Writes a JSON list of [response time, commit point, request time]."""
        path.write_text(json.dumps(self._samples))

    def get_current_lag(self) -> int:
        return get_time() - max(sample[1] for sample in self._samples[-20:])

    def list_lags(self, start: int, end: int) -> list[int]:
        """Returns one lag for each tick: response time minus commit point.

        A tick without a response counts with the highest commit point known at
        its end, so that stalls are not omitted.
        """
        lags = {
            (request_time - start) // SAMPLE_INTERVAL: response_time - commit_point
            for response_time, commit_point, request_time in list(self._samples)
        }
        known_lags = self.list_known_lags(start + SAMPLE_INTERVAL, end)
        return [lags.get(index, lag) for index, (_, lag) in enumerate(known_lags)]

    def find_commit_time(self, instant: int) -> Optional[int]:
        """Returns when a response first had `instant` committed. Call it after exit."""
        self._advances = self._advances or self._list_advances()
        index = bisect.bisect_left(self._advances, instant, key=lambda x: x[1])
        return self._advances[index][0] if index < len(self._advances) else None

    def list_known_lags(self, start: int, end: int) -> list[tuple[int, int]]:
        """Returns (tick, lag of the highest commit point known at that tick)."""
        times, commit_points = zip(*self._list_advances())
        return [
            (tick, tick - commit_points[max(0, bisect.bisect(times, tick) - 1)])
            for tick in range(start, end, SAMPLE_INTERVAL)
        ]

    def list_stalls(self, start: int, end: int) -> list[tuple[int, int]]:
        """Returns (duration, start time) of each wait for an advance, longest first."""
        times = [time for time, _ in self._list_advances() if start < time < end]
        pairs = itertools.pairwise([start, *times, end])
        return sorted(((b - a, a) for a, b in pairs), reverse=True)

    def describe_stalls(self, start: int, end: int, count: int) -> list[Any]:
        """Returns the `count` longest stalls, in time order."""
        return [
            {"unix_time": round(time / SECOND, 2), "stall_ms": duration // MILLISECOND}
            for duration, time in sorted(
                self.list_stalls(start, end)[:count], key=lambda stall: stall[1]
            )
        ]

    def describe_fault(self, start: int, heal_time: int, end: int) -> dict[str, int]:
        """Returns the effect of a fault from `start` to `heal_time`, and of its end."""
        stalls = self.list_stalls(self._samples[0][0], self._end_time or get_time())

        def measure_stall(start: int, end: int) -> int:
            """Returns the whole length of the longest stall that overlaps."""
            lengths = (x for x, time in stalls if time < end and time + x > start)
            return max(lengths) // MILLISECOND

        max_lag = max(lag for _, lag in self.list_known_lags(start, end))
        return {
            "stall_ms": measure_stall(start, heal_time),
            "rejoin_stall_ms": measure_stall(heal_time, end),
            "max_lag_ms": max_lag // MILLISECOND,
        }

    def measure_recovery(self, start: int, end: int, max_lag: int) -> int:
        """Returns how long after `start` the lag last reached `max_lag`."""
        lags = self.list_known_lags(start, end)
        return max((tick - start for tick, lag in lags if lag >= max_lag), default=0)

    def _list_advances(self) -> list[tuple[int, int]]:
        advances = [(0, 0)]
        for time, commit_point, _ in sorted(self._samples):
            if commit_point > advances[-1][1]:
                advances.append((time, commit_point))
        return advances[1:]

    def _receive_samples(self) -> None:
        while self._connection.poll():
            self._samples.append(self._connection.recv())
