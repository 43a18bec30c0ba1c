"""Measures the commit stalls of the main job under a schedule of faults.

faulty_node.py injects them on the cluster's machines; this client requests only
the drains. Prints a JSON line for each trial and one for the summary. The exit
status is 1 if the committed state is wrong.
"""

import argparse
import json
import sys
from typing import Any

import fault_trials
from checker.audit import run_verify
from commit_sampler import CommitSampler, summarize_faults
from fault_trials import Trial
from harness.client import SECOND, Client, Endpoints, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed
from harness.workers import Workers
from planners import Planners

# In seconds. An eviction lasts at least twice as long.
_STATUS_INTERVAL = 0.25


class MembershipSampler:
    """Records the coordinator and the evicted nodes over time."""

    def __init__(self, endpoints: Endpoints, workers: Workers) -> None:
        self._client = Client(endpoints)
        # (response time, coordinator and voters, evicted nodes)
        self._samples: list[tuple[int, dict[str, Any], set[int]]] = []
        workers.start_periodic(self._sample_status, _STATUS_INTERVAL)

    def find_roles(self, time: int) -> dict[str, Any]:
        return min(self._samples, key=lambda sample: abs(sample[0] - time))[1]

    def list_evictions(self, start: int, end: int) -> list[int]:
        """Returns a node once for each of its evictions in the interval."""
        return [
            node
            for earlier, (time, _, evicted) in zip(self._samples, self._samples[1:])
            for node in sorted(evicted - earlier[2])
            if start <= time < end
        ]

    def _sample_status(self) -> None:
        self._client.node = fault_trials.WITNESS_NODE
        reply = self._client.send_request("GET", "/v1/status")
        if reply.status == 200:
            status = reply.json
            evicted = {x["index"] for x in status["nodes"] if x["state"] == "evicted"}
            roles = {key: status[key] for key in ("coordinator", "voters")}
            self._samples.append((reply.end, roles, evicted))


def describe_trial(
    trial: Trial, commits: CommitSampler, members: MembershipSampler
) -> dict[str, Any]:
    nodes = trial.list_nodes(members.find_roles(trial.get_selection_time()))
    faulty_nodes = [] if trial.fault_kind == "drain" else nodes
    evictions = members.list_evictions(trial.start_time, trial.end_time)
    return {
        "unix_time": trial.start_time / SECOND,
        "fault": trial.fault_kind,
        "pair": trial.pair_kind,
        "nodes": nodes,
        **commits.describe_fault(trial.start_time, trial.heal_time, trial.end_time),
        "evictions": evictions,
        "false_eviction_count": len(evictions) - len({*evictions} & {*faulty_nodes}),
    }


def drain_nodes(client: Client, trial: Trial, members: MembershipSampler) -> None:
    for time, method in ((trial.start_time, "PUT"), (trial.heal_time, "DELETE")):
        fault_trials.sleep_until(time)
        roles = members.find_roles(trial.get_selection_time())
        for node in trial.list_nodes(roles):
            reply = client.send_until_decided(method, f"/v1/nodes/{node}/drain")
            assert 200 <= reply.status < 300, reply


def observe_trials(endpoints: Endpoints, options: argparse.Namespace) -> dict[str, Any]:
    trials = fault_trials.create_trials(options, len(endpoints.urls))
    planners = Planners(endpoints, "8h", options.seed)
    with CommitSampler(endpoints) as commits, Workers() as workers:
        members = MembershipSampler(endpoints, workers)
        planners.start_planners(workers, options.planners)
        start, first_fault_time = get_time(), trials[0].start_time
        if start > first_fault_time - SECOND:
            sys.exit(f"--start={options.start} passed before the load was running")
        for trial in trials:
            if trial.fault_kind == "drain":
                drain_nodes(Client(endpoints), trial, members)
        fault_trials.sleep_until(trials[-1].end_time + SECOND)
    reports = [describe_trial(trial, commits, members) for trial in trials]
    print(*map(json.dumps, reports), sep="\n", flush=True)
    summary: dict[str, Any] = {
        kind: summarize_faults([x for x in reports if x["fault"] == kind])
        for kind in options.faults
    }
    return summary | {
        "observed_s": (trials[-1].end_time - start) // SECOND,
        "false_eviction_count": len(members.list_evictions(start, first_fault_time))
        + sum(report["false_eviction_count"] for report in reports),
        "what_ifs": planners.cancel_scenarios(),
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    fault_trials.add_schedule_options(parser)
    parser.add_argument("--rate", type=int, default=30000, help="readings/s")
    parser.add_argument("--planners", type=int, default=20)
    parser.add_argument("--verify-seconds", type=int, default=15, help="at the end")
    options = parser.parse_args()
    if not options.url:
        parser.error("--url is required; for local nodes, run failures.py two-nodes")
    with open_deployment(options) as deployment:
        with run_feed(deployment.endpoints, options.rate) as feed:
            report = observe_trials(deployment.endpoints, options)
        end = Client(deployment.endpoints).get_commit_point()
        verify = run_verify(deployment, end - options.verify_seconds * SECOND, end)
    print(json.dumps(report | {"feed": feed, "verify": verify}))
    return 0 if verify["exit_status"] == 0 else 1


if __name__ == "__main__":
    sys.exit(main())
