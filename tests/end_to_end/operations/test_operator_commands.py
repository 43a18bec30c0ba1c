"""Commands that are interrupted, concurrent or refused, and what status reports."""

import contextlib
import http.server
import json
import os
import re
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import twinwarp
from end_to_end.backup.test_backup_integrity import PLANT, SECOND
from end_to_end.operations.test_deployment import Deployment
from local_cluster import BINARY, LocalCluster, run_twinwarp, wait_until


@pytest.fixture
def cleanup():
    with contextlib.ExitStack() as stack:
        yield stack


def test_concurrent_token_commands_all_take_effect(tmp_path, generated_plant, cleanup):
    deployment = Deployment(tmp_path, generated_plant, cleanup, node_count=1)

    def run_credentials(arguments):
        deployment.run_command("credentials", *arguments, "--offline")

    run_credentials(("add-token", "--name=deputy", "--role=admin"))
    names = ["admin", "ingest", "plan", "read"]
    for trial in range(5):
        commands = [("revoke-token", "--name", name) for name in names]
        names = [f"token-{trial}-{index}" for index in range(4)]
        commands += [("add-token", "--name", name, "--role=read") for name in names]
        with ThreadPoolExecutor(len(commands)) as pool:
            list(pool.map(run_credentials, commands))
        hashes = json.loads((deployment.credentials / "token-hashes.json").read_text())
        assert sorted(hashes["tokens"]) == ["deputy", *names]


def test_credentials_create_replaces_no_token(tmp_path, generated_plant, cleanup):
    deployment = Deployment(tmp_path, generated_plant, cleanup, node_count=1)
    expected = deployment.read_token("admin")
    (deployment.credentials / "token-hashes.json").unlink()
    result = deployment.run_command("credentials", "create", check=False)
    assert deployment.read_token("admin") == expected
    assert "has tokens but no token-hashes.json" in result.stderr


@pytest.mark.parametrize("owner_count", [1, 2])
def test_interrupted_init_is_finished(tmp_path, generated_plant, cleanup, owner_count):
    cluster = LocalCluster(tmp_path, generated_plant)
    cleanup.callback(cluster.stop)
    # No node can start, so `cluster up` only writes its configuration and genesis.
    (tmp_path / "logs").touch()
    with pytest.raises(RuntimeError):
        cluster.start()
    (tmp_path / "logs").unlink()
    for node in range(5):
        cluster.start_node(node)
    genesis = (tmp_path / "pending-genesis").read_bytes()
    for node in range(owner_count):
        assert cluster.send_request("POST", "/v1/cluster", genesis, node).status == 204
    expected = cluster.get_json("/v1/node")["cluster_id"]
    config = json.loads((tmp_path / "node-config.json").read_text())

    def run_init(**changes):
        path = tmp_path / "init.json"
        path.write_text(json.dumps(config | {"plant": str(generated_plant)} | changes))
        return run_twinwarp("cluster", "init", "--config", path, check=False)

    assert "another plant or configuration" in run_init(seed=7).stderr
    assert run_init().returncode == 0
    assert cluster.get_json("/v1/node", node=4)["cluster_id"] == expected

    # Three empty control nodes must not restart the history of the other two.
    run_twinwarp("cluster", "wait", "--url", cluster.url)
    cluster.stop()
    for node in range(5):
        if node >= 2:
            cluster.erase_node_disk(node)
        cluster.start_node(node)
    assert "already belongs to cluster" in run_init().stderr


def test_interrupted_local_restore_can_be_repeated(start_cluster, tmp_path, cleanup):
    backup, directory = tmp_path / "backup", tmp_path / "restored"
    run_twinwarp("backup", "--url", start_cluster(node_count=1).url, "--output", backup)
    # The restore blocks when it opens this file.
    path = backup / "segments/packs/0-0"
    path.rename(tmp_path / "file")
    os.mkfifo(path)
    command = [BINARY, "cluster", "up", "--backup", backup, "--data-dir", directory]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: list(directory.glob("*/node-0")))
        finally:
            process.kill()
    (tmp_path / "file").rename(path)

    cluster = cleanup.enter_context(LocalCluster(directory, None, "--backup", backup))
    run_twinwarp("verify", "--url", cluster.url)


