"""Directed faults on real processes: nothing confirmed is lost, at any timing."""

import contextlib
import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness.client import SECOND
from harness.disk import clear_directory
from harness.faults import pause_nodes
from harness.faulty_cluster import FaultyCluster
from harness.markers import requires_virtual_devices
from harness.network import enter_private_namespaces
from local_cluster import parse_time, run_twinwarp, wait_until

pytestmark = pytest.mark.long_running

# The grace period is short, so that a test can outlast it several times.
OPTIONS = ("--forecast-horizon=0s", "--grace-period=500ms", "--max-hold=10m")
CLOCK_AHEAD = {
    "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
    "FAKETIME": "+1h",
    "FAKETIME_DONT_FAKE_MONOTONIC": "1",
}


@pytest.fixture
def run_scenario(tmp_path, generated_plant):
    """run_scenario(scenario, *options, node_count=5, cuts_links=False)."""

    def run_in_thread(scenario, options, node_count, cuts_links):
        if cuts_links:
            enter_private_namespaces()
        cluster = FaultyCluster(
            tmp_path / "cluster",
            generated_plant,
            *OPTIONS,
            *options,
            node_count=node_count,
        )
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(shutil.rmtree, cluster.directory / "data", True)
            cleanup.callback(cluster.check_for_crashes)
            cleanup.callback(cluster.stop)
            cluster.start()
            if cuts_links:
                cluster.virtualize_devices(1 << 30)
            cluster.wait_until_repaired()
            scenario(cluster)

    def run(scenario, *options, node_count=5, cuts_links=False):
        # The namespaces end with the thread.
        with ThreadPoolExecutor(1) as executor:
            arguments = (scenario, options, node_count, cuts_links)
            executor.submit(run_in_thread, *arguments).result()

    return run


def find_sensor(cluster, replicas, kind="analog"):
    """Returns a sensor of an LP whose replicas are `replicas`."""
    lps = [x["index"] for x in cluster.get_status()["lps"] if x["replicas"] == replicas]
    sensors = cluster.get_json("/v1/sensors")["sensors"]
    return next(x for x in sensors if x["lp"] in lps and x["kind"] == kind)


def post_batch(cluster, batch, node=3):
    return cluster.send_until_decided("POST", "/v1/readings", batch, node=node)


def copy_disk(cluster, node):
    copy = cluster.directory / "data" / f"copy-{node}"
    with pause_nodes(cluster, [node]):
        wait_until(lambda: is_stopped(cluster.nodes[node]["process_group"]))
        shutil.copytree(cluster.get_data_directory(node), copy)
    return copy


def is_stopped(process_id):
    with open(f"/proc/{process_id}/status") as status:
        return "State:\tT" in status.read()


def cut_power(cluster, old_disks):
    for node in cluster.indices:
        cluster.signal_node(node, signal.SIGSTOP)
    cluster.kill_nodes(cluster.indices)
    for node, copy in old_disks.items():
        clear_directory(cluster.get_data_directory(node))
        shutil.copytree(copy, cluster.get_data_directory(node), dirs_exist_ok=True)


def cut_links(cluster, *pairs):
    return cluster.network.drop_packets([*pairs, *(pair[::-1] for pair in pairs)])


def lose_readings_on_node_0(cluster, replicas):
    """Cuts the power; node 0 returns without the 100 readings that this returns."""
    sensor = find_sensor(cluster, replicas)["name"]
    # A silent holding source stops the commit point, so the old disk looks current.
    watermark = time.time_ns()
    post_batch(cluster, {"source": "gateway", "watermark": watermark, "readings": []})
    cluster.wait_for_commit(watermark)
    old_disk = copy_disk(cluster, 0)
    # On a busy machine, the pause may have evicted node 0.
    wait_until(
        lambda: replicas in [lp["replicas"] for lp in cluster.get_status()["lps"]]
    )
    start = time.time_ns()
    readings = [{"sensor": sensor, "time": start + x, "value": x} for x in range(100)]
    assert post_batch(cluster, {"readings": readings}).status == 200
    cut_power(cluster, {0: old_disk})
    return readings


def assert_waiting(cluster, awaited_nodes, node=3):
    def is_waiting():
        return cluster.get_json("/v1/status", node)["awaited_nodes"] == awaited_nodes

    wait_until(is_waiting)
    time.sleep(3)
    wait_until(is_waiting)
    assert cluster.send_request("GET", "/v1/commit", node=node).status == 503


