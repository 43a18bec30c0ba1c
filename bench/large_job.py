"""Runs the checker and planners through the phases of large_schedule.py.

With --url, large_feed.py and large_node.py run on the other machines, and a later call
with --check and the feeds' reports checks the record. Without it, all of that runs
here, which needs root and --cluster-options=--zones=3.
Prints JSON. The exit status is 1 if a promise was violated.
"""

import argparse
import contextlib
import json
import resource
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Iterator

from checker.audit import DEFAULT_AUDIT_TIMEOUT
from checker.promises import check_record
from checker.record import Recorder
from checker.workload import Workload
from commit_sampler import CommitSampler
from experiment import MAX_HEALTHY_LAG
from fault_trials import sleep_until
from harness.client import MILLISECOND, SECOND, Client, get_time
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.faulty_cluster import FaultyCluster
from harness.workers import Workers
from large_feed import add_feed_options, run_shards
from large_schedule import (
    HEALTHY_PHASES,
    Phase,
    add_schedule_options,
    create_phases,
    inject_node_faults,
    start_churn,
)
from local_cluster import wait_until
from node_process import LocalNodeProcess, drop_port_packets
from percentiles import compute_percentiles
from planners import Planners
from sharded_feed import COUNTS

_REPORT_FILE = "report.json"
# Covers the read of the commit point, and the error of the feeds' clocks.
_FEED_STOP_LEAD = SECOND
# In seconds. The first is coprime with the gateways' flush interval of 100 ms.
_STATUS_INTERVAL = 0.411
_LOCAL_SETUP_TIME = 10
_CLOSE_TIMEOUT = 90
# Like gateways, each writes to a few LPs. The checker's other writers cover all nodes.
_HOLDER_COUNT = 6
_FEED_COUNTS = (*COUNTS, "resent")
_STATUS_FIELDS = ("epoch", "coordinator", "confirmed", "commit_lag_seconds")


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.set_defaults(nodes=15)
    add_schedule_options(parser)
    add_feed_options(parser)
    parser.add_argument("--planners", type=int, default=20)
    parser.add_argument("--horizon", default="8h", help="of the planners' what-ifs")
    parser.add_argument("--checker-rate", type=int, default=1000, help="readings/s")
    parser.add_argument(
        "--audit-timeout", type=float, default=DEFAULT_AUDIT_TIMEOUT, help="in seconds"
    )
    parser.add_argument("--verify-parts", type=int, default=8, help="replayed at once")
    parser.add_argument("--check", type=Path, help="only checks this earlier --output")
    parser.add_argument("--feed-reports", type=Path, nargs="+", help="for --check")
    options = parser.parse_args()
    # With --plant, the audit also covers the feeds' readings before this script starts.
    if options.url and not (options.start and options.output and options.plant):
        parser.error("--url needs --start, --output and --plant")
    if bool(options.check) != bool(options.feed_reports):
        parser.error("--check and --feed-reports need each other")
    return options


