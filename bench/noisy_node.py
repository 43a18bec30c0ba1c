"""Runs one node of a cluster, and injects its share of the stalls and the churn.

Start it on every machine in place of `twinwarp node`, and main_job.py on a client,
all with the same schedule. It prints a JSON report when the schedule ends, and runs
until SIGTERM.
"""

import argparse
import json
import signal

from disturbances import Disturbances, add_disturbance_options
from fault_trials import sleep_until
from harness.client import SECOND, get_time
from harness.workers import Workers
from standalone_node import add_node_options, read_endpoints, run_standalone_node
from steal_time import compute_steal_share, read_cpu_times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_node_options(parser)
    add_disturbance_options(parser)
    options = parser.parse_args()
    start = (options.start or 0) * SECOND
    if start <= get_time():
        parser.error(f"--start={options.start} must be a future Unix time")
    with run_standalone_node(options) as process:
        with Workers() as workers:
            endpoints, processes = read_endpoints(options), {options.node: process}
            disturbances = Disturbances(options, endpoints, processes, workers, start)
            sleep_until(start)
            cpu_times = read_cpu_times()
            sleep_until(disturbances.end)
        report = {
            "node": options.node,
            "steal_share": compute_steal_share(cpu_times, read_cpu_times()),
            "faults": [
                {"unix_time": fault.start_time / SECOND, "fault": fault.kind}
                for fault, node in disturbances.faults
                if node == options.node
            ],
        }
        print(json.dumps(report | disturbances.get_report()), flush=True)
        signal.pause()


if __name__ == "__main__":
    main()
