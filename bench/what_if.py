"""Times what-ifs under the live feed: alone, in a burst and replicated.

Prints JSON. The exit status is 1 if the engines' results differ.
"""

import argparse
import contextlib
import json
import sys
import time
from typing import Any, Optional

from harness.client import SECOND, Client, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed

POLL_INTERVAL_SECONDS = 0.02


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument(
        "--rate", type=int, default=30000, help="readings/s; 0 starts no feed"
    )
    parser.add_argument("--horizon", default="8h")
    parser.add_argument("--repeats", type=int, default=7, help="of the single what-if")
    parser.add_argument("--burst", type=int, default=20, help="simultaneous planners")
    parser.add_argument("--replications", type=int, default=30)
    parser.add_argument(
        "--engine", default="auto", help="of the replications, as in a request"
    )
    parser.add_argument("--workers", type=int, help="with --engine time_warp")
    return parser.parse_args()


class TimedScenario:
    """One what-if, timed from its request to each stage of its result."""

    def __init__(self, client: Client, request: dict[str, Any]) -> None:
        self._client = client
        self._start_time = get_time()
        reply = client.send_until_decided("POST", "/v1/scenarios", request)
        if reply.status != 202:
            raise RuntimeError(f"status={reply.status} {reply.body.decode()}")
        self._path = f"/v1/scenarios/{reply.json['id']}"
        self.document: Any = None
        self.first_result_seconds: Optional[float] = None
        self.seconds: Optional[float] = None

    def poll_scenario(self) -> None:
        self.document = self._client.get_json(self._path)
        seconds = round((get_time() - self._start_time) / SECOND, 2)
        if self.document["result"] and self.first_result_seconds is None:
            self.first_result_seconds = seconds
        if self.document["status"] == "done":
            self.seconds = seconds
        elif self.document["status"] not in ("queued", "running"):
            raise RuntimeError(f"{self._path} ended as {self.document['status']}")


def run_scenarios(client: Client, *requests: dict[str, Any]) -> list[TimedScenario]:
    scenarios = [TimedScenario(client, request) for request in requests]
    while unfinished := [x for x in scenarios if x.seconds is None]:
        time.sleep(POLL_INTERVAL_SECONDS * len(unfinished))
        for scenario in unfinished:
            scenario.poll_scenario()
    return scenarios


def measure_scenarios(client: Client, options: argparse.Namespace) -> dict[str, Any]:
    sensors = client.get_json("/v1/sensors")["sensors"]
    station = next(x["object"] for x in sensors if x["kind"] == "fault")
    request = {
        "horizon": options.horizon,
        "changes": [{"object": station, "stop_for": "30m"}],
    }
    seeds = range(options.seed, options.seed + options.repeats)
    singles = [run_scenarios(client, request | {"seed": seed})[0] for seed in seeds]
    repetition = singles[-1].document["request"] | {"engine": "sequential"}
    (sequential,) = run_scenarios(client, repetition)
    planners = (f"planner-{index}" for index in range(options.burst))
    burst = run_scenarios(client, *(request | {"planner": x} for x in planners))
    experiment = {
        "replications": options.replications,
        "baseline": True,
        "engine": options.engine,
        "workers": options.workers,
    }
    (replicated,) = run_scenarios(client, request | experiment)
    return {
        "single_seconds": [x.seconds for x in singles],
        "single_worker_counts": [
            x.document["execution"]["worker_count"] for x in singles
        ],
        "sequential_seconds": sequential.seconds,
        "burst_seconds": sorted(x.seconds or 0 for x in burst),
        "replicated_first_result_seconds": replicated.first_result_seconds,
        "replicated_seconds": replicated.seconds,
        "replicated_execution": replicated.document["execution"],
        "is_correct": sequential.document["result"] == singles[-1].document["result"],
    }


def main() -> None:
    options = parse_options()
    with open_deployment(options) as deployment, contextlib.ExitStack() as stack:
        if options.rate:
            stack.enter_context(run_feed(deployment.endpoints, options.rate))
        report = measure_scenarios(Client(deployment.endpoints), options)
    print(json.dumps(report))
    sys.exit(0 if report["is_correct"] else 1)


if __name__ == "__main__":
    main()