def test_local_restore_replaces_a_config_without_data(start_cluster, tmp_path, cleanup):
    backup, directory = tmp_path / "backup", tmp_path / "restored"
    original = start_cluster(plant=PLANT, node_count=1)
    run_twinwarp("backup", "--url", original.url, "--output", backup)
    # The state after an interruption just before the restored data is renamed.
    (directory / "pending-data").mkdir(parents=True)
    shutil.copy(original.directory / "node-config.json", directory)
    result = run_twinwarp("cluster", "up", "--data-dir", directory, check=False)
    assert "has an interrupted restore" in result.stderr

    cluster = LocalCluster(directory, None, "--backup", backup, node_count=1)
    run_twinwarp("verify", "--url", cleanup.enter_context(cluster).url)
    cluster.stop()
    command = ("cluster", "up", "--backup", backup, "--data-dir", directory)
    assert "has a cluster" in run_twinwarp(*command, check=False).stderr


def test_local_restore_follows_a_failed_creation(start_cluster, tmp_path, cleanup):
    backup, directory = tmp_path / "backup", tmp_path / "restored"
    original = start_cluster(plant=PLANT, node_count=1)
    run_twinwarp("backup", "--url", original.url, "--output", backup)
    directory.mkdir()
    (directory / "credentials").touch()
    with pytest.raises(RuntimeError, match="Not a directory"):
        LocalCluster(directory, original.plant, "--tls", node_count=1).start()

    cluster = LocalCluster(directory, None, "--backup", backup, node_count=1)
    run_twinwarp("verify", "--url", cleanup.enter_context(cluster).url)


def test_no_command_starts_a_node_after_an_interrupted_restore(tmp_path):
    directory = tmp_path / "cluster"
    (directory / "pending-data").mkdir(parents=True)
    (directory / "credentials").touch()
    plant = tmp_path / "plant.json"
    run_twinwarp("generate", "--objects=400", "--output", plant)
    with pytest.raises(RuntimeError, match="Not a directory"):
        LocalCluster(directory, plant, "--tls", node_count=1).start()
    # The creation has replaced the restore, so it must be repeatable.
    assert not (directory / "pending-data").exists()

    (directory / "pending-data").mkdir()
    for command in (["start-node", "--node=0"], ["restart"], ["add-node"]):
        result = run_twinwarp("cluster", *command, "--data-dir", directory, check=False)
        assert "has an interrupted restore" in result.stderr


