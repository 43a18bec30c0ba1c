"""Injects the stalls of noisy machines and the faults of churn, by the wall clock.

The client and each node's machine run the same schedule on the nodes that they own,
so they exchange no commands.
"""

import argparse
from functools import partial
from typing import Any, Mapping

from churn import FAULT_DURATION, SELECTION_LEAD_TIME, Fault, create_faults
from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.workers import Workers
from local_cluster import wait_until
from node_process import NodeProcess
from percentiles import compute_percentiles
from stall_traces import Interval, create_stall_schedules

# In seconds. A shorter run has too few faults and stalls for a p99.
MIN_RUN_DURATION = 150


def add_disturbance_options(parser: argparse.ArgumentParser) -> None:
    group = parser.add_argument_group("schedule; the same on every machine")
    group.add_argument("--noisy", action="store_true", help="replays stalls/")
    group.add_argument(
        "--churn",
        action="store_true",
        help="kills, pauses or cuts off a node every 10 s; needs root and nftables",
    )
    group.add_argument("--start", type=int, help="the measurement's, as a Unix time")
    group.add_argument("--duration", type=float, default=600, help="in seconds")
    group.add_argument("--schedule-seed", type=int, default=1)


class Disturbances:
    """Runs the schedule from `start` on `processes`, which are keyed by node index."""

    def __init__(
        self,
        options: argparse.Namespace,
        endpoints: Endpoints,
        processes: Mapping[int, NodeProcess],
        workers: Workers,
        start: int,
    ) -> None:
        duration = round(options.duration * SECOND)
        self.start, self.end = start, start + duration
        # Each relevant fault so far, with its node.
        self.faults: list[tuple[Fault, int]] = []
        self._client = Client(endpoints, min(processes, default=0))
        self._processes, self._workers = processes, workers
        self._suspended_times = dict.fromkeys(processes, 0)
        self._injection_delays: list[int] = []
        node_count, seed = len(endpoints.urls), options.schedule_seed
        if options.noisy:
            schedules = create_stall_schedules(node_count, duration, seed)
            for node in processes:
                workers.start_task(partial(self._replay_stalls, node, schedules[node]))
        if options.churn:
            faults = create_faults(node_count, start, self.end, seed)
            workers.start_task(partial(self._inject_faults, faults))

    def get_report(self) -> dict[str, Any]:
        """Describes what this machine injected. Requires: it has `processes`."""
        shares = [x / (self.end - self.start) for x in self._suspended_times.values()]
        return {
            "mean_suspended_share": round(sum(shares) / len(shares), 4),
            "max_suspended_share": round(max(shares), 4),
            "injection_delay_ms": compute_percentiles(
                self._injection_delays, MILLISECOND
            ),
        }

    def _sleep_until(self, time: int) -> bool:
        """Returns False, at once, if the workers are stopped."""
        return not self._workers.stop_event.wait((time - get_time()) / SECOND)

    def _replay_stalls(self, node: int, stalls: list[Interval]) -> None:
        for start, end in stalls:
            if not self._sleep_until(self.start + start):
                return
            with self._processes[node].pause_process():
                pause_time = get_time()
                # A stall that starts late keeps its duration.
                self._sleep_until(pause_time + end - start)
            self._suspended_times[node] += get_time() - pause_time
            self._injection_delays.append(pause_time - self.start - start)

    def _inject_faults(self, faults: list[Fault]) -> None:
        for fault in filter(self._is_relevant, faults):
            if not self._sleep_until(fault.start_time - SELECTION_LEAD_TIME):
                return
            if fault.targets_coordinator and self._runs_only_a_follower():
                continue
            status: Any = wait_until(self._request_status)
            node = fault.select_node(status["coordinator"])
            self.faults.append((fault, node))
            if node in self._processes and self._sleep_until(fault.start_time):
                with self._processes[node].inject_fault(fault.kind):
                    self._injection_delays.append(get_time() - fault.start_time)
                    self._sleep_until(fault.start_time + FAULT_DURATION)

    def _is_relevant(self, fault: Fault) -> bool:
        """A client without processes follows every fault, to report it."""
        is_candidate = any(node in self._processes for node in fault.candidates)
        return is_candidate or fault.targets_coordinator or not self._processes

    def _runs_only_a_follower(self) -> bool:
        """Spares the coordinator a request for its status from every machine."""
        if len(self._processes) != 1:
            return False
        [node] = self._processes
        metrics = self._client.get_metrics(node) or {}
        return metrics.get("twinwarp_coordinator") == 0

    def _request_status(self) -> Any:
        reply = self._client.send_request("GET", "/v1/status", timeout=0.5)
        return reply.json if reply.status == 200 and reply.json["confirmed"] else None
