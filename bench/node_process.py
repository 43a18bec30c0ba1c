"""Kills, pauses and cuts off the process of one node."""

import abc
import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
from pathlib import Path
from typing import Collection, Iterator, Optional
from urllib.parse import urlsplit

from harness.faulty_cluster import FaultyCluster
from harness.network import run_system_command
from local_cluster import BINARY

_TABLE = "table ip twinwarp_cut"


@contextlib.contextmanager
def drop_port_packets(*urls: str, exempt_hosts: Collection[str] = ()) -> Iterator[None]:
    """Drops the TCP packets from and to the ports of `urls`.

    Packets between two of `exempt_hosts` pass.
    """
    addresses = ",".join({socket.gethostbyname(host) for host in exempt_hosts})
    exemption = f"ip saddr {{{addresses}}} ip daddr {{{addresses}}} accept\n"
    rules = (exemption if addresses else "") + "".join(
        f"tcp {field} {urlsplit(url).port} drop\n"
        for field in ("sport", "dport")
        for url in urls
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


class NodeProcess(abc.ABC):
    """A pause may overlap with any fault that another thread injects."""

    def __init__(self, process_id: int) -> None:
        self._lock = threading.Lock()
        # None while the node is killed.
        self._process_id: Optional[int] = process_id
        self._pause_count = 0

    def inject_fault(self, kind: str) -> contextlib.AbstractContextManager[None]:
        if kind == "cut":
            return self.drop_packets()
        return {"kill": self.kill_process, "pause": self.pause_process}[kind]()

    @contextlib.contextmanager
    def kill_process(self) -> Iterator[None]:
        self.destroy_process()
        yield
        process_id = self.start_process()
        with self._lock:
            self._process_id = process_id
            self._apply_pause_count()

    def destroy_process(self) -> None:
        with self._lock:
            self._process_id = None
        self.stop_process()

    @contextlib.contextmanager
    def pause_process(self) -> Iterator[None]:
        self._add_to_pause_count(1)
        try:
            yield
        finally:
            self._add_to_pause_count(-1)

    @abc.abstractmethod
    def drop_packets(self) -> contextlib.AbstractContextManager[None]:
        """Cuts off peers and clients. Needs root and nftables."""

    @abc.abstractmethod
    def start_process(self) -> int:
        """Returns the process ID."""

    @abc.abstractmethod
    def stop_process(self) -> None:
        """Sends SIGKILL, and waits for the exit."""

    def _add_to_pause_count(self, increment: int) -> None:
        with self._lock:
            self._pause_count += increment
            self._apply_pause_count()

    def _apply_pause_count(self) -> None:
        if self._process_id:
            signal_number = signal.SIGSTOP if self._pause_count else signal.SIGCONT
            os.kill(self._process_id, signal_number)


class StandaloneNodeProcess(NodeProcess):
    """The only node on this machine. Requires: all nodes have the same ports."""

    def __init__(self, config: Path, index: int) -> None:
        self._command = [str(BINARY), "node", f"--config={config}", f"--node={index}"]
        self._entry = json.loads(config.read_text())["nodes"][index]
        super().__init__(self.start_process())

    def drop_packets(self) -> contextlib.AbstractContextManager[None]:
        return drop_port_packets(self._entry["url"], "//" + self._entry["address"])

    def start_process(self) -> int:
        self._process = subprocess.Popen(self._command)
        return self._process.pid

    def stop_process(self) -> None:
        self._process.kill()
        self._process.wait()


class LocalNodeProcess(NodeProcess):
    """A node of a loopback cluster. A cut requires the cluster's virtual network."""

    def __init__(self, cluster: FaultyCluster, index: int) -> None:
        self._cluster, self._index = cluster, index
        super().__init__(self._get_process_id())

    @contextlib.contextmanager
    def drop_packets(self) -> Iterator[None]:
        cluster, index = self._cluster, self._index
        links = [(index, peer) for peer in cluster.indices if peer != index]
        links += [(peer, index) for _, peer in links]
        with cluster.network.drop_packets(links):
            with drop_port_packets(cluster.urls[index]):
                yield

    def start_process(self) -> int:
        self._cluster.start_node(self._index)
        return self._get_process_id()

    def stop_process(self) -> None:
        self._cluster.kill_node(self._index)

    def _get_process_id(self) -> int:
        return self._cluster.nodes[self._index]["process_group"]
