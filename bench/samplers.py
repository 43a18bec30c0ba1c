"""Outside clients that measure commit lag, what-if waits and memory."""

import bisect
import itertools
import math
import random
from functools import partial
from typing import Any, Iterable

from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.workers import Workers
from local_cluster import parse_time

SAMPLE_INTERVAL = 10 * MILLISECOND
_MAX_SAMPLED_NODE_COUNT = 8


def compute_percentiles(values: Iterable[int], unit: int) -> dict[str, float]:
    """Returns nearest-rank percentiles of nanoseconds, in multiples of `unit`."""
    ordered = sorted(values)
    ranks = {"p50": 0.5, "p95": 0.95, "p99": 0.99, "max": 1} if ordered else {}
    return {"count": len(ordered)} | {
        name: round(ordered[math.ceil(rank * len(ordered)) - 1] / unit, 3)
        for name, rank in ranks.items()
    }


class CommitSampler:
    """Reads the commit point every SAMPLE_INTERVAL, from several nodes in turn."""

    def __init__(self, endpoints: Endpoints, workers: Workers) -> None:
        # (response time, commit point, request time)
        self._samples: list[tuple[int, int, int]] = []
        self._read_commit_point(Client(endpoints), 0)
        node_count = len(endpoints.urls)
        thread_count = min(node_count, _MAX_SAMPLED_NODE_COUNT)
        interval = SAMPLE_INTERVAL / SECOND
        for index in range(thread_count):
            node = index * node_count // thread_count
            step = partial(self._read_commit_point, Client(endpoints), node)
            workers.start_periodic(step, thread_count * interval, index * interval)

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

    def list_known_lags(self, start: int, end: int) -> list[tuple[int, int]]:
        """Returns (tick, lag of the highest commit point known at that tick)."""
        times, commit_points = zip(*self._list_advances())
        return [
            (tick, tick - commit_points[max(0, bisect.bisect(times, tick) - 1)])
            for tick in range(start, end, SAMPLE_INTERVAL)
        ]

    def measure_stall(self, start: int, end: int) -> int:
        """Returns the longest time in [start, end] without an advance."""
        times = [time for time, _ in self._list_advances() if start < time < end]
        return max(b - a for a, b in itertools.pairwise([start, *times, end]))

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

    def _read_commit_point(self, client: Client, node: int) -> None:
        client.node = node
        reply = client.send_request("GET", "/v1/commit", timeout=3.5)
        if reply.status == 200:
            commit_point = parse_time(reply.json["commit_point"])
            self._samples.append((reply.end, commit_point, reply.start))


class Planners:
    """Each planner submits one what-if a minute, whether or not its last is done."""

    def __init__(self, endpoints: Endpoints, horizon: str, seed: int) -> None:
        self._submitter, self._poller = Client(endpoints), Client(endpoints)
        self._horizon = horizon
        self._generator = random.Random(seed)
        sensors = self._submitter.get_json("/v1/sensors")["sensors"]
        self._stations = [x["object"] for x in sensors if x["kind"] == "fault"]
        # The submission time of each unfinished what-if.
        self.pending: dict[str, int] = {}
        self._waits: list[int] = []
        self._failures: list[Any] = []

    def start_planners(self, workers: Workers, planner_count: int) -> None:
        if planner_count:
            workers.start_periodic(self.submit_scenario, 60 / planner_count)
            workers.start_periodic(self.poll_scenarios, 0.1)

    def submit_scenario(self) -> None:
        change = {"object": self._generator.choice(self._stations), "stop_for": "30m"}
        seed = self._generator.getrandbits(31)
        request = {"horizon": self._horizon, "seed": seed, "changes": [change]}
        self._submitter.select_next_node()
        reply = self._submitter.send_request("POST", "/v1/scenarios", request)
        if reply.status == 202:
            self.pending[reply.json["id"]] = reply.start
        else:
            self._failures.append(f"status={reply.status} {reply.body.decode()}")

    def poll_scenarios(self) -> bool:
        """Polls up to the first queued what-if; returns whether all have ended."""
        for scenario_id, start in list(self.pending.items()):
            path = f"/v1/scenarios/{scenario_id}"
            reply = self._poller.send_request("GET", path, timeout=1)
            if not reply.is_decided or reply.json.get("status") == "queued":
                break
            if reply.json.get("status") == "running":
                continue
            del self.pending[scenario_id]
            if reply.json.get("status") == "done":
                self._waits.append(reply.end - start)
            else:
                self._failures.append(reply.json)
        return not self.pending

    def cancel_scenarios(self) -> dict[str, Any]:
        """Returns the report; an unfinished what-if counts with its wait so far."""
        waits = self._waits + [get_time() - start for start in self.pending.values()]
        for scenario_id in self.pending:
            self._poller.send_request("DELETE", f"/v1/scenarios/{scenario_id}")
        return {
            "wait_s": compute_percentiles(waits, SECOND),
            "done_count": len(self._waits),
            "unfinished_count": len(self.pending),
            "refused_or_failed_count": len(self._failures),
            "last_failure": self._failures[-1] if self._failures else None,
        }


class NodeSampler:
    """Samples each node's resident memory and the cluster's status."""

    def __init__(self, endpoints: Endpoints, workers: Workers) -> None:
        self._client = Client(endpoints)
        self._memory_mib: list[list[int]] = []
        self._epochs: set[int] = set()
        self._evicted_nodes: set[int] = set()
        workers.start_periodic(self._sample_memory, 5)
        workers.start_periodic(partial(self._sample_status, Client(endpoints)), 1)

    def get_report(self) -> dict[str, Any]:
        largest = [max(sample) for sample in self._memory_mib]
        chunk_size = math.ceil(len(largest) / 10) or 1
        return {
            "peak_memory_mib_by_node": [max(x) for x in zip(*self._memory_mib)],
            "largest_node_memory_mib_over_time": [
                max(largest[index : index + chunk_size])
                for index in range(0, len(largest), chunk_size)
            ],
            "epoch_count": len(self._epochs),
            "evicted_nodes": sorted(self._evicted_nodes),
        }

    def _sample_memory(self) -> None:
        sizes = self._client.list_metric_values("process_resident_memory_bytes")
        self._memory_mib.append([int(size) >> 20 for size in sizes])

    def _sample_status(self, client: Client) -> None:
        reply = client.send_request("GET", "/v1/status")
        if reply.status == 200:
            status = reply.json
            self._epochs.add(status["epoch"])
            nodes = [x["index"] for x in status["nodes"] if x["state"] == "evicted"]
            self._evicted_nodes.update(nodes)
