"""Nodes started from a configuration file, with TLS and tokens."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import ssl
import subprocess
import time
import urllib.error
import urllib.request

import pytest

import twinwarp
from local_cluster import (
    BINARY,
    REPOSITORY,
    check_logs_for_crashes,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
    wait_until,
)

DAY = 86400
VALID_DAYS = 3650


def create_credentials(config_file, age_days=0):
    """Runs `credentials create` with a clock that is `age_days` behind."""
    environment = os.environ | {
        "LD_PRELOAD": "/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME": f"-{age_days}d",
        # The sanitizer's library is not the first one.
        "ASAN_OPTIONS": "verify_asan_link_order=0",
    }
    command = [BINARY, "credentials", "create", "--config", config_file]
    subprocess.run(command, env=environment, check=True)


class Deployment:
    def __init__(
        self, directory, plant, cleanup, node_count=5, age_days=0, hosts=None
    ):
        hosts = hosts or ["127.0.0.1"] * node_count
        self.cleanup = cleanup
        cleanup.callback(check_logs_for_crashes, directory)
        self.config_file = directory / "cluster.json"
        self.credentials = directory / "credentials"
        self.config = {
            "format": 1,
            "plant": str(plant),
            "credentials": "credentials",
            "data_dir": "node-{index}",
            "nodes": [self.reserve_node(host) for host in hosts],
        }
        self.urls = [node["url"] for node in self.config["nodes"]]
        self.config_file.write_text(json.dumps(self.config))
        create_credentials(self.config_file, age_days)
        self.processes = [
            self.start_node(index, self.config_file) for index in range(node_count)
        ]

    def reserve_address(self, host="127.0.0.1"):
        reservation = self.cleanup.enter_context(socket.socket())
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        return f"{host}:{reservation.getsockname()[1]}"

    def reserve_node(self, host="127.0.0.1"):
        url = "https://" + self.reserve_address(host)
        node = {"address": self.reserve_address(host), "url": url}
        return node if host == "127.0.0.1" else node | {"listen": "127.0.0.1"}

    def get_client_options(self, index, token_name):
        return (
            *("--url", self.config["nodes"][index]["url"]),
            *("--token", self.read_token(token_name)),
            *("--ca-file", self.credentials / "ca.pem"),
        )

    def start_node(self, index, config_file):
        log = self.cleanup.enter_context(open(f"{config_file}.{index}.log", "w"))
        command = [BINARY, "node", "--config", config_file, "--node", str(index)]
        process = self.cleanup.enter_context(subprocess.Popen(command, stderr=log))
        self.cleanup.callback(process.kill)
        return process

    def run_command(self, *arguments, check=True):
        return run_twinwarp(*arguments, "--config", self.config_file, check=check)

    def read_token(self, name):
        return (self.credentials / "tokens" / f"{name}.token").read_text().strip()

    def send_request(self, token, method, path):
        request = urllib.request.Request(self.urls[0] + path, method=method)
        request.add_header("Authorization", f"Bearer {token}")
        context = ssl.create_default_context(cafile=self.credentials / "ca.pem")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(0, context)
        )
        return opener.open(request, timeout=60)

    def get_status_code(self, token, method="GET", path="/v1/commit"):
        try:
            return self.send_request(token, method, path).status
        except urllib.error.HTTPError as error:
            return error.code

    def get_remaining_days(self):
        """Returns the days until each certificate of node 0 expires."""
        response = self.send_request(self.read_token("read"), "GET", "/metrics")
        pattern = r'twinwarp_certificate_expiry_timestamp_seconds{\w+="(\w+)"} (\S+)'
        return {
            name: round((float(value) - time.time()) / DAY)
            for name, value in re.findall(pattern, response.read().decode())
        }


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, generated_plant):
    with contextlib.ExitStack() as cleanup:
        result = Deployment(tmp_path_factory.mktemp("tls"), generated_plant, cleanup)
        result.run_command("cluster", "init")
        yield result


def test_cluster_commits_over_tls_and_is_created_once(deployment):
    result = run_twinwarp_json("verify", *deployment.get_client_options(3, "read"))
    assert result["cluster_digest"] == result["replay_digest"]
    repeated = deployment.run_command("cluster", "init", check=False)
    assert repeated.returncode == 1
    assert "already belongs to cluster" in repeated.stderr


def test_tokens_are_stored_hashed_and_grant_only_their_role(deployment):
    token = deployment.read_token("read")
    assert token not in (deployment.credentials / "token-hashes.json").read_text()
    assert (deployment.credentials / "node-0.key").stat().st_mode & 0o077 == 0
    assert deployment.get_status_code("unknown") == 401
    assert deployment.get_status_code(token, "PUT", "/v1/nodes/4/drain") == 403
    wait_until(lambda: deployment.get_status_code(token) == 200)


def test_tokens_are_added_and_revoked_without_a_restart(deployment):
    deployment.run_command("credentials", "add-token", "--name=erp", "--role=read")
    token = deployment.read_token("erp")
    deployment.processes[0].send_signal(signal.SIGHUP)
    wait_until(lambda: deployment.get_status_code(token) == 200)
    deployment.run_command("credentials", "revoke-token", "--name=erp")
    deployment.processes[0].send_signal(signal.SIGHUP)
    wait_until(lambda: deployment.get_status_code(token) == 401)


def test_repeated_creation_keeps_the_credentials(deployment):
    def read_credentials():
        return {path: path.read_bytes() for path in deployment.credentials.rglob("*.*")}

    before = read_credentials()
    deployment.run_command("credentials", "create")
    assert read_credentials() == before


def test_certificates_are_renewed_one_node_at_a_time(tmp_path, generated_plant):
    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(
            tmp_path, generated_plant, cleanup, age_days=VALID_DAYS - 20
        )
        deployment.run_command("cluster", "init")
        assert deployment.get_remaining_days() == {"authority": 20, "node": 20}
        old_authority = shutil.copy(deployment.credentials / "ca.pem", tmp_path)
        token = deployment.read_token("read")

        deployment.run_command("credentials", "renew")
        assert deployment.get_remaining_days() == {"authority": 20, "node": 20}
        deployment.processes[0].terminate()
        deployment.processes[0].wait()
        deployment.start_node(0, deployment.config_file)

        # Each side of a connection has either the old or the new files.
        run_twinwarp("cluster", "wait", *deployment.get_client_options(1, "read"))
        run_twinwarp(
            *("verify", "--url", deployment.urls[0]),
            *("--token", token, "--ca-file", old_authority),
        )
        expected = {"authority": VALID_DAYS, "node": VALID_DAYS}
        assert deployment.get_remaining_days() == expected


def test_expired_credentials_are_refused_until_renewed(tmp_path, generated_plant):
    with contextlib.ExitStack() as cleanup:
        deployment = Deployment(tmp_path, generated_plant, cleanup, 1, VALID_DAYS + 1)
        credentials = deployment.credentials
        expired = shutil.copytree(credentials, tmp_path / "expired")
        assert deployment.processes[0].wait(60) == 1
        node_log = (tmp_path / "cluster.json.0.log").read_text()
        result = deployment.run_command("credentials", "create", check=False)
        assert result.returncode == 1
        for message in (node_log, result.stderr):
            assert re.search("ca.pem: .* expired at .* credentials renew", message)

        deployment.run_command("credentials", "renew")
        for name in ("node-0.pem", "node-0.key"):
            shutil.copy(expired / name, credentials)
        result = deployment.run_command("node", "--node=0", check=False)
        assert "node-0.pem: the certificate expired" in result.stderr

        deployment.run_command("credentials", "create")
        deployment.start_node(0, deployment.config_file)
        deployment.run_command("cluster", "init")


def test_renewal_keeps_an_authority_that_the_user_supplied(tmp_path, deployment):
    config_file = shutil.copy(deployment.config_file, tmp_path)
    credentials = tmp_path / "credentials"
    credentials.mkdir()

    def run_openssl(arguments):
        subprocess.run(["openssl", *arguments.split()], cwd=credentials, check=True)

    run_openssl(
        "req -x509 -newkey rsa:2048 -nodes -keyout ca.key -out ca.pem -subj /CN=plant "
        "-addext authorityKeyIdentifier=keyid:always,issuer:always"
    )
    authority = (credentials / "ca.pem").read_text()
    for command in ("create", "renew"):
        run_twinwarp("credentials", command, "--config", config_file)
        run_openssl("verify -CAfile ca.pem node-0.pem")

    assert (credentials / "ca.pem").read_text() == authority


@pytest.mark.parametrize("names", [["node-0.key"], ["node-0.key", "node-0.pem"]])
def test_creation_replaces_node_files_of_another_authority(tmp_path, names):
    node = {"address": "127.0.0.1:7400", "url": "https://127.0.0.1:7443"}
    for name in ("other", "own"):
        config = {"format": 1, "credentials": name, "nodes": [node]}
        (tmp_path / f"{name}.json").write_text(json.dumps(config))
        create_credentials(tmp_path / f"{name}.json")
    for name in names:
        shutil.copy(tmp_path / "other" / name, tmp_path / "own")

    create_credentials(tmp_path / "own.json")

    other_key = (tmp_path / "other/node-0.key").read_text()
    assert (tmp_path / "own/node-0.key").read_text() != other_key


def test_peer_port_requires_a_client_certificate(deployment):
    host, port = deployment.config["nodes"][0]["address"].split(":")
    context = ssl.create_default_context(cafile=deployment.credentials / "ca.pem")
    with socket.create_connection((host, int(port))) as connection:
        with pytest.raises((ssl.SSLError, ConnectionResetError)):
            with context.wrap_socket(connection, server_hostname=host) as stream:
                stream.sendall(bytes(4))  # An empty hello, which has a reply.
                stream.recv(1)


def test_nodes_join_at_addresses_that_the_others_do_not_list(deployment, monkeypatch):
    # A relative path in a client's variable must not affect other commands.
    monkeypatch.setenv("TWINWARP_CA_FILE", "missing.pem")
    deployment.processes[2].kill()
    deployment.processes[2].wait()
    shutil.rmtree(deployment.config_file.parent / "node-2")
    nodes = deployment.config["nodes"]
    nodes[2] = deployment.reserve_node()
    nodes.append(deployment.reserve_node())
    deployment.config_file.write_text(json.dumps(deployment.config))
    deployment.run_command("credentials", "create")
    for index in (2, 5):
        deployment.start_node(index, deployment.config_file)

    def list_active_urls():
        status = run_twinwarp_json("status", *deployment.get_client_options(0, "read"))
        return [node["url"] for node in status["nodes"] if node["state"] == "active"]

    wait_until(lambda: list_active_urls() == [node["url"] for node in nodes])
    run_twinwarp("cluster", "wait", *deployment.get_client_options(2, "read"))
    run_twinwarp("verify", *deployment.get_client_options(5, "read"))


@pytest.mark.parametrize(
    "changes, node_changes, expected",
    [
        ({}, {"listen": "0.0.0.0"}, "beyond loopback requires credentials"),
        ({}, {"address": "twin0.example:7400"}, "requires credentials"),
        ({}, {"address": "127.0.0.1"}, 'nodes[0].address="127.0.0.1"'),
        ({"credentials": "missing"}, {}, "must be https://host:port"),
        (
            {"credentials": "missing", "unbounded_optimism": True},
            {"listen": "0.0.0.0", "url": "https://127.0.0.1:7480"},
            "unbounded_optimism=true: this field is for fault tests",
        ),
        ({"format": 2}, {}, "format=2"),
        ({"setings": {}}, {}, "setings={}: unknown field"),
        ({"settings": {"lateness": "-1s"}}, {}, 'settings.lateness="-1s"'),
        ({"nodes": [{}, {}]}, {}, "1 node, or at least 5"),
    ],
)
def test_invalid_configuration_is_refused(tmp_path, changes, node_changes, expected):
    node = {"address": "127.0.0.1:7400", "url": "http://127.0.0.1:7480"}
    config = {"format": 1, "data_dir": "data", "nodes": [node | node_changes]}
    path = tmp_path / "cluster.json"
    path.write_text(json.dumps(config | changes))
    result = run_twinwarp("node", "--config", path, "--node", 0, check=False)
    assert result.returncode == 1
    assert expected in json.loads(result.stderr)["message"]
    assert not (tmp_path / "data").exists()


def test_ingest_token_cannot_read_the_plant(deployment):
    token = deployment.read_token("ingest")
    for path in ("/v1/plant", "/v1/layout"):
        assert deployment.get_status_code(token, path=path) == 403
    result = run_twinwarp(
        "feed", *deployment.get_client_options(1, "ingest"), check=False
    )
    assert result.returncode == 1 and "pass its file as --plant" in result.stderr


def test_writers_need_only_an_ingest_token(deployment, tmp_path):
    token, ca_file = deployment.read_token("ingest"), deployment.credentials / "ca.pem"
    feed = ("feed", *deployment.get_client_options(1, "ingest"))
    recording = tmp_path / "readings.jsonl"
    report = run_twinwarp_json(
        *(*feed, "--plant", deployment.config["plant"], "--record", recording),
        *("--rate=1000", "--duration=1s"),
    )
    assert report["acknowledged"] > 900

    readings = [json.loads(line) for line in recording.read_text().splitlines()]
    report = run_twinwarp_json(*feed, "--replay", recording, "--shift-to-now")
    assert report["acknowledged"] == len(readings)

    client = twinwarp.Client(deployment.urls[1], token=token, ca_file=str(ca_file))
    with twinwarp.Writer(client, "python") as writer:
        writer.write(client.list_sensors()[0]["name"], None)
    with pytest.raises(twinwarp.ApiError, match="forbidden"):
        client.get_summary()
    with pytest.raises(twinwarp.TwinwarpError, match="check ca_file"):
        twinwarp.Client(deployment.urls[1], token=token)


@pytest.fixture
def slow_names(tmp_path, monkeypatch):
    """Preloads slow_resolver.c, and returns its directory of blocked names."""
    library = tmp_path / "slow_resolver.so"
    source = REPOSITORY / "tests/support/slow_resolver.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
    directory = tmp_path / "slow-names"
    directory.mkdir()
    monkeypatch.setenv("SLOW_RESOLVER_DIRECTORY", str(directory))
    return directory


def wait_for_new_commit(client_options):
    def get_status():
        result = run_twinwarp("status", *client_options, "--json", check=False)
        return json.loads(result.stdout or "{}")

    start_time = parse_time(wait_until(lambda: get_status().get("now")))
    wait_until(
        lambda: (commit_point := get_status().get("commit_point"))
        and parse_time(commit_point) > start_time
    )


def test_restart_commits_while_the_name_of_a_dead_node_never_resolves(
    tmp_path, generated_plant, slow_names
):
    hosts = [f"node-{index}.test" for index in range(5)]
    with contextlib.ExitStack() as cleanup:
        cluster = Deployment(tmp_path, generated_plant, cleanup, hosts=hosts)
        cluster.run_command("cluster", "init")
        options = cluster.get_client_options(1, "admin")
        wait_for_new_commit(options)

        (slow_names / hosts[0]).touch()
        cluster.processes[0].kill()
        wait_for_new_commit(options)
        cluster.processes[1].kill()
        cluster.processes[1].wait()
        cluster.processes[1] = cluster.start_node(1, cluster.config_file)
        wait_for_new_commit(options)

        # The feed starts at the dead node, and exits while that lookup blocks.
        feed = run_twinwarp(
            *("feed", "--url", cluster.urls[0], *options),
            *("--rate=200", "--duration=1s", "--json"),
            timeout=120,
        )
        assert "getaddrinfo blocks" in feed.stderr
        result = run_twinwarp_json("verify", *options)
        assert result["cluster_digest"] == result["replay_digest"]
        assert json.loads(feed.stdout)["acknowledged"] > 0

        processes = cluster.processes[1:]
        for process in processes:
            process.terminate()
        assert [process.wait(timeout=60) for process in processes] == [0] * 4
    # The name occupies one thread of a node, however often the node retries.
    logs = [(tmp_path / f"cluster.json.{i}.log").read_text() for i in range(1, 5)]
    assert max(log.count("getaddrinfo blocks") for log in logs) == 1