def sample_status(client: Client, samples: list[Any]) -> None:
    reply = client.send_request("GET", "/v1/status", timeout=2)
    if reply.status != 200:
        return
    status = reply.json
    sources = [x for x in status["sources"] if x["holding"]]
    ages = sorted((round(x["lag_seconds"], 3), x["name"]) for x in sources)
    samples.append(
        {name: status[name] for name in (*_STATUS_FIELDS, "holding_commit")}
        | {
            "time": reply.start,
            "missing_segment_count": status["missing_segment_count"],
            "inactive_count": sum(x["state"] != "active" for x in status["nodes"]),
            "holding_count": len(ages),
            "p50_p90_ages_s": [ages[len(ages) * x // 10][0] for x in (5, 9) if ages],
            "oldest_sources": ages[-_HOLDER_COUNT - 1 :],
        }
    )


@contextlib.contextmanager
def cut_local_zone(cluster: FaultyCluster) -> Iterator[None]:
    zones = [node["zone"] for node in cluster.nodes]
    inside = {index for index in cluster.indices if zones[index] == zones[0]}
    links = [(x, y) for x in inside for y in set(cluster.indices) - inside]
    with cluster.network.drop_packets(links + [(y, x) for x, y in links]):
        with drop_port_packets(*(cluster.urls[index] for index in inside)):
            yield


def record_phases(
    deployment: Deployment,
    workload: Workload,
    planners: Planners,
    options: argparse.Namespace,
    phases: dict[str, Phase],
) -> dict[str, Any]:
    endpoints, processes, samples = deployment.endpoints, {}, list[Any]()
    # The last node gets no fault of its own, and is outside the first zone.
    status_client = Client(endpoints, -1)
    with CommitSampler(endpoints) as sampler, Workers() as workers:
        if cluster := deployment.cluster:
            processes = {x: LocalNodeProcess(cluster, x) for x in cluster.indices}
            arguments = (phases, cluster.node_count, processes)
            cut_zone = partial(cut_local_zone, cluster)
            workers.start_task(partial(inject_node_faults, *arguments, cut_zone))
        churn = start_churn(phases["churn"], endpoints, processes, workers)
        step = partial(sample_status, status_client, samples)
        workers.start_periodic(step, _STATUS_INTERVAL)
        with contextlib.ExitStack() as stack:
            for name, phase in phases.items():
                sleep_until(phase.start)
                print(time.strftime("%T"), name, samples[-1:], file=sys.stderr)
                is_healthy = name in HEALTHY_PHASES
                note = {"name": name, "nodes": []}
                workload.recorder.add_note("repaired" if is_healthy else "fault", note)
                if name == "checker":
                    stack.enter_context(workload.run_clients(options.checker_rate))
                elif name == "planners":
                    planner_workers = stack.enter_context(Workers())
                    planners.start_planners(planner_workers, options.planners)
                elif name == "steady":
                    sleep_until(phase.end - _FEED_STOP_LEAD)
                    stack.enter_context(workload.record_feed_stop())
            sleep_until(phases["close"].end)
            with contextlib.suppress(TimeoutError):
                wait_until(lambda: have_feeds_closed(samples[-1]), _CLOSE_TIMEOUT)
    (deployment.directory / "status.json").write_text(json.dumps(samples))
    lags = sampler.list_known_lags(phases["feed"].start, phases["close"].end)
    (deployment.directory / "lags.json").write_text(json.dumps(lags))
    return {
        "start_unix_time": options.start,
        "lag_ms": {
            name: compute_percentiles(sampler.list_lags(x.start, x.end), MILLISECOND)
            for name, x in phases.items()
        },
        "churn": [(x.start_time // SECOND, x.kind, node) for x, node in churn.faults],
        "what_ifs": planners.cancel_scenarios(),
    }


def have_feeds_closed(sample: dict[str, Any]) -> bool:
    names = (name for _, name in sample["oldest_sources"])
    return sample["confirmed"] and not any(x.startswith("feed-") for x in names)


def record_run(deployment: Deployment, options: argparse.Namespace) -> list[Any]:
    """Writes the report and the record, and returns the reports of a local feed."""
    endpoints, report_path = deployment.endpoints, deployment.directory / _REPORT_FILE
    with Workload(deployment, options.seed) as workload, ThreadPoolExecutor() as pool:
        workload.holder_factories = workload.factory.split_hot_sensors(_HOLDER_COUNT)
        planners = Planners(endpoints, options.horizon, options.seed)
        options.start = options.start or get_time() // SECOND + _LOCAL_SETUP_TIME
        phases = create_phases(options)
        shards = range(options.shards if deployment.cluster else 0)
        feed = pool.submit(run_shards, endpoints, options, phases, shards)
        report = record_phases(deployment, workload, planners, options, phases)
        report_path.write_text(json.dumps(report))
        print(f"before audit: {json.dumps(report)}", file=sys.stderr)
        start = get_time()
        workload.run_audit(True, None, options.audit_timeout, options.verify_parts)
        report["audit_seconds"] = (get_time() - start) // SECOND
        report_path.write_text(json.dumps(report))
        return feed.result()


def check_run(directory: Path, feed_reports: list[Any]) -> dict[str, Any]:
    report = json.loads((directory / _REPORT_FILE).read_text())
    feed = {name: sum(x.get(name, 0) for x in feed_reports) for name in _FEED_COUNTS}
    with contextlib.closing(Recorder(directory, extends_record=True)) as recorder:
        recorder.add_note("feed", feed | {"is_only_feed": True})
    report |= {"feed": feed} | check_record(directory)
    for name in HEALTHY_PHASES:
        if report["lag_ms"][name]["max"] * MILLISECOND >= MAX_HEALTHY_LAG:
            report["violations"][f"lag in phase {name}"] = report["lag_ms"][name]
    if failure_count := sum(x["exit_status"] != 0 for x in feed_reports):
        report["violations"]["failed feeds"] = {"count": failure_count}
    return report


def main() -> int:
    options = parse_options()
    # Several clients each keep a connection to every node.
    _, max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    if options.check:
        files = (json.loads(path.read_text()) for path in options.feed_reports)
        report = check_run(options.check, sum(files, []))
    else:
        with open_deployment(options, has_virtual_network=True) as deployment:
            feed_reports = record_run(deployment, options)
            if not deployment.cluster:
                return 0
            deployment.cluster.check_for_crashes()
            report = check_run(deployment.directory, feed_reports)
    print(json.dumps(report))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
