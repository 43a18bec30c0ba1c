"""The injected disk and network faults must take effect."""

import errno
import os
import socket
import subprocess
import sys
import time
import types
from concurrent.futures import ProcessPoolExecutor

import pytest

from harness.disk import LoopDisk
from harness.faults import create_clock_environment, set_clock_offset
from harness.markers import requires_virtual_devices
from harness.network import Network, enter_private_namespaces, get_group_id

pytestmark = requires_virtual_devices


def run_in_private_namespaces(function, *arguments):
    with ProcessPoolExecutor(1, initializer=enter_private_namespaces) as executor:
        return executor.submit(function, *arguments).result()


def create_disk(parent):
    directory = parent / "data"
    directory.mkdir()
    return LoopDisk(parent / "disk.img", directory, 64 << 20), directory / "log"


def read_after_power_cut(parent):
    disk, path = create_disk(parent)
    with path.open("wb", buffering=0) as file:
        file.write(b"synced")
        os.fsync(file.fileno())
        file.write(b" unsynced")
        disk.drop_unsynced_writes()
    disk.unmount()
    disk.mount()
    return path.read_bytes()


def test_power_cut_drops_only_unsynced_writes(tmp_path):
    assert run_in_private_namespaces(read_after_power_cut, tmp_path) == b"synced"


def write_to_full_disk(parent):
    disk, path = create_disk(parent)
    disk.fill_disk(free_bytes=0)
    path.write_bytes(bytes(64 << 10))


def test_full_disk_refuses_writes(tmp_path):
    with pytest.raises(OSError) as error:
        run_in_private_namespaces(write_to_full_disk, tmp_path)
    assert error.value.errno == errno.ENOSPC


def connect_nodes():
    """Returns the network, and each end of a connection from node 0 to node 1."""
    network = Network([1000, 1001])
    with socket.create_server(("127.0.0.1", 1001)) as listener:
        os.setegid(get_group_id(0))
        first = socket.create_connection(listener.getsockname())
        return network, [first, listener.accept()[0]]


def list_deliveries_while_dropping(link):
    network, sockets = connect_nodes()
    deliveries = []
    with network.drop_packets([link]):
        for sender, receiver in (sockets, reversed(sockets)):
            sender.send(b"x")
            receiver.settimeout(0.3)
            try:
                deliveries.append(receiver.recv(1) == b"x")
            except TimeoutError:
                deliveries.append(False)
    return deliveries


@pytest.mark.parametrize(
    "link, expected", [((0, 1), [False, True]), ((1, 0), [True, False])]
)
def test_drops_packets_in_one_direction(link, expected):
    assert run_in_private_namespaces(list_deliveries_while_dropping, link) == expected


def measure_delay(delay):
    network, (sender, receiver) = connect_nodes()
    receiver.settimeout(10)
    with network.delay_packets([(0, 1)], delay):
        start = time.monotonic()
        sender.send(b"x")
        receiver.recv(1)
        return time.monotonic() - start


def test_delays_packets():
    assert run_in_private_namespaces(measure_delay, 0.05) >= 0.05


def test_clock_offset_does_not_delay_a_timer_that_is_due(tmp_path):
    cluster = types.SimpleNamespace(directory=tmp_path)
    set_clock_offset(cluster, 0, "-3650d")
    script = """
import ctypes, select, time
libc = ctypes.CDLL(None)
timer = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
TFD_TIMER_ABSTIME = 1
libc.timerfd_settime(timer, TFD_TIMER_ABSTIME, (ctypes.c_long * 4)(0, 0, 0, 1), None)
print(len(select.select([timer], [], [], 5)[0]), int(time.time()))
"""
    environment = create_clock_environment(cluster, 0)
    output = subprocess.check_output([sys.executable, "-c", script], env=environment)

    expired_count, wall_seconds = map(int, output.split())
    assert expired_count == 1
    assert wall_seconds < time.time() - 3649 * 86400
