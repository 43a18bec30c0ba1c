"""Times what-ifs under the live feed: alone, replicated and at a shift change.

Prints JSON. The exit status is 1 if the engines' results differ.
"""

import argparse
import contextlib
import dataclasses
import json
import random
import shlex
import sys
import time
import uuid
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.deployment import add_deployment_options, open_deployment
from percentiles import compute_percentiles
from sharded_feed import run_sharded_feed

CASES = ("single", "burst", "cold", "replicated", "shift-change", "precise")
# The interval between polls is this share of the wait so far, or the minimum.
POLL_INTERVAL_SHARE = 0.03
MIN_POLL_INTERVAL_SECONDS = 0.05
# Then the next node is tried, as while a node is cut off.
REQUEST_TIMEOUT_SECONDS = 10
SHIFT_CHANGE_SECONDS = 30
# At a shift change, one in this many planners stops an area.
AREA_STOP_STRIDE = 5
THREAD_STATES = ("running", "preempted", "paused")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument(
        "--rate", type=int, default=30000, help="readings/s; 0 starts no feed"
    )
    parser.add_argument("--shards", type=int, default=1, help="feed processes")
    parser.add_argument("--feed-options", default="", help="for `twinwarp feed`")
    parser.add_argument("--horizon", default="8h")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument(
        "--pause", type=float, default=10, help="seconds before each case"
    )
    parser.add_argument("--repeats", type=int, default=7, help="of the single what-if")
    parser.add_argument(
        "--burst", type=int, default=20, help="planners in a burst or shift change"
    )
    parser.add_argument("--replications", type=int, default=30)
    parser.add_argument(
        "--half-width",
        type=float,
        default=3,
        help="in jobs; the case precise is a shift change with this precision",
    )
    parser.add_argument(
        "--engine", default="auto", help="of the replications, as in a request"
    )
    parser.add_argument("--workers", type=int, help="with --engine time_warp")
    return parser.parse_args()


@dataclasses.dataclass
class TimedScenario:
    """One what-if, timed from its request to each stage of its result."""

    document: Any
    first_interval_seconds: float
    seconds: float


def time_scenario(client: Client, request: dict[str, Any]) -> TimedScenario:
    start_time = get_time()
    path = f"/v1/scenarios?request_id={uuid.uuid4()}"
    reply = client.send_until_decided("POST", path, request, REQUEST_TIMEOUT_SECONDS)
    if reply.status != 202:
        raise RuntimeError(f"status={reply.status} {reply.body.decode()}")
    first_interval_seconds: Optional[float] = None
    while True:
        path = f"/v1/scenarios/{reply.json['id']}"
        document = client.get_json(path, REQUEST_TIMEOUT_SECONDS)
        seconds = round((get_time() - start_time) / SECOND, 2)
        has_interval = (document["result"] or {}).get("replication_count", 0) > 1
        if has_interval and first_interval_seconds is None:
            first_interval_seconds = seconds
        if document["status"] == "done":
            return TimedScenario(document, first_interval_seconds or 0, seconds)
        if document["status"] not in ("queued", "running"):
            raise RuntimeError(f"{document['id']} ended as {document['status']}")
        time.sleep(max(MIN_POLL_INTERVAL_SECONDS, POLL_INTERVAL_SHARE * seconds))


class WhatIfBenchmark:
    def __init__(self, endpoints: Endpoints, options: argparse.Namespace) -> None:
        self._endpoints = endpoints
        self._options = options
        self._generator = random.Random(options.seed)
        client = Client(endpoints)
        sensors = client.get_json("/v1/sensors")["sensors"]
        self._stations = [x["object"] for x in sensors if x["kind"] == "fault"]
        self._areas = client.get_json("/v1/layout")["areas"]
        self._checked_scenarios: list[TimedScenario] = []

    def run_scenario(self, request: dict[str, Any], delay: float = 0) -> TimedScenario:
        time.sleep(delay)
        client = Client(self._endpoints)
        client.node = random.randrange(len(self._endpoints.urls))
        return time_scenario(client, request)

    def run_scenarios(
        self, requests: list[dict[str, Any]], delays: Optional[list[float]] = None
    ) -> list[TimedScenario]:
        with ThreadPoolExecutor(len(requests)) as executor:
            delays = delays or [0] * len(requests)
            return list(executor.map(self.run_scenario, requests, delays))

    def create_request(self, stops_area: bool = False, **fields: Any) -> dict[str, Any]:
        name = self._generator.choice(self._areas if stops_area else self._stations)
        changes = [{"object": name, "stop_for": "30m"}]
        return {"horizon": self._options.horizon, "changes": changes} | fields

    def create_replicated_request(self, **fields: Any) -> dict[str, Any]:
        return self.create_request(
            replications=self._options.replications,
            baseline=True,
            engine=self._options.engine,
            workers=self._options.workers,
            **fields,
        )

    def create_uncached_request(self, index: int) -> dict[str, Any]:
        return self.create_request(True, at="now", planner=f"single-{index}")

    def measure_single(self) -> dict[str, Any]:
        indexes = range(self._options.repeats)
        singles = [self.run_scenario(self.create_uncached_request(x)) for x in indexes]
        self._checked_scenarios.append(singles[-1])
        return describe_singles(singles)

    def measure_burst(self) -> dict[str, Any]:
        planners = (f"planner-{index}" for index in range(self._options.burst))
        burst = self.run_scenarios([self.create_request(planner=x) for x in planners])
        self._checked_scenarios.append(burst[-1])
        return describe_singles(burst)

    def measure_cold(self) -> dict[str, Any]:
        return self.measure_replicated(at="now")

    def measure_replicated(self, **fields: Any) -> dict[str, Any]:
        scenario = self.run_scenario(self.create_replicated_request(**fields))
        self._checked_scenarios.append(scenario)
        return describe_replicated([scenario])

    def measure_precise(self) -> dict[str, Any]:
        precision = {"kpi": "job_count", "half_width": self._options.half_width}
        return self.measure_shift_change(precision=precision)

    def measure_shift_change(self, **fields: Any) -> dict[str, Any]:
        count, single_count = self._options.burst, self._options.repeats
        requests = [
            self.create_replicated_request(
                stops_area=index % AREA_STOP_STRIDE == 2,
                planner=f"planner-{index}",
                **fields,
            )
            for index in range(count)
        ] + [self.create_uncached_request(index) for index in range(single_count)]
        shares = sorted(self._generator.random() for _ in range(count))
        shares += [(index + 1) / single_count for index in range(single_count)]
        delays = [share * SHIFT_CHANGE_SECONDS for share in shares]
        scenarios = self.run_scenarios(requests, delays)
        self._checked_scenarios += scenarios[:count][-3:-1]
        return describe_replicated(scenarios[:count]) | {
            "singles": describe_singles(scenarios[count:])
        }

    def check_results(self) -> bool:
        """Repeats some what-ifs with full runs of the sequential engine."""
        documents = [x.document for x in self._checked_scenarios]
        fields = {"engine": "sequential", "workers": None, "replications": 1}
        for document in documents:
            document["request"].pop("precision", None)
        repetitions = self.run_scenarios([x["request"] | fields for x in documents])
        return all(
            document["result"]["runs"][:1] == repetition.document["result"]["runs"]
            if document["request"]["replications"] > 1
            else document["result"] == repetition.document["result"]
            for document, repetition in zip(documents, repetitions)
        )


