"""N3: `twinwarp cluster upgrade`, while two machines fail."""

import contextlib
import filecmp
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Iterator

from harness.client import Client
from harness.faults import kill_nodes, pause_nodes, select_victims, wipe_disks
from harness.faulty_cluster import FaultyCluster
from local_cluster import BINARY, run_twinwarp

# Differs from BINARY only in its wire version.
NEXT_BINARY = BINARY.with_name("twinwarp_next")


def _install_other_program(cluster: FaultyCluster) -> None:
    """At first, also restarts the cluster from a path that can be overwritten."""
    program = cluster.directory / "data" / "twinwarp"
    if cluster.binary != program:
        cluster.kill_nodes(cluster.indices)
        cluster.binary = shutil.copy(BINARY, program)
        cluster.start()
        cluster.wait_until_repaired(awaits_catch_up=False)
    source = NEXT_BINARY if filecmp.cmp(program, BINARY) else BINARY
    program.unlink()
    shutil.copy(source, program)


def _list_wire_versions(cluster: FaultyCluster) -> set[int]:
    clients = (Client(cluster.endpoints, node) for node in cluster.indices)
    return {client.get_json("/v1/node")["wire_version"] for client in clients}


@contextlib.contextmanager
def upgrade_nodes(cluster: FaultyCluster, nodes: list[int]) -> Iterator[None]:
    """The victims fail before, in or after the switch. A failed command is repeated."""
    generator = cluster.generator
    _install_other_program(cluster)
    old_versions = _list_wire_versions(cluster)
    victims = select_victims(cluster, generator)[: generator.randint(0, 2)]
    fault = generator.choice([kill_nodes, pause_nodes, wipe_disks])
    peer = generator.choice([node for node in nodes if node not in victims])
    command = ("cluster", "upgrade", *cluster.list_url_options(peer), "--timeout=1m")
    cluster.log_event(f"upgrading with {fault.__name__} nodes={victims}")
    with ThreadPoolExecutor() as pool:
        upgrade = pool.submit(run_twinwarp, *command, check=False)
        time.sleep(generator.random() ** 2)
        with fault(cluster, victims):
            time.sleep(generator.choice([0, 2, 14]))
    if upgrade.result().returncode != 0:
        cluster.log_event(upgrade.result().stderr)
        run_twinwarp(*command)
    yield
    cluster.wait_until_repaired(awaits_catch_up=False)
    if old_versions & _list_wire_versions(cluster):
        raise RuntimeError(f"a node still has wire_version={old_versions}")
