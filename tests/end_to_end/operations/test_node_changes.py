"""Adding, draining, replacing and restarting nodes while a feed runs."""

import json
import signal
import socket
import subprocess

from ingest_support import MIN_OUTAGE_SEQUENCE
from local_cluster import (
    BINARY,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
    wait_until,
)


def list_replica_holders(cluster):
    lps = cluster.get_json("/v1/status")["lps"]
    return {node for lp in lps for node in lp["replicas"]}


def kill_and_evict(cluster, index):
    cluster.kill_node(index)
    wait_until(
        lambda: cluster.get_json("/v1/status")["nodes"][index]["state"] == "evicted"
    )


def test_node_changes_under_load_lose_no_reading(start_cluster):
    cluster = start_cluster("--segment-duration", "2s")
    command = [BINARY, "feed", "--url", cluster.url, "--rate", "1000", "--json"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as feed:
        try:
            early = f"/v1/summary?at={cluster.get_commit_point()}"
            expected = cluster.get_json(early)

            cluster.run_command("add-node")
            run_twinwarp("cluster", "drain", "--url", cluster.url, "--node", 1)
            assert 1 not in list_replica_holders(cluster)
            assert 5 in list_replica_holders(cluster)

            cluster.kill_node(1)
            cluster.erase_node_disk(1)
            cluster.start_node(1)
            run_twinwarp("cluster", "undrain", "--url", cluster.url, "--node", 1)

            before = {node["process_group"] for node in cluster.nodes}
            cluster.run_command("restart")
            assert before.isdisjoint(node["process_group"] for node in cluster.nodes)
            commit_point = cluster.get_commit_point()
        finally:
            feed.send_signal(signal.SIGINT)
        report = json.load(feed.stdout)

    now = parse_time(cluster.get_json("/v1/status")["now"])
    cluster.wait_for_commit(now + 10**9)
    result = run_twinwarp_json("verify", "--url", cluster.urls[5])
    assert result["cluster_digest"] == result["replay_digest"]
    # The feed's closes are logged as outages.
    lines = cluster.send_until_decided("GET", "/v1/readings").body.splitlines()
    assert result["reading_count"] == len(lines)
    marks = [x for x in map(json.loads, lines) if x["sequence"] >= MIN_OUTAGE_SEQUENCE]
    assert all(x["value"] is None for x in marks)
    assert all(parse_time(x["time"]) > commit_point for x in marks)
    assert len(lines) - len(marks) == report["acknowledged"] > 0
    assert cluster.get_json(early, 5) == expected


def test_removed_node_does_not_block_maintenance(start_cluster):
    cluster = start_cluster(node_count=7)
    run_twinwarp("cluster", "drain", "--url", cluster.url, "--node", 5)
    kill_and_evict(cluster, 5)
    run_twinwarp("cluster", "wait", "--url", cluster.url)

    kill_and_evict(cluster, 6)
    command = ("cluster", "wait", "--url", cluster.url, "--timeout", "0s")
    assert run_twinwarp(*command, check=False).returncode == 1


def test_node_rejoins_at_another_port_while_the_others_run(start_cluster):
    cluster = start_cluster(node_count=10)
    old_port = cluster.nodes[7]["peer_port"]
    kill_and_evict(cluster, 7)
    with socket.create_server(("127.0.0.1", old_port)):
        cluster.start_node(7)
        assert cluster.nodes[7]["peer_port"] != old_port
        run_twinwarp("cluster", "wait", "--url", cluster.url, "--timeout", "1m")
    assert 7 in list_replica_holders(cluster)
