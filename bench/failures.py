"""Runs a failure scenario under the reference load, and checks the promises.

Prints JSON. The exit status is 1 if a promise was violated. Needs root.
"""

import argparse
import json
import os
import sys
from typing import Any, Callable

import cascade
import late_burst
import recovery
from checker.promises import check_record
from checker.workload import Workload
from commit_sampler import CommitSampler
from experiment import Experiment
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.workers import Workers
from node_sampler import NodeSampler
from planners import Planners

SCENARIOS: dict[str, Callable[[Experiment], Any]] = {
    "slow-lp": cascade.slow_one_lp,
    "slow-node": cascade.slow_one_node,
    "pause-one": recovery.pause_one_node,
    "stall": recovery.pause_control_quorum,
    "late-burst": late_burst.send_late_bursts,
    "two-nodes": recovery.fail_two_nodes,
    "power-cut": recovery.cut_all_power,
    "full-disk": recovery.exhaust_disks,
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=SCENARIOS)
    add_deployment_options(parser, remote=False)
    parser.set_defaults(nodes=8)
    parser.add_argument("--rate", type=int, default=30000, help="readings/s")
    parser.add_argument("--planners", type=int, default=2)
    parser.add_argument("--horizon", default="8h", help="of each what-if")
    parser.add_argument("--trials", type=int, default=21, help="for two-nodes")
    parser.add_argument("--fault-seconds", type=int, default=60, help="for slow-*")
    parser.add_argument("--stall-seconds", type=int, default=600, help="for stall")
    parser.add_argument("--disk-mib", type=int, default=4096, help="of each node")
    return parser.parse_args()


def run_scenario(
    deployment: Deployment, workload: Workload, options: argparse.Namespace
) -> dict[str, Any]:
    assert deployment.cluster
    endpoints = deployment.endpoints
    planners = Planners(endpoints, options.horizon, options.seed)
    with workload.run_feed(options.rate) as feed, workload.run_clients(rate=300):
        with CommitSampler(endpoints) as sampler, Workers() as workers:
            node_sampler = NodeSampler(endpoints, workers)
            planners.start_planners(workers, options.planners)
            experiment = Experiment(deployment.cluster, workload, sampler, options)
            report: dict[str, Any] = {"before": experiment.observe_commit(10)}
            report |= SCENARIOS[options.scenario](experiment)
        report |= node_sampler.get_report()
        report["what_ifs"] = planners.cancel_scenarios()
        report["load_average"] = round(os.getloadavg()[0], 1)
    return report | {"feed": feed}


def main() -> int:
    options = parse_options()
    with open_deployment(options, options.disk_mib << 20) as deployment:
        with Workload(deployment, options.seed) as workload:
            report = run_scenario(deployment, workload, options)
            print(f"before audit: {json.dumps(report)}", file=sys.stderr)
            workload.run_audit()
        report |= check_record(deployment.directory, checks_lag=False)
    print(json.dumps(report))
    return 1 if report["violations"] else 0


if __name__ == "__main__":
    sys.exit(main())
