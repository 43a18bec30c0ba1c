"""Outside clients that submit what-ifs and time the wait for each result."""

import itertools
import random
import time
import uuid
from typing import Any

from harness.client import SECOND, Client, Endpoints, get_time
from harness.workers import Workers
from percentiles import compute_percentiles

# An undecided submission is repeated on the next node, and its wait continues.
_MAX_ATTEMPT_COUNT = 30
# In seconds.
_RETRY_INTERVAL = 0.1
_EXECUTION_FIELDS = (
    "wall_seconds",
    "worker_count",
    "failed_attempt_count",
    "recovered_run_count",
)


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
        # The `execution` of each what-if that is done.
        self._executions: list[Any] = []
        self._failures: list[Any] = []

    def start_planners(self, workers: Workers, planner_count: int) -> None:
        if planner_count:
            indices = itertools.cycle(range(planner_count))
            workers.start_periodic(
                lambda: self.submit_scenario(next(indices)), 60 / planner_count
            )
            workers.start_periodic(self.poll_scenarios, 0.05)

    def submit_scenario(self, planner_index: int = 0) -> None:
        change = {"object": self._generator.choice(self._stations), "stop_for": "30m"}
        seed = self._generator.getrandbits(31)
        request = {"horizon": self._horizon, "seed": seed, "changes": [change]}
        request["planner"] = f"planner-{planner_index}"
        self._submitter.select_next_node()
        start, path = get_time(), f"/v1/scenarios?request_id={uuid.uuid4()}"
        for _ in range(_MAX_ATTEMPT_COUNT):
            reply = self._submitter.send_request("POST", path, request, timeout=1)
            if reply.is_decided:
                break
            time.sleep(_RETRY_INTERVAL)
        if reply.status == 202:
            self.pending[reply.json["id"]] = start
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
                self._executions.append(reply.json["execution"])
            else:
                self._failures.append(reply.json)
        return not self.pending

    def cancel_scenarios(self) -> dict[str, Any]:
        """Reports and resets; an unfinished what-if counts with its wait so far."""
        waits = self._waits + [get_time() - start for start in self.pending.values()]
        for scenario_id in self.pending:
            self._poller.send_request("DELETE", f"/v1/scenarios/{scenario_id}")
        report = {
            "wait_s": compute_percentiles(waits, SECOND),
            "done_waits_s": [round(wait / SECOND, 1) for wait in self._waits],
            **{
                name: [round(execution[name], 1) for execution in self._executions]
                for name in _EXECUTION_FIELDS
            },
            "done_count": len(self._waits),
            "unfinished_count": len(self.pending),
            "refused_or_failed_count": len(self._failures),
            "last_failure": self._failures[-1] if self._failures else None,
        }
        self.pending, self._waits, self._failures = {}, [], []
        self._executions = []
        return report
