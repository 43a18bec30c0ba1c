"""Compares the default engine of one what-if with fixed numbers of workers.

Each run stops an area, and starts from the current commit point. It also reports
the commit lag during these runs, without what-ifs, and with all what-if threads
busy. Prints JSON. The exit status is 1 if the engines' results differ.
"""

import argparse
import contextlib
import json
import sys
import time
from collections import defaultdict
from typing import Any

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, Client, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed
from percentiles import compute_percentiles
from what_if import time_scenario

MIN_IDLE_SECONDS = 2


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument(
        "--rate", type=int, default=30000, help="readings/s; 0 starts no feed"
    )
    parser.add_argument("--horizon", default="8h")
    parser.add_argument("--warm-up", type=float, default=10, help="in seconds")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument(
        "--workers",
        type=int,
        nargs="*",
        default=[0, 1, 16, 36, 64],
        help="0 is the default engine, and 1 the sequential one",
    )
    parser.add_argument(
        "--lag-seconds", type=int, default=0, help="of each idle and busy period"
    )
    return parser.parse_args()


def select_engine(worker_count: int) -> dict[str, Any]:
    if worker_count > 1:
        return {"engine": "time_warp", "workers": worker_count}
    return {"engine": "sequential" if worker_count else "auto"}


def measure_runs(
    client: Client, sampler: CommitSampler, options: argparse.Namespace
) -> dict[str, Any]:
    objects = client.get_json("/v1/plant")["objects"]
    change = {"area": objects[len(objects) // 2]["area"], "stop_for": "30m"}
    runs: dict[str, list[Any]] = defaultdict(list)
    lags: dict[str, list[int]] = defaultdict(list)
    is_correct = True

    def sample_lags(period: str) -> None:
        start_time = get_time()
        time.sleep(options.lag_seconds or MIN_IDLE_SECONDS)
        lags[period] += sampler.list_lags(start_time, get_time())

    for _ in range(options.repeats):
        commit_point = client.get_json("/v1/commit")["commit_point"]
        request = {"horizon": options.horizon, "at": commit_point, "changes": [change]}
        results = []
        for worker_count in options.workers:
            start_time = get_time()
            scenario = time_scenario(client, request | select_engine(worker_count))
            name = str(worker_count or "default")
            lags[name] += sampler.list_lags(start_time, get_time())
            execution = scenario.document["execution"]
            runs[name].append(
                {"seconds": scenario.seconds}
                | {key: execution[key] for key in ("worker_count", "round_count")}
            )
            print(name, runs[name][-1], file=sys.stderr)
            results.append(scenario.document["result"])
        is_correct &= all(result == results[0] for result in results)
        sample_lags("idle")
        if options.lag_seconds:
            request |= {"horizon": "24h", "replications": 100, "engine": "sequential"}
            reply = client.send_until_decided("POST", "/v1/scenarios", request)
            sample_lags("busy")
            client.send_until_decided("DELETE", f"/v1/scenarios/{reply.json['id']}")
            time.sleep(1)
    return {
        "runs": runs,
        "lag_ms": {x: compute_percentiles(lags[x], MILLISECOND) for x in lags},
        "is_correct": is_correct,
    }


def main() -> None:
    options = parse_options()
    with open_deployment(options) as deployment, contextlib.ExitStack() as stack:
        if options.rate:
            stack.enter_context(run_feed(deployment.endpoints, options.rate))
        sampler = stack.enter_context(CommitSampler(deployment.endpoints))
        time.sleep(options.warm_up)
        report = measure_runs(Client(deployment.endpoints), sampler, options)
    print(json.dumps(report))
    sys.exit(0 if report["is_correct"] else 1)


if __name__ == "__main__":
    main()
