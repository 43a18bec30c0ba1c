"""Commit resumes although a node that runs cannot write or cannot transfer a tail."""

import random
import time

import pytest

from end_to_end.faults.test_recovery_faults import (  # noqa: F401
    find_sensor,
    post_batch,
    run_scenario,
)
from harness.client import SECOND
from harness.faults import list_outbound_links, partition_nodes
from harness.markers import requires_virtual_devices
from local_cluster import run_twinwarp, wait_until

pytestmark = [requires_virtual_devices, pytest.mark.long_running]
FAULTY_NODE = 3


def fill_tail(cluster, reading_count):
    """Stores readings that stay in a tail of which FAULTY_NODE is the primary."""
    sensor = find_sensor(cluster, [3, 4, 0])["name"]
    start_time = time.time_ns() + 40 * SECOND
    generator = random.Random(1)
    readings = [
        {"sensor": sensor, "time": start_time + index, "value": generator.random()}
        for index in range(reading_count)
    ]
    assert post_batch(cluster, {"readings": readings}, node=0).status == 200


def test_a_node_with_an_mtu_mismatch_is_left_out(run_scenario):  # noqa: F811
    def scenario(cluster):
        fill_tail(cluster, 1000)
        cluster.kill_nodes([FAULTY_NODE])
        cluster.wait_for_commit(time.time_ns())
        links = list_outbound_links(cluster, [FAULTY_NODE])
        with cluster.network.drop_large_packets(links + [x[::-1] for x in links]):
            cluster.start_node(FAULTY_NODE)
            wait_until(
                lambda: "cannot exchange data"
                in str(cluster.get_json("/v1/status")["warnings"]),
                60,
            )
            cluster.wait_for_commit(time.time_ns())
        cluster.wait_until_repaired()

    run_scenario(scenario, cuts_links=True)


def test_a_node_that_cannot_connect_to_a_peer_stops_nothing(run_scenario):  # noqa: F811
    def scenario(cluster):
        coordinator = cluster.get_status()["coordinator"]
        node = (coordinator - 1) % cluster.node_count
        cluster.kill_nodes([node, (node - 2) % cluster.node_count])
        cluster.wait_for_commit(time.time_ns(), coordinator)
        with cluster.network.drop_connection_requests([(node, coordinator)]):
            cluster.start_node(node)
            # Covers the attempt to join. A request for status would open the lane.
            cluster.wait_for_commit(time.time_ns() + 6 * SECOND, coordinator)

    run_scenario(scenario, node_count=6, cuts_links=True)


def test_a_cold_start_reads_a_disk_that_takes_no_write(run_scenario):  # noqa: F811
    def scenario(cluster):
        # The first writes after a restart may fit the last block of the log.
        for _ in range(4):
            cluster.kill_nodes(cluster.indices)
            cluster.disks[FAULTY_NODE].fill_disk(0)
            cluster.start_nodes(cluster.indices)
            cluster.wait_for_commit(time.time_ns())
        assert "No space left" in cluster.read_node_log(FAULTY_NODE)

    run_scenario(scenario, cuts_links=True)


def test_a_cut_within_the_failure_timeout_evicts_no_node(run_scenario):  # noqa: F811
    def scenario(cluster):
        url_option = f"--url={cluster.url}"
        run_twinwarp("cluster", "set", url_option, "--failure-timeout=2m")
        cluster.wait_for_commit(time.time_ns())
        cluster.wait_until_repaired()
        log_size = len(cluster.read_node_log(FAULTY_NODE))
        with partition_nodes(cluster, [FAULTY_NODE]):
            # Exceeds the fixed timeouts of connections and appends.
            time.sleep(7)
            assert "suspected" not in cluster.read_node_log(FAULTY_NODE)[log_size:]
        cluster.wait_for_commit(time.time_ns())

    run_scenario(scenario, cuts_links=True)
