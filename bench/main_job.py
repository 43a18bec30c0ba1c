"""Measures the main job: the reference load, with planners' what-ifs.

With --url, noisy_node.py injects the stalls and faults on each node's machine.
Prints JSON. The exit status is 1 if the committed state is wrong.
"""

import argparse
import contextlib
import json
import os
import shlex
import shutil
import sys
import time
from typing import Any

from checker.audit import run_verify
from churn import FAULT_DURATION, FAULT_PERIOD, SELECTION_LEAD_TIME
from commit_sampler import SAMPLE_INTERVAL, CommitSampler, summarize_faults
from disturbances import MIN_RUN_DURATION, Disturbances, add_disturbance_options
from event_consumers import EventConsumers
from fault_trials import sleep_until
from feed_sampler import FeedSampler
from experiment import MAX_HEALTHY_LAG
from harness.client import MILLISECOND, SECOND, Client, get_time
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.feed import list_feed_arguments
from harness.workers import Workers
from local_cluster import BINARY, run_twinwarp, wait_until
from node_process import LocalNodeProcess
from node_sampler import NodeSampler
from output_check import compare_output
from percentiles import compute_percentiles
from planners import Planners
from sharded_feed import run_sharded_feed
from telegraf_sender import run_telegraf
from steal_time import compute_steal_share, read_cpu_times

# For starting the samplers and reading the traces.
_SETUP_TIME = 2 * SECOND
# A feed that stops also sends the readings that it has generated ahead of time.
_FEED_LOOKAHEAD = SECOND


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    add_disturbance_options(parser)
    parser.add_argument("--warm-up", type=float, default=5, help="in seconds")
    parser.add_argument(
        "--rate", type=int, default=30000, help="readings/s; 0 starts no feed"
    )
    parser.add_argument("--sender", choices=("feed", "telegraf"), default="feed")
    parser.add_argument(
        "--restart", action="store_true", help="of all nodes, at half the duration"
    )
    parser.add_argument(
        "--upgrade", action="store_true", help="to a copy, at half the duration"
    )
    parser.add_argument("--shards", type=int, default=1, help="feed processes")
    parser.add_argument("--feed-options", default="", help="for `twinwarp feed`")
    parser.add_argument(
        "--check-output",
        action="store_true",
        help="compares the committed job counts with the feed's ground truth",
    )
    parser.add_argument(
        "--input-delay-ms",
        type=int,
        default=145,
        help="the gateways' flush interval plus their watermark allowance",
    )
    parser.add_argument("--planners", type=int, default=20)
    parser.add_argument("--horizon", default="8h", help="of each what-if")
    parser.add_argument(
        "--solo-what-ifs", type=int, default=1, help="timed alone, before the planners"
    )
    parser.add_argument("--consumers", type=int, default=0, help="of the event feed")
    parser.add_argument("--by-area", action="store_true", help="one for each consumer")
    parser.add_argument("--stalls", type=int, default=5, help="how many to list")
    parser.add_argument(
        "--verify-seconds",
        type=int,
        help="verifies only so long an interval, around the first fault or the middle "
        "of the run, or with 0 nothing; default: the whole run",
    )
    options = parser.parse_args()
    if options.check_output and (not options.rate or options.sender != "feed"):
        parser.error("--check-output needs --sender=feed and a --rate above 0")
    if (options.restart or options.upgrade) and options.url:
        parser.error("--restart and --upgrade need a local cluster, so no --url")
    return options


def time_isolated_scenarios(planners: Planners, count: int) -> Any:
    for _ in range(count):
        planners.submit_scenario()
        with contextlib.suppress(TimeoutError):
            wait_until(planners.poll_scenarios, 120)
    return planners.cancel_scenarios()


def describe_faults(
    disturbances: Disturbances, commit_sampler: CommitSampler
) -> dict[str, Any]:
    reports = [
        {
            "unix_time": round(fault.start_time / SECOND, 2),
            "fault": fault.kind,
            "node": node,
            "is_coordinator": fault.targets_coordinator,
            **commit_sampler.describe_fault(
                fault.start_time,
                fault.start_time + FAULT_DURATION,
                fault.start_time + FAULT_PERIOD - SELECTION_LEAD_TIME,
            ),
        }
        for fault, node in disturbances.faults
    ]
    return {"faults": reports, "fault_summary": summarize_faults(reports)}


def choose_start_time(options: argparse.Namespace) -> int:
    earliest_start = get_time() + _SETUP_TIME
    start = options.start * SECOND if options.start else earliest_start
    if start < earliest_start:
        sys.exit(f"--start={options.start} passed before the load was running")
    return start


