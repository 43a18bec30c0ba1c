"""A loopback cluster into which faults can be injected."""

import contextlib
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any, Iterable, Optional, Sequence

from harness.client import Client, Endpoints
from harness.disk import LoopDisk
from harness.network import Network, get_group_id
from local_cluster import (
    BINARY,
    LocalCluster,
    is_process_running,
    run_twinwarp,
    wait_until,
)

CONTROL_NODE_COUNT = 5
_MIN_CATCH_UP_LAG_SECONDS = 600
# A node first verifies its value files 10 s after its start.
_FIRST_VERIFICATION_SECONDS = 12


class FaultyCluster(LocalCluster):
    """Network and disk faults require virtualize_devices."""

    network: Network
    disks: list[LoopDisk]
    # Draws the details of compound faults.
    generator: random.Random
    # The program with which nodes are started.
    binary = BINARY
    # Set by each fault that damages a disk.
    has_latent_damage = False
    _has_virtual_devices = False
    # Each node's core, after pin_nodes.
    _node_cores: Sequence[int] = ()

    @property
    def endpoints(self) -> Endpoints:
        if "--tls" not in self.options:
            return Endpoints(self.urls)
        root = self.directory / "credentials"
        return Endpoints(self.urls, root / "tokens/admin.token", root / "ca.pem")

    @property
    def indices(self) -> list[int]:
        return list(range(self.node_count))

    def list_url_options(self, index: int) -> list[str]:
        """Returns the options with which a command reaches node `index`."""
        return [f"--url={self.urls[index]}", *self.endpoints.get_credential_options()]

    def get_data_directory(self, index: int) -> Path:
        return Path(self.nodes[index]["data_dir"])

    def wait_for_damage_detection(self) -> None:
        """A node restarts once it finds damage, and is faulty until then.

        Requires: the damaged nodes have been started.
        """
        if self.has_latent_damage:
            time.sleep(_FIRST_VERIFICATION_SECONDS)
        self.has_latent_damage = False

    def virtualize_devices(self, disk_size_bytes: Optional[int]) -> None:
        """Restarts each node on its own file system and under its own group ID.

        Without `disk_size_bytes`, only the network is virtual.
        Requires: enter_private_namespaces was called before the cluster started.
        """
        self.stop()
        self.network = Network([node["peer_port"] for node in self.nodes])
        self.disks = [
            LoopDisk(
                self.directory / "data" / f"disk-{index}.img",
                self.get_data_directory(index),
                disk_size_bytes,
            )
            for index in self.indices
            if disk_size_bytes
        ]
        self._has_virtual_devices = True
        self.start()
        self.wait_until_repaired(awaits_catch_up=False)

    def start(self) -> None:
        if self._has_virtual_devices:
            self.start_nodes(self.indices)
        else:
            super().start()

    def stop(self) -> None:
        super().stop()
        if self._has_virtual_devices:
            for disk in self.disks:
                disk.unmount()

    def run_command(self, name: str, *arguments: object) -> None:
        options = ("--data-dir", self.directory, *arguments)
        run_twinwarp("cluster", name, *options, binary=self.binary)

    def log_event(self, description: str) -> None:
        print(time.strftime("%T"), description, file=sys.stderr)

    def start_node(self, index: int, **environment: str) -> None:
        command = [self.binary, "cluster", "start-node", "--data-dir", self.directory]
        subprocess.run(
            [*map(str, command), "--node", str(index)],
            group=get_group_id(index) if self._has_virtual_devices else None,
            env={**os.environ, **environment},
            stdout=subprocess.DEVNULL,
            check=True,
        )
        if self._node_cores:
            self._pin_node(index)

    def pin_nodes(self, cores: Sequence[int]) -> None:
        """Restricts node i to `cores[i]`, also after start_node."""
        self._node_cores = cores
        for index in self.indices:
            self._pin_node(index)

    def _pin_node(self, index: int) -> None:
        for thread in os.listdir(f"/proc/{self.nodes[index]['process_group']}/task"):
            # A thread may exit meanwhile.
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), {self._node_cores[index]})

    def start_nodes(self, indices: Iterable[int]) -> None:
        for index in indices:
            self.start_node(index)

    def kill_nodes(self, indices: Iterable[int]) -> None:
        """Sends SIGKILL to all of `indices` before it waits for any."""
        groups = [self.nodes[index]["process_group"] for index in indices]
        for group in groups:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)
        wait_until(lambda: not any(map(is_process_running, groups)))

    def wait_until_paused(self, index: int) -> None:
        threads = Path(f"/proc/{self.nodes[index]['process_group']}/task")

        def is_paused() -> bool:
            # A thread may exit before the signal arrives.
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                paths = [thread / "status" for thread in threads.iterdir()]
                return all("State:\tT" in path.read_text() for path in paths)
            return False

        wait_until(is_paused)

    def get_status(self) -> Any:
        return Client(self.endpoints).get_json("/v1/status", timeout=20)

    def wait_until_repaired(
        self, timeout: float = 180, awaits_catch_up: bool = True
    ) -> None:
        """Waits until no node counts as faulty; a node that exited is an error.

        Without `awaits_catch_up`, status need not be healthy in the catch-up of a long
        `--initial-downtime`.
        """
        has_downtime = any("--initial-downtime" in str(x) for x in self.options)

        def is_repaired() -> bool:
            for node in self.nodes:
                if not is_process_running(node["process_group"]):
                    log = self.read_node_log(node["index"])[-2000:]
                    raise RuntimeError(f"node {node['index']} exited:\n{log}")
            status = self.get_status()
            is_catching_up = (
                not awaits_catch_up
                and has_downtime
                and status["confirmed"]
                and status["commit_lag_seconds"] > _MIN_CATCH_UP_LAG_SECONDS
            )
            return (
                (status["healthy"] or is_catching_up)
                and status["missing_segment_count"] == 0
                and len(status["voters"]) == CONTROL_NODE_COUNT
                and all(node["state"] == "active" for node in status["nodes"])
            )

        # A status can predate the detection of a fault.
        client = Client(self.endpoints)
        for index in self.indices:
            wait_until(lambda: _can_confirm_commit(client, index), timeout)
        try:
            wait_until(is_repaired, timeout)
        except TimeoutError as error:
            raise TimeoutError(f"no repair: status={self.get_status()}") from error


def _can_confirm_commit(client: Client, index: int) -> bool:
    client.node = index
    return client.send_request("GET", "/v1/commit").status == 200
