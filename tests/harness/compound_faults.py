"""Seeded combinations of faults that leave at most two machines faulty."""

import contextlib
import itertools
import shutil
import subprocess
import time
from pathlib import Path
from typing import Iterator, Optional

from harness.client import Client, get_time
from harness.disk import clear_directory, damage_blocks, damage_files
from harness.faults import (
    Fault,
    create_clock_environment,
    kill_nodes,
    pause_nodes,
    power_off_nodes,
    select_victims,
    set_clock_offset,
)
from harness.faulty_cluster import FaultyCluster
from harness.network import Link
from local_cluster import BINARY, run_twinwarp

_CLOCK_OFFSETS = ["+1h", "-60", "+30d", "-20", "+0.8", "-0.8", "+4", "-4"]
_DISK_FAULTS = ["old", "old", "empty", "damaged files", "damaged blocks"]


class FaultyMachine:
    """A node with a random disk fault, and possibly more. It counts as one fault."""

    def __init__(self, cluster: FaultyCluster, node: int, peers: list[int]) -> None:
        """`peers` are the nodes without a fault, of which one stays reachable."""
        generator = cluster.generator
        self.node = node
        self._cluster = cluster
        self._disk_fault = generator.choice([*_DISK_FAULTS, "intact"])
        self._clock_offset = generator.choice([*_CLOCK_OFFSETS, *["+0"] * 8])
        # Applies only to a cold start.
        self.is_lost = generator.random() < 0.3
        cut_count = generator.choice([0, generator.randrange(len(peers))])
        self.cut_links = [(node, peer) for peer in generator.sample(peers, cut_count)]
        self._old_disk: Optional[Path] = None
        if self._disk_fault == "old":
            self._old_disk = cluster.directory / "data" / f"snapshot-{node}"
            if not self._old_disk.exists() or generator.random() < 0.6:
                shutil.rmtree(self._old_disk, ignore_errors=True)
                with pause_nodes(cluster, [node]):
                    cluster.wait_until_paused(node)
                    shutil.copytree(cluster.get_data_directory(node), self._old_disk)

    def __str__(self) -> str:
        return (
            f"node={self.node} disk={self._disk_fault} clock={self._clock_offset} "
            f"is_lost={self.is_lost} cut_links={self.cut_links}"
        )

    def apply_disk_fault(self) -> None:
        """Requires: the node is stopped."""
        directory = self._cluster.get_data_directory(self.node)
        if self._disk_fault in ("old", "empty"):
            clear_directory(directory)
        if self._old_disk:
            shutil.copytree(self._old_disk, directory, dirs_exist_ok=True)
        if self._disk_fault == "damaged files":
            damage_files(directory, self._cluster.generator)
        if self._disk_fault == "damaged blocks":
            damage_blocks(directory, self._cluster.generator)
        self._cluster.has_latent_damage |= self._disk_fault.startswith("damaged")

    def start_node(self) -> None:
        set_clock_offset(self._cluster, self.node, self._clock_offset)
        environment = create_clock_environment(self._cluster, self.node)
        self._cluster.start_node(self.node, **environment)

    def correct_clock(self) -> None:
        set_clock_offset(self._cluster, self.node, "+0")


def _create_machines(
    cluster: FaultyCluster, victims: list[int]
) -> tuple[list[FaultyMachine], list[int]]:
    """Returns the faulty machines, and the nodes without a fault."""
    peers = [node for node in cluster.indices if node not in victims]
    machines = [FaultyMachine(cluster, node, peers) for node in victims]
    for machine in machines:
        cluster.log_event(str(machine))
    return machines, peers


def _cut_links(
    cluster: FaultyCluster, links: list[Link]
) -> contextlib.AbstractContextManager[None]:
    return cluster.network.drop_packets(links + [(b, a) for a, b in links])


def _sleep_randomly(cluster: FaultyCluster, max_duration: float) -> None:
    time.sleep(max_duration * cluster.generator.random() ** 3)


def wait_for_progress(cluster: FaultyCluster, node: int) -> None:
    """Raises TimeoutError unless the commit point reaches the present."""
    try:
        Client(cluster.endpoints, node).wait_for_commit(get_time())
    except TimeoutError as error:
        status = Client(cluster.endpoints, node).get_json("/v1/status")
        raise TimeoutError(f"the commit point is stalled: {status}") from error


@contextlib.contextmanager
def _drain_concurrently(cluster: FaultyCluster, peers: list[int]) -> Iterator[None]:
    """Drains one of `peers` in every second call. A drain is not a fault."""
    if cluster.generator.random() < 0.5:
        yield
        return
    node = cluster.generator.choice(peers)
    cluster.log_event(f"draining node={node}")
    options = [*cluster.list_url_options(node), f"--node={node}"]
    command = [str(BINARY), "cluster", "drain", *options]
    null = subprocess.DEVNULL
    with subprocess.Popen(command, stdout=null, stderr=null) as process:
        try:
            _sleep_randomly(cluster, 2)
            yield
        finally:
            process.kill()
    run_twinwarp("cluster", "undrain", *options)