def assert_in_history(cluster, readings, node=3):
    cluster.send_until_decided("DELETE", "/v1/sources/gateway", node=node)
    cluster.wait_for_commit(readings[-1]["time"], node)
    path = f"/v1/readings?from={readings[0]['time'] - 1}&to={readings[-1]['time']}"
    lines = cluster.send_until_decided("GET", path, node=node).body.splitlines()
    assert [json.loads(x)["value"] for x in lines] == [x["value"] for x in readings]
    run_twinwarp("verify", "--url", cluster.urls[node])


def test_old_disk_waits_for_machines_that_boot_slowly(run_scenario):
    def scenario(cluster):
        readings = lose_readings_on_node_0(cluster, [0, 1, 2])
        cluster.start_nodes([0, 3, 4])
        assert_waiting(cluster, [1, 2])
        cluster.start_nodes([1, 2])
        assert_in_history(cluster, readings)

    run_scenario(scenario)


def test_lost_control_nodes_set_their_data_aside_when_they_return(run_scenario):
    def scenario(cluster):
        digest_time = cluster.get_commit_point()
        summary = cluster.get_json(f"/v1/summary?at={digest_time}")
        cut_power(cluster, {})
        cluster.start_nodes([0, 3, 4])
        assert_waiting(cluster, [1, 2])
        declare = ("cluster", "declare-lost", "--url", cluster.urls[3])
        refusal = run_twinwarp(*declare, "--node", 4, check=False)
        assert refusal.returncode != 0 and "node 4 responds" in refusal.stderr

        run_twinwarp(*declare, "--node", 1, "--node", 2)
        cluster.wait_for_commit(time.time_ns(), 3)
        assert cluster.get_status()["lost_nodes"] in ([1, 2], [2, 1])

        cluster.start_nodes([1, 2])
        run_twinwarp("cluster", "wait", "--url", cluster.urls[3])
        assert cluster.get_status()["lost_nodes"] == []
        for node in (1, 2):
            assert len(list(cluster.get_data_directory(node).glob("lost-*"))) == 1
            assert cluster.get_json(f"/v1/summary?at={digest_time}", node) == summary

    run_scenario(scenario)


@requires_virtual_devices
@pytest.mark.parametrize("is_declared_lost", [False, True])
def test_dead_machine_and_old_disk_behind_a_cut_link(run_scenario, is_declared_lost):
    def scenario(cluster):
        readings = lose_readings_on_node_0(cluster, [5, 6, 0])
        with cut_links(cluster, (0, 5)):
            cluster.start_nodes([0, 1, 2, 3, 4, 5])
            assert_waiting(cluster, [6])
            if is_declared_lost:
                url = cluster.urls[3]
                run_twinwarp("cluster", "declare-lost", "--url", url, "--node", 6)
            else:
                cluster.start_node(6)
            assert_in_history(cluster, readings)

    run_scenario(scenario, node_count=7, cuts_links=True)


@requires_virtual_devices
def test_node_without_a_link_to_the_coordinator_declares_a_loss(run_scenario):
    def scenario(cluster):
        cut_power(cluster, {})
        cluster.start_nodes([0, 1, 2, 3, 4, 5])
        assert_waiting(cluster, [6])
        # Only the coordinator of the blocked recovery logs this.
        logs = {node: cluster.read_node_log(node) for node in range(5)}
        links = [(5, node) for node, log in logs.items() if "waits for nodes" in log]
        assert links
        with cut_links(cluster, *links):
            command = ("cluster", "declare-lost", "--timeout=1m", "--node=6")
            run_twinwarp(*command, "--url", cluster.urls[5])
            cluster.wait_for_commit(time.time_ns())

    run_scenario(scenario, node_count=7, cuts_links=True)


