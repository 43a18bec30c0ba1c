"""Command-line options that select a running cluster or start a local one."""

import argparse
import contextlib
import os
import random
import shlex
import shutil
import signal
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Iterator, Optional

from harness.client import Client, Endpoints
from harness.faulty_cluster import FaultyCluster
from harness.network import enter_private_namespaces
from local_cluster import BINARY, run_twinwarp


@dataclass
class Deployment:
    endpoints: Endpoints
    # For logs and records.
    directory: Path
    plant: Optional[Path]
    # None if the cluster was already running.
    cluster: Optional[FaultyCluster]


def add_deployment_options(parser: argparse.ArgumentParser, remote: bool) -> None:
    parser.add_argument("--output", type=Path, help="keeps logs and records here")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--plant", type=Path, help="default: a generated plant")
    group = parser.add_argument_group("local cluster")
    group.add_argument("--nodes", type=int, default=5)
    group.add_argument("--objects", type=int, default=60000)
    group.add_argument("--lps", type=int, default=400)
    group.add_argument("--generate-options", default="", help="for `generate`")
    group.add_argument("--lateness", default="0s")
    group.add_argument("--cluster-options", default="", help="for `cluster up`")
    group.add_argument("--pin", action="store_true", help="each node to one core")
    parser.set_defaults(url=None, upgrade_from=None)
    if remote:
        group = parser.add_argument_group("running cluster")
        group.add_argument("--url", help="of any node; the others are discovered")
        group.add_argument("--token-file", type=Path, help="an admin token")
        group.add_argument("--ca-file", type=Path)


@contextlib.contextmanager
def open_deployment(
    options: argparse.Namespace,
    disk_size_bytes: Optional[int] = None,
    has_virtual_network: bool = False,
) -> Iterator[Deployment]:
    """With `disk_size_bytes`, a local cluster gets virtual disks and network."""
    # Unwinds the stack, so that the nodes are stopped.
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("terminated"))
    with contextlib.ExitStack() as stack:
        directory = options.output or Path(
            stack.enter_context(tempfile.TemporaryDirectory(prefix="twinwarp-"))
        )
        directory.mkdir(parents=True, exist_ok=True)
        if options.url:
            yield Deployment(_discover_nodes(options), directory, options.plant, None)
            return
        has_virtual_devices = has_virtual_network or disk_size_bytes
        if has_virtual_devices:
            enter_private_namespaces()
        cluster = _create_cluster(options, directory)
        stack.callback(shutil.rmtree, cluster.directory / "data", ignore_errors=True)
        stack.callback(cluster.stop)
        cluster.start()
        if has_virtual_devices:
            cluster.virtualize_devices(disk_size_bytes)
        if options.pin:
            _pin_nodes(cluster)
        yield Deployment(cluster.endpoints, directory, cluster.plant, cluster)


def _pin_nodes(cluster: FaultyCluster) -> None:
    """Gives each node a core of its own, and later clients the other cores."""
    cores = os.sched_getaffinity(0)
    if len(cores) <= cluster.node_count:
        sys.exit(f"--pin needs more than {cluster.node_count} cores")
    cluster.pin_nodes([cores.pop() for _ in cluster.indices])
    os.sched_setaffinity(0, cores)


def _discover_nodes(options: argparse.Namespace) -> Endpoints:
    credentials = (options.token_file, options.ca_file)
    routing = Client(Endpoints([options.url], *credentials)).get_json("/v1/routing")
    return Endpoints([node["url"] for node in routing["nodes"]], *credentials)


def _create_cluster(options: argparse.Namespace, directory: Path) -> FaultyCluster:
    plant = options.plant or directory / "plant.json"
    binary = options.upgrade_from or BINARY
    if not options.plant:
        run_twinwarp(
            *("generate", "--objects", options.objects, "--lps", options.lps),
            *("--seed", options.seed, "--output", plant),
            *shlex.split(options.generate_options),
            binary=binary,
        )
    (directory / "cluster").mkdir()
    cluster = FaultyCluster(
        directory / "cluster",
        plant,
        f"--lateness={options.lateness}",
        *shlex.split(options.cluster_options),
        node_count=options.nodes,
    )
    cluster.binary = binary
    cluster.generator = random.Random(options.seed)
    return cluster
