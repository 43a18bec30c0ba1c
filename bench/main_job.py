"""Measures the main job: the reference load, with planners' what-ifs.

Prints JSON. The exit status is 1 if the committed state is wrong.
"""

import argparse
import contextlib
import json
import os
import shlex
import sys
import time
from typing import Any

from checker.audit import run_verify
from harness.client import MILLISECOND, SECOND, Client, get_time
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.feed import run_feed
from harness.workers import Workers
from local_cluster import wait_until
from samplers import CommitSampler, NodeSampler, Planners, compute_percentiles

COPY_COUNT = 3


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument("--duration", type=float, default=600, help="in seconds")
    parser.add_argument("--rate", type=int, default=30000, help="readings/s")
    parser.add_argument("--feed-options", default="", help="for `twinwarp feed`")
    parser.add_argument("--planners", type=int, default=20)
    parser.add_argument("--horizon", default="8h", help="of each what-if")
    parser.add_argument(
        "--solo-what-ifs", type=int, default=1, help="timed alone, before the planners"
    )
    parser.add_argument(
        "--verify-seconds", type=int, help="verifies only the end; default: the run"
    )
    return parser.parse_args()


def time_solo_scenarios(deployment: Deployment, options: argparse.Namespace) -> Any:
    planners = Planners(deployment.endpoints, options.horizon, options.seed)
    for _ in range(options.solo_what_ifs):
        planners.submit_scenario()
        with contextlib.suppress(TimeoutError):
            wait_until(planners.poll_scenarios, 120)
    return planners.cancel_scenarios()


def measure_load(deployment: Deployment, options: argparse.Namespace) -> dict[str, Any]:
    endpoints = deployment.endpoints
    planners = Planners(endpoints, options.horizon, options.seed + 1)
    with Workers() as workers:
        commit_sampler = CommitSampler(endpoints, workers)
        node_sampler = NodeSampler(endpoints, workers)
        planners.start_planners(workers, options.planners)
        start = get_time()
        time.sleep(options.duration)
        lags = commit_sampler.list_lags(start, get_time())
    return {
        "commit_lag_ms": compute_percentiles(lags, MILLISECOND),
        "what_ifs": planners.cancel_scenarios(),
        **node_sampler.get_report(),
        "client_load_average": os.getloadavg()[0],
    }


def run_benchmark(deployment: Deployment, options: argparse.Namespace) -> Any:
    client = Client(deployment.endpoints)
    start = client.get_commit_point()
    initial_bytes = sum(client.list_metric_values("twinwarp_storage_bytes"))
    feed_options = shlex.split(options.feed_options)
    with run_feed(deployment.endpoints, options.rate, *feed_options) as feed:
        report = {"solo_what_ifs": time_solo_scenarios(deployment, options)}
        report |= measure_load(deployment, options)
    end = client.get_commit_point()
    added_bytes = (
        sum(client.list_metric_values("twinwarp_storage_bytes")) - initial_bytes
    )
    parts = client.get_json(f"/v1/summary?at={end}")["parts"]
    report |= {
        "feed": feed,
        "refused_share": feed["refused"] / feed["sent"],
        "bytes_per_reading_per_copy": added_bytes / feed["acknowledged"] / COPY_COUNT,
        "parts": parts,
        "parts_conserved": parts["entered"]
        == parts["present"] + parts["shipped"] + parts["scrapped"],
    }
    print(f"before verify: {json.dumps(report)}", file=sys.stderr)
    if options.verify_seconds:
        start = max(start, end - options.verify_seconds * SECOND)
    return report | {"verify": run_verify(deployment, start, end)}


def main() -> int:
    options = parse_options()
    with open_deployment(options) as deployment:
        report = run_benchmark(deployment, options)
    print(json.dumps(report))
    return 0 if report["parts_conserved"] and not report["verify"]["exit_status"] else 1


if __name__ == "__main__":
    sys.exit(main())
