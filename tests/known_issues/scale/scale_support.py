"""A loopback cluster of many node processes, a commit monitor and a reading audit."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import traceback
from http.client import HTTPException
from pathlib import Path

from harness.disk import LoopDisk
from harness.network import Network, enter_private_namespaces, get_group_id
from local_cluster import BINARY, parse_time, run_twinwarp, send_request, wait_until

SECOND = 10**9
IS_CONTROL = "--control" in sys.argv


def get_option(name, default):
    values = [x.split("=", 1)[1] for x in sys.argv if x.startswith(f"--{name}=")]
    return type(default)(values[0]) if values else default


class Cluster:
    """Requires enter_private_namespaces, because its ports are fixed."""

    def __init__(
        self,
        directory,
        plant,
        node_count=5,
        settings=None,
        has_network_faults=False,
        **fields,
    ):
        self.directory = Path(directory)
        self.directory.mkdir(exist_ok=True)
        self.processes, self.disks, self.children = {}, {}, []
        self.config_path = self.directory / "cluster.json"
        self.plant_path = self.directory / "plant.json"
        self.plant_path.write_text(json.dumps(plant))
        self.fields = {
            "forecast_horizon": "0s",
            "scenario_threads": 1,
            "settings": settings or {},
            **fields,
        }
        self.write_config(node_count)
        if has_network_faults:
            self.network = Network([7000 + x for x in range(node_count)])

    def __enter__(self):
        return self

    def __exit__(self, *exception):
        for child in self.children:
            child.kill()
            child.wait()
        self.kill_nodes(list(self.processes))
        for disk in self.disks.values():
            with contextlib.suppress(subprocess.CalledProcessError):
                disk.unmount()
        if log_directory := get_option("logs", ""):
            Path(log_directory).mkdir(parents=True, exist_ok=True)
            for path in self.directory.glob("*.log"):
                shutil.copy(path, log_directory)

    def write_config(self, node_count):
        self.nodes = list(range(node_count))
        self.urls = [f"http://127.0.0.1:{8000 + x}" for x in self.nodes]
        self.config_path.write_text(
            json.dumps(
                {
                    "format": 1,
                    "plant": "plant.json",
                    "data_dir": "node-{index}",
                    "nodes": [
                        {"address": f"127.0.0.1:{7000 + x}", "url": self.urls[x]}
                        for x in self.nodes
                    ],
                    **self.fields,
                }
            )
        )

    def add_disk(self, node, size_bytes):
        data_directory = self.directory / f"node-{node}"
        data_directory.mkdir(exist_ok=True)
        self.disks[node] = LoopDisk(
            self.directory / f"disk-{node}", data_directory, size_bytes
        )

    def read_log(self, node):
        return (self.directory / f"node-{node}.log").read_text(errors="replace")

    def search_logs(self, pattern, nodes=range(5)):
        """Returns the matching log records of `nodes`, ordered by time."""
        return sorted(
            line
            for node in nodes
            for line in self.read_log(node).splitlines()
            if re.search(pattern, line)
        )

    def create_cluster(self):
        self.start_nodes(self.nodes)
        run_twinwarp("cluster", "init", "--config", self.config_path, timeout=120)

    def start_nodes(self, nodes, **environment):
        for node in nodes:
            command = [BINARY, "node", "--config", self.config_path, "--node", node]
            with (self.directory / f"node-{node}.log").open("ab") as log:
                self.processes[node] = subprocess.Popen(
                    list(map(str, command)),
                    stdout=log,
                    stderr=log,
                    group=get_group_id(node),
                    env={**os.environ, **environment},
                )

    def signal_nodes(self, nodes, signal_number):
        for node in nodes:
            self.processes[node].send_signal(signal_number)

    def kill_nodes(self, nodes, signal_number=signal.SIGKILL):
        self.signal_nodes(nodes, signal_number)
        for node in nodes:
            self.processes.pop(node).wait()

    def list_exited_nodes(self):
        return [node for node, x in self.processes.items() if x.poll() is not None]

    def start_command(self, *arguments):
        """Starts a twinwarp command that ends with the cluster at the latest."""
        with (self.directory / "commands.log").open("ab") as log:
            self.children.append(
                subprocess.Popen(
                    list(map(str, [BINARY, *arguments])),
                    stdout=subprocess.PIPE,
                    stderr=log,
                )
            )
        return self.children[-1]

    def start_feed(self, rate, *options):
        urls = [f"--url={url}" for url in self.urls[:5]]
        return self.start_command(
            "feed", *urls, f"--rate={rate}", "--json", "--lag-interval=0s", *options
        )

    def run_command(self, node, *arguments, timeout=400):
        return run_twinwarp(
            *arguments, "--url", self.urls[node], check=False, timeout=timeout
        )

    def try_request(self, node, method, path, body=None, timeout=5):
        """Returns None if the node does not answer."""
        try:
            return send_request(self.urls[node], method, path, body, timeout=timeout)
        except (OSError, HTTPException):
            return None

    def get_json(self, path, nodes=None, timeout=3):
        """Returns the first 200 answer of a running node, or None."""
        for node in nodes or sorted(self.processes)[:4]:
            response = self.try_request(node, "GET", path, timeout=timeout)
            if response and response.status == 200:
                return response.json
        return None

    def get_status(self, nodes=None):
        return wait_until(lambda: self.get_json("/v1/status", nodes, 5), 30)

    def get_commit_point(self, nodes=None):
        body = self.get_json("/v1/commit", nodes, timeout=0.5)
        return parse_time(body["commit_point"]) if body else None

    def wait_for_commit(self, time_ns, timeout, nodes=None):
        """Returns whether the commit point reaches `time_ns`."""
        try:
            return wait_until(
                lambda: (self.get_commit_point(nodes) or 0) >= time_ns, timeout
            )
        except TimeoutError:
            return False

    def wait_for_repair(self, timeout=60):
        result = self.run_command(
            min(self.processes), "cluster", "wait", f"--timeout={timeout}s"
        )
        if result.returncode != 0:
            raise TimeoutError(f"cluster wait: {result.stderr}")


def run_case(check):
    """Calls check(directory), which returns (holds, summary).

    --tmpfs keeps the data in memory, which excludes the sync latency of a shared disk.
    """
    uses_tmpfs = "--tmpfs" in sys.argv
    directory = tempfile.mkdtemp(prefix="twinwarp-")
    signal.signal(signal.SIGTERM, lambda *arguments: sys.exit(2))
    try:
        enter_private_namespaces()
        if uses_tmpfs:
            subprocess.run(["mount", "-t", "tmpfs", "tmpfs", directory], check=True)
        holds, summary = check(Path(directory))
    except Exception as error:
        traceback.print_exc()
        print(f"setup failed: {error}")
        sys.exit(2)
    finally:
        if uses_tmpfs:
            subprocess.run(["umount", "--lazy", directory])
        shutil.rmtree(directory, ignore_errors=True)
    print(summary)
    sys.exit(0 if holds else 1)
