"""Runs one node of a cluster, and injects its share of a schedule of faults.

Start it on every machine in place of `twinwarp node`, and failover.py on a
client. It runs until SIGTERM. The fault `cut` needs root and nftables.
"""

import argparse
import contextlib
import json
import signal
import subprocess
import sys
from pathlib import Path
from typing import Iterator
from urllib.parse import urlsplit

import fault_trials
from harness.client import Client, Endpoints, get_time
from harness.network import run_system_command
from local_cluster import BINARY

_TABLE = "table ip twinwarp_cut"


class NodeProcess:
    def __init__(self, config: Path, index: int) -> None:
        self._command = [str(BINARY), "node", f"--config={config}", f"--node={index}"]
        entry = json.loads(config.read_text())["nodes"][index]
        urls = (entry["url"], "//" + entry["address"])
        self._ports = [urlsplit(url).port for url in urls]
        self._process = subprocess.Popen(self._command)

    def stop_process(self) -> None:
        self._process.kill()
        self._process.wait()

    @contextlib.contextmanager
    def kill_process(self) -> Iterator[None]:
        self.stop_process()
        yield
        self._process = subprocess.Popen(self._command)

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        self._process.send_signal(signal.SIGSTOP)
        yield
        self._process.send_signal(signal.SIGCONT)

    @contextlib.contextmanager
    def drop_packets(self) -> Iterator[None]:
        """Cuts off peers and clients. Requires: all nodes have the same ports."""
        rules = "".join(
            f"tcp {field} {port} drop\n"
            for field in ("sport", "dport")
            for port in self._ports
        )
        chains = "".join(
            f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}\n"
            for hook in ("input", "output")
        )
        run_system_command("nft -f -", f"{_TABLE} {{\n{chains}}}\n")
        try:
            yield
        finally:
            run_system_command(f"nft delete {_TABLE}")


def follow_schedule(process: NodeProcess, options: argparse.Namespace) -> None:
    urls = [node["url"] for node in json.loads(options.config.read_text())["nodes"]]
    witness_url = urls[fault_trials.WITNESS_NODE]
    client = Client(Endpoints([witness_url], options.token_file, options.ca_file))
    faults = {
        "kill": process.kill_process,
        "pause": process.pause_process,
        "cut": process.drop_packets,
    }
    for trial in fault_trials.create_trials(options, len(urls)):
        if trial.fault_kind not in faults or trial.start_time < get_time():
            continue
        nodes = trial.fixed_nodes
        if len(nodes) < 2 and options.node < fault_trials.CONTROL_NODE_COUNT:
            fault_trials.sleep_until(trial.get_selection_time())
            nodes = trial.list_nodes(client.get_json("/v1/status")["coordinator"])
        if options.node in nodes:
            fault_trials.sleep_until(trial.start_time)
            with faults[trial.fault_kind]():
                fault_trials.sleep_until(trial.heal_time)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True)
    parser.add_argument("--node", type=int, required=True)
    parser.add_argument("--token-file", type=Path)
    parser.add_argument("--ca-file", type=Path)
    fault_trials.add_schedule_options(parser)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    process = NodeProcess(options.config, options.node)
    try:
        follow_schedule(process, options)
        signal.pause()
    finally:
        process.stop_process()


if __name__ == "__main__":
    main()
