"""Finds the highest sustained ingest rate, for each skew, and prints JSON.

A rate is sustained if p99 commit lag is under 2 s, at most 0.2% of the readings
are refused, and every other reading that was due is acknowledged. One second
of each rate is verified against sequential replay.
"""

import argparse
import json
import os
import sys
import time
from typing import Any

from checker.audit import run_verify
from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, Client, get_time
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.feed import run_feed
from percentiles import compute_percentiles

# The options of `twinwarp feed` for each traffic pattern.
SKEWS: dict[str, list[str]] = {
    "uniform": ["--skew=0"],
    "reference": [],
    "dozen": ["--skew=0.5", "--hot-sensors=12"],
}


def measure_rate(
    deployment: Deployment, rate: int, skew: str, duration: float
) -> dict[str, Any]:
    endpoints = deployment.endpoints
    Client(endpoints).wait_for_commit(get_time())
    with run_feed(endpoints, rate, *SKEWS[skew]) as feed:
        with CommitSampler(endpoints) as sampler:
            start = get_time()
            time.sleep(duration)
            lags = sampler.list_lags(start, get_time())
    lag = compute_percentiles(lags, MILLISECOND)
    middle = start + int(duration * SECOND / 2)
    verification = run_verify(deployment, middle, middle + SECOND)
    if verification["exit_status"]:
        raise RuntimeError(f"verify failed at rate={rate}: {verification}")
    step = {
        "rate": rate,
        "is_sustained": lag["p99"] < 2000
        and feed["refused"] <= 0.002 * feed["sent"]
        and feed["acknowledged"] >= 0.95 * rate * duration
        and feed["unacknowledged"] == 0,
        "commit_lag_ms": lag,
        "feed": feed,
        "client_load_average": os.getloadavg()[0],
    }
    print(skew, json.dumps(step), file=sys.stderr)
    return step


def search_rate(deployment: Deployment, skew: str, options: argparse.Namespace) -> Any:
    """Doubles the rate until it fails, then bisects to within 15%."""
    sustained_rate, failed_rate, rate = 0, 0, options.first_rate
    steps = []
    while rate >= 1000 and not 0 < failed_rate <= 1.15 * sustained_rate:
        steps.append(measure_rate(deployment, rate, skew, options.duration))
        if steps[-1]["is_sustained"]:
            sustained_rate = rate
        else:
            failed_rate = rate
        rate = (sustained_rate + failed_rate) // 2 if failed_rate else 2 * rate
    return {"highest_sustained_rate": sustained_rate, "steps": steps}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument("--skews", nargs="+", choices=SKEWS, default=list(SKEWS))
    parser.add_argument("--first-rate", type=int, default=30000)
    parser.add_argument("--duration", type=float, default=30, help="seconds per rate")
    options = parser.parse_args()
    with open_deployment(options) as deployment:
        report = {x: search_rate(deployment, x, options) for x in options.skews}
    print(json.dumps(report))


if __name__ == "__main__":
    main()
