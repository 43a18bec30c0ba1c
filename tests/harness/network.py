"""Partitions and delay between the nodes of a loopback cluster.

Everything here changes only a private network namespace. Each node runs under a
group ID of its own, by which nftables identifies the connections that it opens.
"""

import contextlib
import ctypes
import fcntl
import os
import re
import select
import struct
import subprocess
import time
from collections import deque
from pathlib import Path
from typing import Callable, Iterable, Iterator

from harness.workers import Workers

# A sender and a receiver.
Link = tuple[int, int]

_CLONE_NEWNS = 0x00020000
_CLONE_NEWNET = 0x40000000
_TUNSETIFF = 0x400454CA
_IFF_TUN_NO_PI = 0x1001
_FIRST_GROUP_ID = 60000


def run_system_command(command: str, input_text: str = "") -> None:
    subprocess.run(command.split(), input=input_text, text=True, check=True)


def enter_private_namespaces() -> None:
    """Gives this thread and its future children their own network and mounts."""
    if ctypes.CDLL(None, use_errno=True).unshare(_CLONE_NEWNS | _CLONE_NEWNET):
        error = ctypes.get_errno()
        raise OSError(error, f"unshare needs CAP_SYS_ADMIN: {os.strerror(error)}")
    run_system_command("mount --make-rprivate /")
    run_system_command("ip link set lo up")


def get_group_id(node: int) -> int:
    return _FIRST_GROUP_ID + node


class Network:
    """Requires enter_private_namespaces, and nodes started with get_group_id."""

    def __init__(self, peer_ports: list[int]) -> None:
        self._peer_ports = peer_ports
        self._table_count = 0
        rules = [
            f"tcp flags == syn meta skgid {group_id} ct mark set {group_id}"
            for group_id in map(get_group_id, range(len(peer_ports)))
        ]
        self._add_table("filter hook output priority -160", rules)

    def drop_packets(
        self, links: Iterable[Link]
    ) -> contextlib.AbstractContextManager[None]:
        return self._apply_action("filter hook input priority 0", links, "drop")

    def drop_large_packets(
        self, links: Iterable[Link]
    ) -> contextlib.AbstractContextManager[None]:
        """Acts like an MTU mismatch, which pings pass and transfers do not."""
        action = "meta length > 1500 drop"
        return self._apply_action("filter hook input priority 0", links, action)

    def drop_connection_requests(
        self, links: Iterable[Link]
    ) -> contextlib.AbstractContextManager[None]:
        """Acts like a stateful firewall, which leaves the open lanes working."""
        action = "tcp flags == syn drop"
        return self._apply_action("filter hook input priority 0", links, action)

    @contextlib.contextmanager
    def delay_packets(self, links: Iterable[Link], delay: float) -> Iterator[None]:
        """Routes packets through a TUN device, which works without sch_netem."""
        with _open_delay_device() as device, Workers() as workers:
            workers.start_periodic(lambda: _relay_packets(device, delay, workers), 1)
            hook = "route hook output priority 0"
            with self._apply_action(hook, links, "meta mark set 1"):
                yield

    def limit_inbound_links(self, bit_rate: int, queue_bytes: int) -> None:
        """Gives each node a switch port, whose FIFO queue all its peers share."""
        commands = ["qdisc add dev lo root handle 1: htb"]
        rules = []
        for node, port in enumerate(self._peer_ports):
            name = f"1:{node + 1:x}"
            commands += [
                f"class add dev lo parent 1: classid {name} htb rate {bit_rate}"
                " quantum 1500",
                f"qdisc add dev lo parent {name} bfifo limit {queue_bytes}",
            ]
            action = f"meta priority set {name}"
            rules += [
                f"tcp dport {port} {action}",
                f"ct mark {get_group_id(node)} ct direction reply {action}",
            ]
        run_system_command("ip link set lo mtu 9000 gso_max_size 9000")
        run_system_command("tc -batch -", "\n".join(commands))
        self._add_table("filter hook output priority 0", rules)

    def start_counting_bytes(self) -> Callable[[], list[int]]:
        """Returns a function that lists the bytes that each node has sent since."""
        nodes = range(len(self._peer_ports))
        rules = [f"meta skgid {get_group_id(node)} counter" for node in nodes]
        table = self._add_table("filter hook output priority 0", rules)

        def list_sent_bytes() -> list[int]:
            text = subprocess.check_output(["nft", "list", "table", "ip", table])
            return [int(count) for count in re.findall(rb"bytes (\d+)", text)]

        return list_sent_bytes

    @contextlib.contextmanager
    def _apply_action(
        self, hook: str, links: Iterable[Link], action: str
    ) -> Iterator[None]:
        ports = self._peer_ports
        rules = []
        for sender, receiver in links:
            rules += [
                f"ct mark {get_group_id(sender)} tcp dport {ports[receiver]} {action}",
                f"ct mark {get_group_id(receiver)} tcp sport {ports[sender]} {action}",
            ]
        table = self._add_table(hook, rules)
        try:
            yield
        finally:
            run_system_command(f"nft delete table ip {table}")

    def _add_table(self, hook: str, rules: list[str]) -> str:
        self._table_count += 1
        name = f"faults{self._table_count}"
        lines = [f"table ip {name} {{", "chain rules {", f"type {hook};", *rules]
        run_system_command("nft -f -", "\n".join([*lines, "}", "}", ""]))
        return name


@contextlib.contextmanager
def _open_delay_device() -> Iterator[int]:
    """Yields a descriptor that receives the packets with firewall mark 1."""
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, _TUNSETIFF, struct.pack("16sH", b"delay", _IFF_TUN_NO_PI))
        for setting in ("route_localnet", "accept_local"):
            Path(f"/proc/sys/net/ipv4/conf/delay/{setting}").write_text("1")
        commands = """
            link set delay up mtu 65535 txqueuelen 10000
            route add default dev delay table 100
            rule add preference 20 lookup local
            rule add preference 10 fwmark 1 lookup 100
            rule delete preference 0
        """
        run_system_command("ip -batch -", commands)
        try:
            yield device.fileno()
        finally:
            commands = """
                rule add preference 0 lookup local
                rule delete preference 10
                rule delete preference 20
            """
            run_system_command("ip -batch -", commands)


def _relay_packets(device: int, delay: float, workers: Workers) -> None:
    packets: deque[tuple[float, bytes]] = deque()
    while packets or not workers.stop_event.is_set():
        timeout = max(0, packets[0][0] - time.monotonic()) if packets else delay
        if select.select([device], [], [], timeout)[0]:
            packets.append((time.monotonic() + delay, os.read(device, 65536)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])