def start_proxy(cleanup, cluster, edit_body):
    """Returns a URL that answers GET with edit_body(target, the cluster's body)."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            response = cluster.send_until_decided("GET", self.path)
            self.send_response(response.status)
            self.end_headers()
            self.wfile.write(edit_body(self.path, response.body))

    server = cleanup.enter_context(http.server.HTTPServer(("127.0.0.1", 0), Handler))
    threading.Thread(target=server.serve_forever).start()
    cleanup.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


def test_verify_requests_short_exports(start_cluster, cleanup):
    cluster = start_cluster("--initial-downtime=20m", plant=PLANT, node_count=1)
    cluster.wait_for_commit(time.time_ns())
    lengths = []
    pattern = r"/v1/readings\?from=(\d+)&to=(\d+)&format=protobuf"

    def record_length(target, body):
        if match := re.fullmatch(pattern, target):
            lengths.append(int(match[2]) - int(match[1]))
        return body

    run_twinwarp("verify", "--url", start_proxy(cleanup, cluster, record_length))
    assert max(lengths) <= 300 * SECOND and sum(lengths) >= 1200 * SECOND


def test_commands_accept_the_status_of_the_first_release(start_cluster, cleanup):
    def remove_later_fields(target, body):
        status = json.loads(body)
        for field in ("lost_nodes", "absent_nodes", "awaited_nodes", "catch_up"):
            del status[field]
        return json.dumps(status).encode()

    url = start_proxy(cleanup, start_cluster(node_count=1), remove_later_fields)
    run_twinwarp("cluster", "wait", "--url", url)
    assert "commit point" in run_twinwarp("status", "--url", url).stdout


def test_up_refuses_an_option_that_would_have_no_effect(start_cluster):
    cluster = start_cluster(node_count=1)
    cluster.run_command("up", "--memory-budget=512MiB")
    for option in ("--memory-budget=1GiB", "--initial-downtime=1h"):
        with pytest.raises(RuntimeError, match="differs from the existing cluster"):
            cluster.run_command("up", option)


def test_fatal_error_of_a_node_is_a_log_record(start_cluster):
    config = start_cluster(node_count=1).directory / "node-config.json"
    result = run_twinwarp("node", "--config", config, "--node", 0, check=False)
    assert result.returncode == 1
    assert "in use by another process" in json.loads(result.stderr)["message"]


def test_refused_drain_is_a_conflict(start_cluster):
    cluster = start_cluster(node_count=1)
    response = cluster.send_until_decided("PUT", "/v1/nodes/0/drain")
    assert (response.status, response.json["error"]["code"]) == (409, "conflict")


def test_sensor_may_have_the_name_of_the_order_parameter(start_cluster):
    sensor = {"name": "in:order", "object": "in", "kind": "body_id"}
    cluster = start_cluster(plant=PLANT | {"sensors": [sensor]}, node_count=1)
    orders = {"orders": [{"id": "VIN1", "sequence": 1}]}
    assert cluster.send_until_decided("POST", "/v1/orders", orders).status == 200
    reading = {"sensor": "in:order", "time": time.time_ns() + 2 * SECOND, "value": "A"}
    cluster.send_until_decided("POST", "/v1/readings", {"readings": [reading]})
    cluster.wait_for_commit(reading["time"])

    lines = cluster.send_until_decided("GET", "/v1/readings").body.splitlines()
    names = {json.loads(line)["sensor"] for line in lines}
    assert names == {"in:order", "in:order:parameter"}
    run_twinwarp("verify", "--url", cluster.url)


def test_intermediate_authority_is_trusted(tmp_path, generated_plant, cleanup):
    directory = tmp_path / "credentials"
    directory.mkdir()
    for name, issuer in (("root", ""), ("ca", "-CA root.pem -CAkey root.key")):
        command = f"openssl req -x509 -newkey rsa:3072 -nodes -subj /CN={name} "
        command += f"-keyout {name}.key -out {name}.pem {issuer}"
        subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
    cluster = cleanup.enter_context(LocalCluster(tmp_path, generated_plant, "--tls"))
    token = (directory / "tokens/read.token").read_text().strip()
    client = twinwarp.Client(cluster.url, token=token, ca_file=f"{directory}/ca.pem")
    wait_until(lambda: client.get_status()["healthy"])


def test_wait_fails_for_a_paused_node_before_its_eviction(start_cluster, cleanup):
    cluster = start_cluster("--failure-timeout=20s", plant=PLANT, node_count=6)
    command = ("cluster", "wait", "--url", cluster.url)
    run_twinwarp(*command)
    cluster.signal_node(5, signal.SIGSTOP)
    cleanup.callback(cluster.signal_node, 5, signal.SIGCONT)
    wait_until(lambda: 5 in cluster.get_json("/v1/status")["absent_nodes"])
    assert run_twinwarp(*command, "--timeout=1s", check=False).returncode == 1


def test_added_node_is_missing_only_until_it_is_removed(start_cluster):
    cluster = start_cluster(plant=PLANT)
    cluster.run_command("add-node")
    cluster.stop()
    cluster.start_node(0)
    assert cluster.get_json("/v1/status")["absent_nodes"] == [1, 2, 3, 4, 5]

    cluster.run_command("up")
    cluster.kill_node(5)
    assert 5 in cluster.get_json("/v1/refusals")["missing_nodes"]
    removal_time = cluster.get_json("/v1/status")["now"]
    run_twinwarp("cluster", "drain", "--url", cluster.url, "--node", 5)
    wait_until(lambda: not cluster.get_json("/v1/refusals")["missing_nodes"])
    assert cluster.get_json("/v1/refusals")["complete_since"] > removal_time


def read_metric(cluster, node, name):
    text = cluster.send_until_decided("GET", "/metrics", node=node).body.decode()
    return float(re.search(rf"^twinwarp_{name} (\S+)$", text, re.MULTILINE)[1])


def test_eviction_of_the_coordinator_increases_a_series(start_cluster):
    cluster = start_cluster(plant=PLANT)
    coordinator = cluster.get_json("/v1/status")["coordinator"]

    def count_evictions():
        nodes = set(range(5)) - {coordinator}
        return sum(read_metric(cluster, x, "cluster_evictions_total") for x in nodes)

    initial_count = count_evictions()
    cluster.kill_node(coordinator)
    wait_until(lambda: count_evictions() > initial_count)


def test_no_node_is_ready_or_coordinator_without_a_quorum(start_cluster):
    cluster = start_cluster(node_count=7)
    coordinator = cluster.get_json("/v1/status")["coordinator"]
    stopped_nodes = [node for node in range(5) if node != coordinator][:3]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for node in stopped_nodes:
            cluster.signal_node(node, signal_number)

    for node in set(range(7)) - set(stopped_nodes):
        wait_until(lambda: read_metric(cluster, node, "ready") == 0)
        assert cluster.send_request("GET", "/readyz/ingest", node=node).status == 503
        assert read_metric(cluster, node, "coordinator") == 0
