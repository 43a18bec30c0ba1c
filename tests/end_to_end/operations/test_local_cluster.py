"""`twinwarp cluster up`, `down` and `start-node`, and a node's own recovery."""

import json
import os
import resource
import shutil
import signal
import socket
import subprocess
import time

import pytest

from local_cluster import LocalCluster, is_process_running, run_twinwarp, wait_until


def get_failure_message(*arguments):
    result = run_twinwarp(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def commit_reading(cluster):
    """Returns a path whose answer includes a new reading, and that answer."""
    sensors = cluster.get_json("/v1/sensors")["sensors"]
    sensor = next(sensor for sensor in sensors if sensor["kind"] == "analog")
    time_ns = time.time_ns() + 10**9
    batch = {"readings": [{"sensor": sensor["name"], "time": time_ns, "value": 0.5}]}
    assert cluster.send_until_decided("POST", "/v1/readings", batch).status == 200
    cluster.wait_for_commit(time_ns)
    path = f"/v1/objects/{sensor['object']}?at={time_ns}"
    answer = cluster.get_json(path)
    assert answer["state"]["sensors"][sensor["name"]]["value"] == 0.5
    return path, answer


def test_restart_after_killing_every_node_with_a_port_taken(start_cluster):
    cluster = start_cluster()
    path, expected = commit_reading(cluster)
    before = cluster.nodes
    for node in before:
        assert os.getpgid(node["process_group"]) == node["process_group"]
        cluster.kill_node(node["index"])
    time.sleep(0.1)
    with socket.create_server(("127.0.0.1", before[1]["peer_port"])):
        cluster.start()
    assert cluster.nodes[1]["peer_port"] != before[1]["peer_port"]
    assert cluster.url == before[0]["url"]
    for index in range(5):
        assert cluster.get_json(path, index) == expected


def test_down_stops_paused_nodes_and_skips_a_reused_process_id(start_cluster):
    cluster = start_cluster()
    nodes = cluster.nodes
    cluster.signal_node(0, signal.SIGSTOP)
    cluster.kill_node(1)
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE, process_group=0) as other:
        edited = cluster.nodes
        edited[1]["process_group"] = other.pid
        (cluster.directory / "cluster.json").write_text(json.dumps({"nodes": edited}))
        cluster.stop()
        assert other.poll() is None
    wait_until(lambda: not any(is_process_running(n["process_group"]) for n in nodes))


def test_existing_directory_is_never_changed_or_recreated(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1)
    cluster.stop()
    other_plant = tmp_path / "plant.json"
    other_plant.write_text(cluster.plant.read_text() + " ")
    command = ("cluster", "up", "--data-dir", cluster.directory)
    for option, value, expected in [
        ("--plant", other_plant, f"--plant={other_plant} differs"),
        ("--nodes", 5, "--nodes=5 differs"),
        ("--seed", 9, "--seed=9 differs"),
        ("--lateness", "3s", "lateness=3s differs"),
        ("--max-hold", "3s", "was created with 10s; omit the option"),
    ]:
        assert expected in get_failure_message(*command, option, value)
    cluster.erase_node_disk(0)
    assert "every node is empty" in get_failure_message(*command)


@pytest.mark.parametrize(
    "options, expected",
    [
        (("--nodes", 3), "--nodes=3"),
        (("--lateness", "soon"), 'lateness="soon"'),
        (("--memory-budget", "1MiB"), 'memory_budget="1MiB"'),
    ],
)
def test_invalid_option_creates_nothing(generated_plant, tmp_path, options, expected):
    assert expected in get_failure_message(
        "cluster", "up", "--plant", generated_plant, "--data-dir", tmp_path, *options
    )
    assert not any(tmp_path.iterdir())


def test_node_answers_503_while_writes_fail_and_then_recovers(start_cluster):
    cluster = start_cluster(node_count=1)
    path, expected = commit_reading(cluster)
    process = cluster.nodes[0]["process_group"]
    original = resource.prlimit(process, resource.RLIMIT_FSIZE)
    resource.prlimit(process, resource.RLIMIT_FSIZE, (0, original[1]))
    wait_until(lambda: cluster.send_request("GET", "/v1/node").status == 503)
    response = cluster.send_request("GET", path)
    assert response.status == 503
    assert "File too large" in response.json["error"]["message"]
    time.sleep(1.5)  # Lets an attempt to reopen fail too.
    resource.prlimit(process, resource.RLIMIT_FSIZE, original)
    assert cluster.get_json(path) == expected
    assert "salvaging" not in cluster.read_node_log(0)


def test_genesis_of_another_format_is_refused(cluster):
    format_version_9_and_cluster_id = b"\x08\x09\x11" + b"\x01" * 8
    response = cluster.send_request(
        "POST", "/v1/cluster", format_version_9_and_cluster_id
    )
    assert response.status == 400
    assert "format_version=9" in response.json["error"]["message"]


def test_data_directory_belongs_to_one_process_and_one_index(start_cluster):
    cluster = start_cluster()
    config = cluster.directory / "node-config.json"
    assert "in use by another process" in get_failure_message(
        "node", "--config", config, "--node", 0
    )
    cluster.stop()
    cluster.erase_node_disk(1)
    shutil.copytree(cluster.nodes[0]["data_dir"], cluster.nodes[1]["data_dir"])
    assert "node 1 exited" in get_failure_message(
        "cluster", "start-node", "--data-dir", cluster.directory, "--node", 1
    )
    first_record = json.loads(cluster.read_node_log(0).splitlines()[0])
    assert set(first_record) == {"time", "level", "node", "message"}


def test_cluster_with_long_lateness_starts(tmp_path, generated_plant):
    with LocalCluster(tmp_path / "data", generated_plant, "--lateness=10m") as cluster:
        assert cluster.get_json("/v1/status")["settings"]["lateness"] == "10m"
        assert cluster.send_request("GET", "/v1/commit").status == 200
