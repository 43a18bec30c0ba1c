"""Faults as context managers: entry injects the fault, and exit removes it."""

import contextlib
import random
import shutil
import signal
import subprocess
import time
from pathlib import Path
from typing import Callable, Iterator

from harness.disk import clear_directory, damage_files
from harness.faulty_cluster import FaultyCluster
from harness.network import Link
from harness.workers import Workers
from local_cluster import run_twinwarp

Injection = contextlib.AbstractContextManager[None]
Fault = Callable[[FaultyCluster, list[int]], Injection]


@contextlib.contextmanager
def kill_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    cluster.kill_nodes(nodes)
    yield
    cluster.start_nodes(nodes)


@contextlib.contextmanager
def kill_cluster(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    cluster.kill_nodes(nodes)
    yield
    cluster.start()


@contextlib.contextmanager
def pause_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    for node in nodes:
        cluster.signal_node(node, signal.SIGSTOP)
    try:
        yield
    finally:
        for node in nodes:
            cluster.signal_node(node, signal.SIGCONT)


@contextlib.contextmanager
def throttle_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Lets the nodes run for 10 ms in every 100 ms, like a 10% CPU quota."""

    def apply_throttle() -> None:
        with pause_nodes(cluster, nodes):
            time.sleep(0.09)

    with Workers() as workers:
        workers.start_periodic(apply_throttle, 0.1)
        yield


@contextlib.contextmanager
def step_clocks(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Restarts the nodes under libfaketime, then steps their wall clocks."""
    cluster.kill_nodes(nodes)
    for node in nodes:
        set_clock_offset(cluster, node, "+0")
        cluster.start_node(node, **create_clock_environment(cluster, node))
    time.sleep(1)
    for node in nodes:
        set_clock_offset(cluster, node, ["+1h", "-1h", "+20", "-20"][node % 4])
    time.sleep(1)
    yield
    for node in nodes:
        set_clock_offset(cluster, node, "+0")


def _get_clock_path(cluster: FaultyCluster, node: int) -> Path:
    return cluster.directory / f"clock-offset-{node}"


def create_clock_environment(cluster: FaultyCluster, node: int) -> dict[str, str]:
    """Returns the variables with which `node` follows set_clock_offset."""
    library = cluster.directory / "real_timerfd.so"
    if not library.exists():
        source = Path(__file__).with_name("real_timerfd.c")
        subprocess.run(["cc", "-shared", "-fPIC", source, "-o", library], check=True)
    return {
        "LD_PRELOAD": f"{library}:/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME_TIMESTAMP_FILE": str(_get_clock_path(cluster, node)),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def set_clock_offset(cluster: FaultyCluster, node: int, offset: str) -> None:
    path = _get_clock_path(cluster, node)
    new_path = path.with_suffix(".new")
    new_path.write_text(offset)
    new_path.replace(path)


@contextlib.contextmanager
def drain_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    def run_command(name: str) -> None:
        for node in nodes:
            options = cluster.list_url_options(node)
            run_twinwarp("cluster", name, *options, f"--node={node}")

    run_command("drain")
    yield
    run_command("undrain")


@contextlib.contextmanager
def wipe_disks(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    with kill_nodes(cluster, nodes):
        for node in nodes:
            clear_directory(cluster.get_data_directory(node))
        yield


@contextlib.contextmanager
def damage_disks(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    with kill_nodes(cluster, nodes):
        for node in nodes:
            damage_files(cluster.get_data_directory(node), random.Random(node))
        cluster.has_latent_damage = True
        yield


@contextlib.contextmanager
def restore_old_disks(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Restores each disk as it was at this fault's first use on that node."""
    copies = {node: cluster.directory / "data" / f"old-{node}" for node in nodes}
    for node, copy in copies.items():
        if not copy.exists():
            with pause_nodes(cluster, [node]):
                shutil.copytree(cluster.get_data_directory(node), copy)
            time.sleep(2)
    with wipe_disks(cluster, nodes):
        for node, copy in copies.items():
            shutil.copytree(copy, cluster.get_data_directory(node), dirs_exist_ok=True)
        yield


@contextlib.contextmanager
def fill_disks(
    cluster: FaultyCluster, nodes: list[int], free_bytes: int = 0
) -> Iterator[None]:
    for node in nodes:
        cluster.disks[node].fill_disk(free_bytes)
    yield
    for node in nodes:
        cluster.disks[node].free_disk_space()


@contextlib.contextmanager
def block_ingest(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Leaves the disks too full for readings, for longer than max_hold's default."""
    with fill_disks(cluster, nodes, free_bytes=30 << 20):
        time.sleep(13)
        yield


@contextlib.contextmanager
def freeze_disks(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for node in nodes:
            stack.enter_context(cluster.disks[node].freeze_disk())
        yield


def power_off_nodes(cluster: FaultyCluster, nodes: list[int]) -> None:
    """Kills the nodes and drops every write that they have not synced."""
    for node in nodes:
        cluster.signal_node(node, signal.SIGSTOP)
    for node in nodes:
        cluster.disks[node].drop_unsynced_writes()
    cluster.kill_nodes(nodes)
    for node in nodes:
        cluster.disks[node].unmount()
        cluster.disks[node].mount()


@contextlib.contextmanager
def cut_power(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    power_off_nodes(cluster, nodes)
    yield
    cluster.start_nodes(nodes)


def list_outbound_links(cluster: FaultyCluster, nodes: list[int]) -> list[Link]:
    return [(a, b) for a in nodes for b in cluster.indices if b not in nodes]


def drop_outbound(cluster: FaultyCluster, nodes: list[int]) -> Injection:
    return cluster.network.drop_packets(list_outbound_links(cluster, nodes))


def drop_inbound(cluster: FaultyCluster, nodes: list[int]) -> Injection:
    links = list_outbound_links(cluster, nodes)
    return cluster.network.drop_packets((b, a) for a, b in links)


def partition_nodes(cluster: FaultyCluster, nodes: list[int]) -> Injection:
    """Separates the nodes from the others; clients still reach both sides."""
    links = list_outbound_links(cluster, nodes)
    return cluster.network.drop_packets(links + [(b, a) for a, b in links])


def cut_one_link(cluster: FaultyCluster, nodes: list[int]) -> Injection:
    """Separates each node from its successor only."""
    links = [(node, (node + 1) % cluster.node_count) for node in nodes]
    return cluster.network.drop_packets(links + [(b, a) for a, b in links])


def drop_large_packets(cluster: FaultyCluster, nodes: list[int]) -> Injection:
    links = list_outbound_links(cluster, nodes)
    return cluster.network.drop_large_packets(links + [(b, a) for a, b in links])


@contextlib.contextmanager
def block_connections(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Restarts the nodes behind a firewall that lets them only accept connections."""
    cluster.kill_nodes(nodes)
    with cluster.network.drop_connection_requests(list_outbound_links(cluster, nodes)):
        cluster.start_nodes(nodes)
        yield


PROCESS_FAULTS: dict[str, Fault] = {
    "kill": kill_nodes,
    "pause": pause_nodes,
    "throttle": throttle_nodes,
    "clock-step": step_clocks,
    "drain": drain_nodes,
    "wipe": wipe_disks,
    "old-disk": restore_old_disks,
    "damage": damage_disks,
    "kill-all": kill_cluster,
}
# These require FaultyCluster.virtualize_devices.
DEVICE_FAULTS: dict[str, Fault] = {
    "partition": partition_nodes,
    "drop-inbound": drop_inbound,
    "drop-outbound": drop_outbound,
    "cut-link": cut_one_link,
    "full-disk": fill_disks,
    "all-disks-full": block_ingest,
    "frozen-disk": freeze_disks,
    "power-cut": cut_power,
}
# These also require it, and affect only some lanes of a link.
LANE_FAULTS: dict[str, Fault] = {
    "mtu": drop_large_packets,
    "firewall": block_connections,
}
# Unlike power-cut, power-loss spares the other nodes. It needs virtual devices too.
FAULTS = PROCESS_FAULTS | DEVICE_FAULTS | LANE_FAULTS | {"power-loss": cut_power}
WHOLE_CLUSTER_FAULTS = {"kill-all", "all-disks-full", "power-cut"}


def select_victims(cluster: FaultyCluster, generator: random.Random) -> list[int]:
    """Returns two nodes; often the coordinator, or two replicas of one LP."""
    status = cluster.get_status()
    coordinator = status["coordinator"]
    replica_sets = [lp["replicas"] for lp in status["lps"]]
    shared_sets = [replicas for replicas in replica_sets if coordinator in replicas]
    selection = generator.choice(["any", "replicas", "coordinator"])
    if selection == "any":
        return generator.sample(cluster.indices, 2)
    if selection == "replicas":
        return generator.sample(generator.choice(replica_sets), 2)
    replica_set = generator.choice(shared_sets or [cluster.indices])
    return [coordinator, generator.choice([x for x in replica_set if x != coordinator])]


def select_zone(cluster: FaultyCluster, generator: random.Random) -> list[int]:
    """Returns the nodes of one zone; often that of the coordinator."""
    coordinator = cluster.get_status()["coordinator"]
    candidates = [coordinator, generator.choice(cluster.indices)]
    zone = cluster.nodes[generator.choice(candidates)]["zone"]
    return [node["index"] for node in cluster.nodes if node["zone"] == zone]
