"""Injects a machine's share of the faults of large_job.py into its running node.

Start it on every machine, as root and with nftables. A node that churn restarts
inherits its output. A destroyed node's ports stay closed until SIGTERM.
"""

import argparse
import contextlib
import json
import os
import signal
import subprocess
import sys
from urllib.parse import urlsplit

from fault_trials import sleep_until
from harness.workers import Workers
from large_schedule import (
    add_schedule_options,
    create_phases,
    inject_node_faults,
    list_destroyed_nodes,
    start_churn,
)
from local_cluster import BINARY, is_process_running, wait_until
from node_process import NodeProcess, drop_port_packets
from standalone_node import add_node_options, read_endpoints


class RunningNodeProcess(NodeProcess):
    """The only node on this machine. Requires: all nodes have the same ports."""

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options.process_id)
        self._options = options
        self._last_process_id: int = options.process_id
        self._entries = json.loads(options.config.read_text())["nodes"]
        self._entry = self._entries[options.node]
        self._urls = (self._entry["url"], "//" + self._entry["address"])

    def drop_packets(self) -> contextlib.AbstractContextManager[None]:
        return drop_port_packets(*self._urls)

    def cut_first_zone(self) -> contextlib.AbstractContextManager[None]:
        zone = self._entries[0]["zone"]
        if self._entry["zone"] != zone:
            return contextlib.nullcontext()
        urls = (urlsplit(x["url"]) for x in self._entries if x["zone"] == zone)
        hosts = [str(url.hostname) for url in urls]
        return drop_port_packets(*self._urls, exempt_hosts=hosts)

    def start_process(self) -> int:
        arguments = (f"--config={self._options.config}", f"--node={self._options.node}")
        self._last_process_id = subprocess.Popen([BINARY, "node", *arguments]).pid
        return self._last_process_id

    def stop_process(self) -> None:
        os.kill(self._last_process_id, signal.SIGKILL)
        wait_until(lambda: not is_process_running(self._last_process_id))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_node_options(parser)
    add_schedule_options(parser)
    parser.add_argument("--process-id", type=int, required=True, help="of the node")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    phases, endpoints = create_phases(options), read_endpoints(options)
    process, node_count = RunningNodeProcess(options), len(endpoints.urls)
    with Workers() as workers:
        start_churn(phases["churn"], endpoints, {options.node: process}, workers)
        sleep_until(phases["churn"].end)
    if options.node not in list_destroyed_nodes(node_count):
        processes = {options.node: process}
        return inject_node_faults(phases, node_count, processes, process.cut_first_zone)
    sleep_until(phases["destroyed-machines"].start)
    with process.drop_packets():
        process.destroy_process()
        signal.pause()


if __name__ == "__main__":
    main()
