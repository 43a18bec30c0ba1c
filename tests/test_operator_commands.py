"""Commands that are interrupted, concurrent or refused, and what status reports."""

import contextlib
import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BINARY, LocalCluster, run_twinwarp, wait_until
from test_deployment import Deployment


@pytest.fixture
def cleanup():
    with contextlib.ExitStack() as stack:
        yield stack


def test_concurrent_token_commands_all_take_effect(tmp_path, generated_plant, cleanup):
    deployment = Deployment(tmp_path, generated_plant, cleanup, node_count=1)

    def run_credentials(arguments):
        deployment.run_command("credentials", *arguments)

    names = ["admin", "ingest", "plan", "read"]
    for trial in range(5):
        commands = [("revoke-token", "--name", name) for name in names]
        names = [f"token-{trial}-{index}" for index in range(4)]
        commands += [("add-token", "--name", name, "--role=read") for name in names]
        with ThreadPoolExecutor(len(commands)) as pool:
            list(pool.map(run_credentials, commands))
        hashes = json.loads((deployment.credentials / "token-hashes.json").read_text())
        assert sorted(hashes["tokens"]) == names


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
    path = backup / "segments/0/0-0"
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