def describe_singles(scenarios: list[TimedScenario]) -> dict[str, Any]:
    return {
        "seconds": [x.seconds for x in scenarios],
        "worker_counts": [x.document["execution"]["worker_count"] for x in scenarios],
    }


def describe_replicated(scenarios: list[TimedScenario]) -> dict[str, Any]:
    kinds = ("sequential_run", "differential_run", "shared_run", "time_warp_run")
    return {
        "seconds": [x.seconds for x in scenarios],
        "first_interval_seconds": [x.first_interval_seconds for x in scenarios],
        "replication_counts": [
            x.document["result"]["replication_count"] for x in scenarios
        ],
        "fork_time_count": len({x.document["request"]["at"] for x in scenarios}),
    } | {
        name: sum(x.document["execution"].get(name, 0) for x in scenarios)
        for name in (f"{kind}_count" for kind in (*kinds, "failed_attempt"))
    }


def read_metrics(endpoints: Endpoints) -> list[dict[str, float]]:
    with ThreadPoolExecutor(16) as executor:
        nodes = range(len(endpoints.urls))
        return list(executor.map(lambda x: Client(endpoints).get_metrics(x), nodes))


def sum_thread_seconds(
    before: list[dict[str, float]], after: list[dict[str, float]], state: str
) -> int:
    """Sums over the nodes. One that was down or has restarted counts too little."""
    name = f'twinwarp_scenario_thread_seconds_total{{state="{state}"}}'
    return round(sum(max(y[name] - x[name], 0) for x, y in zip(before, after) if x))


def summarize_cases(reports: list[dict[str, Any]]) -> dict[str, float]:
    """Returns the worst value of each target, in seconds."""
    values: dict[str, list[float]] = defaultdict(list)
    for report in reports:
        if report["case"] == "single":
            waits = (round(seconds * SECOND) for seconds in report["seconds"])
            values["single_p95"].append(compute_percentiles(waits, SECOND)["p95"])
        elif report["case"] == "precise":
            values["within_precision"] += report["seconds"]
        elif report["case"] == "shift-change":
            values["first_interval"] += report["first_interval_seconds"]
            values["all_replications"] += report["seconds"]
            values["shift_change_cpu"].append(report["thread_seconds"]["running"])
    return {name: max(seconds) for name, seconds in values.items()}


def measure_cases(endpoints: Endpoints, options: argparse.Namespace) -> dict[str, Any]:
    benchmark = WhatIfBenchmark(endpoints, options)
    reports = []
    with CommitSampler(endpoints) as sampler:

        def describe_lag(start: int, end: int) -> dict[str, float]:
            return compute_percentiles(sampler.list_lags(start, end), MILLISECOND)

        for case in options.cases:
            pause_start = get_time()
            time.sleep(options.pause)
            pause_end = get_time()
            start_metrics = read_metrics(endpoints)
            start = get_time()
            report = {"case": case}
            report |= getattr(benchmark, "measure_" + case.replace("-", "_"))()
            report["commit_lag_ms"] = describe_lag(start, get_time())
            report["pause_commit_lag_ms"] = describe_lag(pause_start, pause_end)
            end_metrics = read_metrics(endpoints)
            report["thread_seconds"] = {
                state: sum_thread_seconds(start_metrics, end_metrics, state)
                for state in THREAD_STATES
            }
            print(json.dumps(report), file=sys.stderr, flush=True)
            reports.append(report)
    return {
        "cases": reports,
        "summary": summarize_cases(reports),
        "is_correct": benchmark.check_results(),
    }


def main() -> None:
    options = parse_options()
    with open_deployment(options) as deployment, contextlib.ExitStack() as stack:
        if options.rate:
            feed_options = shlex.split(options.feed_options)
            stack.enter_context(
                run_sharded_feed(
                    deployment.endpoints, options.rate, options.shards, *feed_options
                )
            )
        report = measure_cases(deployment.endpoints, options)
    print(json.dumps(report))
    sys.exit(0 if report["is_correct"] else 1)


if __name__ == "__main__":
    main()
