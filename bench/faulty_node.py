"""Runs one node of a cluster, and injects its share of a schedule of faults.

Start it on every machine in place of `twinwarp node`, and failover.py on a
client. It runs until SIGTERM. The fault `cut` needs root and nftables.
"""

import argparse
import signal

import fault_trials
from harness.client import Client, Endpoints, get_time
from harness.faulty_cluster import CONTROL_NODE_COUNT
from node_process import NodeProcess
from standalone_node import add_node_options, read_endpoints, run_standalone_node


def follow_schedule(process: NodeProcess, options: argparse.Namespace) -> None:
    urls = read_endpoints(options).urls
    witness_url = urls[fault_trials.WITNESS_NODE]
    client = Client(Endpoints([witness_url], options.token_file, options.ca_file))
    may_vote = True
    for trial in fault_trials.create_trials(options, len(urls)):
        if trial.fault_kind == "drain" or trial.start_time < get_time():
            continue
        nodes = trial.fixed_nodes
        if len(nodes) < 2 and may_vote:
            fault_trials.sleep_until(trial.get_selection_time())
            status = client.get_json("/v1/status")
            nodes = trial.list_nodes(status)
            voters = status["voters"]
            may_vote = options.node in voters or len(voters) < CONTROL_NODE_COUNT
        if options.node in nodes:
            fault_trials.sleep_until(trial.start_time)
            with process.inject_fault(trial.fault_kind):
                fault_trials.sleep_until(trial.heal_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_node_options(parser)
    fault_trials.add_schedule_options(parser)
    options = parser.parse_args()
    with run_standalone_node(options) as process:
        follow_schedule(process, options)
        signal.pause()


if __name__ == "__main__":
    main()
