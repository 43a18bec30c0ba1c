"""Measures how long a cluster needs to become current, and checks that history.

Start local nodes with --cluster-options=--initial-downtime=60h, or give the URL
of a cluster that is starting after an outage or with `initial_downtime`. Prints
one JSON object. The exit status is 1 if `twinwarp verify` disagrees.
"""

import argparse
import json
import random
import statistics
import sys
import time
from typing import Any

from checker.audit import run_verify
from harness.client import MILLISECOND, SECOND, Client, get_time
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.workers import Workers
from local_cluster import parse_time, wait_until
from node_sampler import NodeSampler


def observe_catch_up(deployment: Deployment, timeout: float) -> dict[str, Any]:
    client = Client(deployment.endpoints)
    first_point = point = client.get_commit_point()
    start = advance_time = get_time()
    estimates = []
    with Workers() as workers:
        sampler = NodeSampler(deployment.endpoints, workers, metrics_interval=1)
        while get_time() - point > 2 * SECOND and get_time() - start < timeout * SECOND:
            time.sleep(0.5)
            status = client.get_json("/v1/status")
            if parse_time(status["commit_point"]) > point:
                point, advance_time = parse_time(status["commit_point"]), get_time()
            if seconds := (status.get("catch_up") or {}).get("remaining_seconds"):
                estimates.append(round((get_time() - start) / SECOND + seconds))
    return {
        "is_current": advance_time - point < 2 * SECOND,
        "first_commit_point": first_point,
        "last_commit_point": point,
        "seconds": round((advance_time - start) / SECOND, 1),
        "speed": round((point - first_point) / max(advance_time - start, 1)),
        "estimated_total_seconds": estimates[:: len(estimates) // 5 + 1],
        **sampler.get_report(),
    }


def check_history(deployment: Deployment, times: list[int]) -> dict[str, Any]:
    """Replays the minute before each of `times`, and times queries there."""
    client = Client(deployment.endpoints)
    name = client.get_json("/v1/sensors")["sensors"][0]["object"]
    report: dict[str, Any] = {}
    for label, path in (("object", f"objects/{name}"), ("summary", "summary")):
        durations = []
        for query_time in times:
            start = get_time()
            client.get_json(f"/v1/{path}?at={query_time}")
            durations.append(get_time() - start)
        report[f"{label}_query_ms"] = statistics.median(durations) // MILLISECOND
    report["is_correct"] = all(
        run_verify(deployment, end - 60 * SECOND, end)["exit_status"] == 0
        for end in times
    )
    return report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration", type=float, default=3600, help="at most")
    parser.add_argument("--verify-count", type=int, default=5)
    add_deployment_options(parser, remote=True)
    options = parser.parse_args()
    with open_deployment(options) as deployment:
        client = Client(deployment.endpoints)
        wait_until(lambda: client.get_json("/v1/status")["commit_lag_seconds"] > 2)
        report = observe_catch_up(deployment, options.duration)
        gap = range(
            report["first_commit_point"] + 60 * SECOND, report["last_commit_point"]
        )
        if options.verify_count:
            times = random.Random(options.seed).sample(gap, options.verify_count)
            report.update(check_history(deployment, times))
    print(json.dumps(report))
    return 0 if report.get("is_correct", True) else 1


if __name__ == "__main__":
    sys.exit(main())
