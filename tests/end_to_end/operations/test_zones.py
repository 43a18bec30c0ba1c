"""Zones in the configuration, in status and in the operator's commands."""

import json
import signal
import time

import pytest

from local_cluster import run_twinwarp, run_twinwarp_json, wait_until

OPTIONS = ("--forecast-horizon=0s", "--segment-duration=1s", "--grace-period=1s")
SURVIVABLE = {"survivable": True, "reason": None}


def wait_for_redundancy(cluster):
    return run_twinwarp_json("cluster", "wait", "--url", cluster.url)["zone_loss"]


def destroy_nodes(cluster, nodes):
    for node in nodes:
        cluster.kill_node(node)
        cluster.erase_node_disk(node)


def test_cold_start_continues_without_a_zone_that_is_declared_lost(start_cluster):
    cluster = start_cluster(*OPTIONS, "--zones=2", "--tiebreaker", node_count=7)
    zones = ["zone-0"] * 3 + ["zone-1"] * 3 + ["tiebreaker"]
    assert [node["zone"] for node in cluster.nodes] == zones
    assert wait_for_redundancy(cluster) == SURVIVABLE
    status = cluster.get_json("/v1/status")
    assert status["voters"] == [0, 1, 3, 4, 6]
    assert [node["zone"] for node in status["nodes"]] == zones
    expected = {"tiebreaker": True, "state": "active", "replica_count": 0}
    assert expected.items() <= status["nodes"][6].items()

    destroy_nodes(cluster, range(3))
    for node in range(3, 7):
        cluster.kill_node(node)
    # The remaining machines have a file from before the replacement of node 1.
    path = cluster.directory / "node-config.json"
    config_text = path.read_text()
    config = json.loads(config_text)
    config["nodes"][1]["zone"] = "former"
    path.write_text(json.dumps(config))
    cluster.start_node(3)
    path.write_text(config_text)
    for node in range(4, 7):
        cluster.start_node(node)
    declare = ("cluster", "declare-lost", "--url", cluster.urls[3])
    result = run_twinwarp(*declare, "--node=0", "--node=1", "--node=5", check=False)
    assert "the limit is two nodes, or one zone" in result.stderr
    result = run_twinwarp(*declare, "--node=2", "--node=5", check=False)
    assert "node 5 responds" in result.stderr
    assert "zone-1" in run_twinwarp(*declare, "--zone=west", check=False).stderr
    run_twinwarp(*declare, "--zone=zone-0")

    cluster.wait_for_commit(time.time_ns(), node=3)
    assert cluster.get_json("/v1/status", node=3)["lost_nodes"] == [0, 1, 2]
    output = run_twinwarp("status", "--url", cluster.urls[3], check=False).stdout
    assert 'not survivable: only the nodes [3, 4] vote outside zone "tie' in output
    for node in range(3):
        cluster.start_node(node)
    assert wait_for_redundancy(cluster) == SURVIVABLE


def test_running_cluster_adopts_zones(start_cluster):
    cluster = start_cluster(*OPTIONS, node_count=7)
    assert cluster.get_json("/v1/status")["zone_loss"] is None

    def set_zones(zones):
        path = cluster.directory / "node-config.json"
        config = json.loads(path.read_text())
        for node, zone in zip(config["nodes"], zones):
            node["zone"] = zone
        path.write_text(json.dumps(config))

    set_zones("aaabccb")
    cluster.kill_node(0)
    cluster.start_node(0)
    assert "restart the nodes in turn" in wait_for_redundancy(cluster)["reason"]
    cluster.run_command("restart")
    assert '"a" has the voters [0, 1, 2]' in wait_for_redundancy(cluster)["reason"]

    destroy_nodes(cluster, [2])
    set_zones("aacbccb")
    cluster.start_node(2)
    assert wait_for_redundancy(cluster) == SURVIVABLE

    destroy_nodes(cluster, [2, 4, 5])
    cluster.wait_for_commit(time.time_ns())
    run_twinwarp("verify", "--url", cluster.url)


def test_restored_and_added_nodes_get_zones(start_cluster, tmp_path):
    original = start_cluster(*OPTIONS)
    run_twinwarp("backup", "--url", original.url, "--output", tmp_path / "backup")
    original.stop()
    cluster = start_cluster("--zones=3", node_count=8, backup=tmp_path / "backup")
    cluster.run_command("add-node")
    assert wait_for_redundancy(cluster) == SURVIVABLE
    status = cluster.get_json("/v1/status")
    assert status["voters"] == [0, 1, 3, 4, 6]
    assert status["nodes"][8]["zone"] == "zone-2"
    for lp in status["lps"]:
        assert {node // 3 for node in lp["replicas"]} == {0, 1, 2}

    def has_metric():
        response = cluster.send_request("GET", "/metrics", node=status["coordinator"])
        return b"twinwarp_cluster_zone_risk 0" in response.body

    wait_until(has_metric)
    destroy_nodes(cluster, range(3))
    cluster.wait_for_commit(time.time_ns(), node=8)
    run_twinwarp("verify", "--url", cluster.urls[8])


def test_wait_outlasts_the_failure_timeout_of_a_voter(start_cluster):
    cluster = start_cluster(*OPTIONS, "--zones=2", "--tiebreaker")
    run_twinwarp("cluster", "set", "--url", cluster.url, "--failure-timeout=2s")
    wait_until(lambda: cluster.get_json("/v1/status")["zone_loss"] == SURVIVABLE)
    cluster.signal_node(4, signal.SIGSTOP)
    try:
        command = ("cluster", "wait", "--url", cluster.url, "--timeout=1s")
        assert run_twinwarp(*command, check=False).returncode == 1
    finally:
        cluster.signal_node(4, signal.SIGCONT)


@pytest.mark.parametrize(
    ("options", "error"),
    [
        (["--zones=6"], "--zones=6 must not exceed --nodes=5"),
        (["--zones=3", "--tiebreaker"], "--tiebreaker requires --zones=2"),
    ],
)
def test_impossible_layout_is_refused(generated_plant, tmp_path, options, error):
    command = ("cluster", "up", "--data-dir", tmp_path, "--plant", generated_plant)
    assert error in run_twinwarp(*command, *options, check=False).stderr