def measure_load(
    deployment: Deployment, options: argparse.Namespace, feed_process_ids: list[int]
) -> dict[str, Any]:
    endpoints, processes = deployment.endpoints, {}
    if cluster := deployment.cluster:
        processes = {node: LocalNodeProcess(cluster, node) for node in cluster.indices}
    planners = Planners(endpoints, options.horizon, options.seed)
    consumers = EventConsumers(endpoints, options.consumers, options.by_area)
    time.sleep(options.warm_up)
    solo_report = time_isolated_scenarios(planners, options.solo_what_ifs)
    with CommitSampler(endpoints) as commit_sampler, Workers() as workers:
        start = choose_start_time(options)
        disturbances = Disturbances(options, endpoints, processes, workers, start)
        end = disturbances.end
        with FeedSampler(feed_process_ids, start, end) as feed_sampler:
            sleep_until(start)
            cpu_times = read_cpu_times()
            planners.start_planners(workers, options.planners)
            node_sampler = NodeSampler(endpoints, workers)
            print(f"{time.strftime('%T')} measuring", file=sys.stderr)
            if options.restart and cluster:
                sleep_until((start + end) // 2)
                cluster.stop()
                cluster.start()
            if options.upgrade:
                sleep_until((start + end) // 2)
                os.replace(shutil.copy(BINARY, f"{BINARY}.new"), BINARY)
                run_twinwarp("cluster", "upgrade", "--url", endpoints.urls[0])
            sleep_until(end)
            steal_share = compute_steal_share(cpu_times, read_cpu_times())
            feed_delays = feed_sampler.get_delay_percentiles()
    commit_sampler.write_samples(deployment.directory / "commit-samples.json")
    lags = commit_sampler.list_lags(start, end)
    unhealthy_count = sum(lag >= MAX_HEALTHY_LAG for lag in lags)
    # The last watermark that an instant needs is sent this long after it.
    own_shares = (lag - options.input_delay_ms * MILLISECOND for lag in lags)
    return {
        "node_count": len(endpoints.urls),
        "start_unix_time": start // SECOND,
        "end_unix_time": end // SECOND,
        "is_full_length": options.duration >= MIN_RUN_DURATION,
        "schedule": {
            name: getattr(options, name) for name in ("noisy", "churn", "schedule_seed")
        },
        "commit_lag_ms": compute_percentiles(lags, MILLISECOND),
        "own_share_ms": compute_percentiles(own_shares, MILLISECOND),
        "lag_over_2s_ms": unhealthy_count * SAMPLE_INTERVAL // MILLISECOND,
        "longest_stalls": commit_sampler.describe_stalls(start, end, options.stalls),
        **describe_faults(disturbances, commit_sampler),
        **(disturbances.get_report() if processes else {}),
        "solo_what_ifs": solo_report,
        "what_ifs": planners.cancel_scenarios(),
        **node_sampler.get_report(),
        "events": options.consumers
        and consumers.stop_consumers(commit_sampler, start, end),
        "feed_delay_ms": feed_delays,
        "client_steal_share": steal_share,
        "client_load_average": round(os.getloadavg()[0], 1),
    }


def choose_verified_interval(report: dict[str, Any], seconds: int) -> tuple[int, int]:
    """Returns a part of the measured load, with the start of its first fault if any.

    Otherwise it has the middle, which is the time of --restart and --upgrade.
    """
    start, end = (report[name] for name in ("start_unix_time", "end_unix_time"))
    center = report["faults"][0]["unix_time"] if report["faults"] else (start + end) / 2
    first_time = max(start * SECOND, int((center - seconds / 2) * SECOND))
    return first_time, min(end * SECOND, first_time + seconds * SECOND)


def run_benchmark(deployment: Deployment, options: argparse.Namespace) -> Any:
    client = Client(deployment.endpoints)
    start = client.get_commit_point()
    report: dict[str, Any] = {}
    feed_options = shlex.split(options.feed_options)
    with contextlib.ExitStack() as stack:
        feed_process_ids = []
        if options.rate and options.sender == "telegraf":
            sender = run_telegraf(deployment.endpoints, options.rate)
            report["feed"] = stack.enter_context(sender)
        elif options.rate:
            feed = run_sharded_feed(
                deployment.endpoints, options.rate, options.shards, *feed_options
            )
            report["feed"] = stack.enter_context(feed)
            feed_process_ids = report["feed"].pop("process_ids")
        report |= measure_load(deployment, options, feed_process_ids)
    print(f"before verify: {json.dumps(report)}", file=sys.stderr)
    if deployment.cluster:
        deployment.cluster.check_for_crashes()
    client.wait_for_commit(get_time() + _FEED_LOOKAHEAD)
    end = client.get_commit_point()
    parts = report["parts"] = client.get_json(f"/v1/summary?at={end}")["parts"]
    part_count = sum(count for name, count in parts.items() if name != "entered")
    report["is_correct"] = parts["entered"] == part_count
    if options.check_output:
        report["output"] = compare_output(
            client,
            list_feed_arguments(deployment.endpoints, options.rate, *feed_options),
            report["start_unix_time"] * SECOND,
            report["end_unix_time"] * SECOND,
        )
        report["is_correct"] &= report["output"]["follows_ground_truth"]
    if options.verify_seconds:
        start, end = choose_verified_interval(report, options.verify_seconds)
    if options.verify_seconds != 0:
        report["verify"] = run_verify(deployment, start, end)
        report["is_correct"] &= report["verify"]["exit_status"] == 0
        has_readings = report["verify"].get("reading_count", 0) > 0
        report["is_correct"] &= has_readings or not options.rate
        report["is_correct"] &= bool(report["faults"]) or not options.churn
    if options.rate and options.verify_seconds is None:
        report["has_acknowledged_readings"] = (
            report["verify"].get("reading_count", 0) >= report["feed"]["acknowledged"]
        )
        report["is_correct"] &= report["has_acknowledged_readings"]
    return report


def main() -> int:
    options = parse_options()
    with open_deployment(options, has_virtual_network=options.churn) as deployment:
        report = run_benchmark(deployment, options)
    print(json.dumps(report))
    return 0 if report["is_correct"] else 1


if __name__ == "__main__":
    sys.exit(main())