@requires_virtual_devices
def test_late_switch_changes_no_committed_answer(run_scenario):
    def scenario(cluster):
        sensor = find_sensor(cluster, [3, 4, 0])
        old_disk = copy_disk(cluster, 0)
        cluster.wait_until_repaired()
        coordinator = cluster.get_status()["coordinator"]
        # The voters 1 and 2 learn of each commit point last.
        with cluster.network.delay_packets([(coordinator, 1), (coordinator, 2)], 0.025):
            previous = cluster.get_commit_point(coordinator)
            while (reported := cluster.get_commit_point(coordinator)) == previous:
                pass
            path = f"/v1/objects/{sensor['object']}?at={reported}"
            answer = cluster.get_json(path, coordinator)
            cut_power(cluster, {0: old_disk})
        with cut_links(cluster, *((a, b) for a in (3, 4) for b in range(a))):
            cluster.start_nodes(cluster.indices)
            assert_waiting(cluster, [3, 4], node=1)
        assert cluster.get_commit_point(1) >= reported
        reading = {"sensor": sensor["name"], "time": reported, "value": 1}
        refusals = post_batch(cluster, {"readings": [reading]}).json["refused"]
        assert [refusal["code"] for refusal in refusals] == ["too_late"]
        assert cluster.get_json(path, 3) == answer

    run_scenario(scenario, cuts_links=True)


def test_two_wrong_clocks_at_a_cold_start_finalize_no_future(run_scenario):
    def scenario(cluster):
        cut_power(cluster, {})
        for node in (0, 1):
            cluster.start_node(node, **CLOCK_AHEAD)
        cluster.start_node(2)
        assert_waiting(cluster, [3, 4], node=2)
        cluster.start_nodes([3, 4])
        cluster.wait_for_commit(time.time_ns() + SECOND, 2)
        assert cluster.get_commit_point(2) < time.time_ns()

    run_scenario(scenario)


def test_max_disorder_through_a_wrong_clock_keeps_the_hold(run_scenario):
    def scenario(cluster):
        cluster.kill_nodes([4])
        cluster.start_node(4, **CLOCK_AHEAD)
        cluster.wait_until_repaired()
        heartbeat = {"source": "gateway", "max_disorder": "100ms", "readings": []}
        assert post_batch(cluster, heartbeat, node=4).status == 200
        heartbeat_time = time.time_ns()
        time.sleep(3)
        (source,) = cluster.get_status()["sources"]
        assert source["holding"] and parse_time(source["watermark"]) < heartbeat_time
        assert cluster.get_commit_point() < heartbeat_time

    run_scenario(scenario)


def test_commit_point_in_write_responses_never_falls(run_scenario):
    def scenario(cluster):
        names = [x["name"] for x in cluster.get_json("/v1/sensors")["sensors"]]
        commit_points = []
        for name in names[::3]:
            reading = {"sensor": name, "time": time.time_ns(), "value": 0}
            for readings in ([reading], []):
                response = post_batch(cluster, {"readings": readings})
                commit_points.append(parse_time(response.json["commit_point"]))
        assert commit_points == sorted(commit_points)
        assert commit_points[0] < commit_points[-1]

    run_scenario(scenario, "--lateness=0s")


@requires_virtual_devices
def test_three_connected_nodes_commit_under_two_partial_cuts(run_scenario):
    def scenario(cluster):
        coordinator = cluster.get_status()["coordinator"]
        a, b, c, d = [(coordinator + offset) % 5 for offset in (1, 2, 3, 4)]
        sensor = find_sensor(cluster, [2, 3, 4])["name"]
        with cut_links(cluster, (coordinator, a), (coordinator, c), (d, b)):
            cluster.wait_for_commit(time.time_ns() + 3 * SECOND, a)
            reading = {"sensor": sensor, "time": time.time_ns() + SECOND, "value": 1}
            assert post_batch(cluster, {"readings": [reading]}, node=a).status == 200
            assert_in_history(cluster, [reading], node=a)

    run_scenario(scenario, cuts_links=True)


def test_tail_larger_than_the_send_queues_is_recovered(run_scenario):
    def scenario(cluster):
        status = cluster.get_status()
        sensors = cluster.get_json("/v1/sensors")["sensors"]
        sensor = next(x for x in sensors if x["kind"] == "body_id")
        primary, *backups = status["lps"][sensor["lp"]]["replicas"]
        start = time.time_ns()
        post_batch(cluster, {"source": "gateway", "watermark": start, "readings": []})
        # Two copies take 30 MB, and the send queues hold 16 MiB.
        readings = [
            {"sensor": sensor["name"], "time": start + 1 + x, "value": f"W{x:029d}"}
            for x in range(360_000)
        ]
        for first in range(0, len(readings), 10_000):
            batch = {"readings": readings[first : first + 10_000]}
            assert post_batch(cluster, batch, primary).status == 200
        cluster.kill_nodes(backups)
        assert_in_history(cluster, readings, primary)
        assert "queues exceed" not in cluster.read_node_log(primary)

    run_scenario(scenario, "--memory-budget=64MiB")