def _boot_machines(cluster: FaultyCluster, machines: list[FaultyMachine]) -> None:
    """Starts all nodes but the lost ones, and restores late links, in any order."""
    generator = cluster.generator
    starts = {machine.node: machine for machine in machines}
    pairs = list(itertools.combinations(cluster.indices, 2))
    with contextlib.ExitStack() as cleanup:
        steps: list[int | contextlib.ExitStack] = list(cluster.indices)
        for _ in range(generator.randrange(3)):
            cut = cleanup.enter_context(contextlib.ExitStack())
            cut.enter_context(_cut_links(cluster, generator.sample(pairs, 5)))
            steps.append(cut)
        for step in generator.sample(steps, len(steps)):
            if not isinstance(step, int):
                step.close()
            elif step not in starts:
                cluster.start_node(step)
            elif not starts[step].is_lost:
                starts[step].start_node()
            _sleep_randomly(cluster, 3)


@contextlib.contextmanager
def start_cold(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Cuts the power, up to three times; two machines return faulty or are lost.

    The nodes restart with the program under test, which makes this an upgrade
    if they ran an earlier release.
    """
    generator = cluster.generator
    machines, peers = _create_machines(cluster, select_victims(cluster, generator))
    lost_options = [f"--node={x.node}" for x in machines if x.is_lost]
    running_nodes = peers + [x.node for x in machines if not x.is_lost]
    _sleep_randomly(cluster, 5)
    with _drain_concurrently(cluster, peers):
        with _cut_links(cluster, [link for x in machines for link in x.cut_links]):
            for index in range(generator.choice([1, 1, 2, 3])):
                _sleep_randomly(cluster, 3)
                cluster.log_event("power cut")
                power_off_nodes(cluster, running_nodes if index else nodes)
                cluster.binary = BINARY
                for machine in machines:
                    machine.apply_disk_fault()
                _boot_machines(cluster, machines)
                if lost_options:
                    options = cluster.list_url_options(generator.choice(peers))
                    command = ("cluster", "declare-lost", "--timeout=2m")
                    run_twinwarp(*command, *options, *lost_options)
            wait_for_progress(cluster, peers[0])
            for machine in machines:
                if machine.is_lost:
                    machine.start_node()
            yield
        for machine in machines:
            machine.correct_clock()


@contextlib.contextmanager
def interrupt_catch_up(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Cuts the power for some seconds, and again while the twin catches up."""
    generator = cluster.generator
    machines, peers = _create_machines(cluster, select_victims(cluster, generator))
    power_off_nodes(cluster, nodes)
    time.sleep(generator.uniform(6, 12))
    for _ in range(generator.randint(1, 3)):
        cluster.start_nodes(nodes)
        time.sleep(generator.uniform(0.5, 4))
        power_off_nodes(cluster, nodes)
        for machine in machines:
            machine.apply_disk_fault()
    cluster.start_nodes(nodes)
    wait_for_progress(cluster, peers[0])
    yield


@contextlib.contextmanager
def replace_machines(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Fails two machines three times, each as soon as `cluster wait` permits."""
    generator = cluster.generator
    for _ in range(3):
        machines, peers = _create_machines(cluster, select_victims(cluster, generator))
        with _drain_concurrently(cluster, peers):
            cluster.kill_nodes(machine.node for machine in machines)
            with _cut_links(cluster, [link for x in machines for link in x.cut_links]):
                for machine in machines:
                    machine.apply_disk_fault()
                    _sleep_randomly(cluster, 1)
                    machine.start_node()
                wait_for_progress(cluster, peers[0])
            for machine in machines:
                machine.correct_clock()
        cluster.wait_for_damage_detection()
        options = cluster.list_url_options(generator.choice(nodes))
        run_twinwarp("cluster", "wait", *options, "--timeout=2m")
    yield


@contextlib.contextmanager
def damage_running_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Damages blocks under two running nodes, and later restarts them."""
    victims = select_victims(cluster, cluster.generator)
    cluster.log_event(f"damaging nodes={victims}")
    for _ in range(3):
        for node in victims:
            with pause_nodes(cluster, [node]):
                cluster.wait_until_paused(node)
                damage_blocks(cluster.get_data_directory(node), cluster.generator)
        _sleep_randomly(cluster, 6)
    wait_for_progress(cluster, victims[0])
    cluster.has_latent_damage = True
    # The check after a restart finds the damage that is still latent.
    with kill_nodes(cluster, victims):
        yield


@contextlib.contextmanager
def change_link_cuts(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """Cuts changing subsets of two nodes' links; each must permit progress."""
    generator = cluster.generator
    victims = select_victims(cluster, generator)
    peers = [node for node in nodes if node not in victims]
    pairs = itertools.permutations(nodes, 2)
    links = [(a, b) for a, b in pairs if a in victims or b in victims]
    for _ in range(4):
        cut_links = generator.sample(links, generator.randint(1, len(links) // 2))
        cluster.log_event(f"cut_links={cut_links}")
        with cluster.network.drop_packets(cut_links):
            _sleep_randomly(cluster, 3)
            if generator.random() < 0.5:
                time.sleep(1)
                wait_for_progress(cluster, peers[0])
    yield


# Each takes all nodes, and requires FaultyCluster.virtualize_devices.
COMPOUND_FAULTS: dict[str, Fault] = {
    "cold-start": start_cold,
    "downtime": interrupt_catch_up,
    "replacements": replace_machines,
    "live-damage": damage_running_nodes,
    "changing-cuts": change_link_cuts,
}
