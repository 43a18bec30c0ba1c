"""`twinwarp cluster upgrade`, to a program with other wire and model versions."""

import contextlib
import json
import shutil
import signal
import subprocess
import time

import pytest

from checker.history import LOST_HOLD_SEQUENCES
from end_to_end.operations.test_tokens import PLANT, Site
from harness.client import Endpoints
from harness.feed import run_feed
from local_cluster import BINARY, parse_time, run_twinwarp, wait_until

NEXT_BINARY = BINARY.with_name("twinwarp_next_model")
STEP_MESSAGES = {
    "check": "checking the installed program",
    "switch": "switching to the installed program",
    "start": "started: incarnation",
    "election": "votes: ballot",
    "migration": "switching from model_version",
    "activation": "is active",
}


class Installation:
    """A cluster whose nodes have started from the path `program`."""

    def __init__(self, cluster, program):
        """Installs BINARY, unless `program` exists."""
        self.cluster, self.program = cluster, program
        cluster.stop()
        if not program.exists():
            shutil.copy(BINARY, program)
        run_twinwarp("cluster", "up", "--data-dir", cluster.directory, binary=program)
        self.first_version = self.get_wire_version(0)
        self.first_time = cluster.get_commit_point()
        self.first_summary = self.get_first_summary()

    def get_first_summary(self):
        return self.cluster.get_json(f"/v1/summary?at={self.first_time}")

    def install_program(self, failing_arguments="none"):
        """The new program fails if its arguments end with `failing_arguments`."""
        self.program.unlink()
        self.program.write_text(
            f'#!/bin/sh\ncase "$*" in *"{failing_arguments}") echo broken >&2; exit 1;;'
            f'\nesac\nexec {NEXT_BINARY} "$@"\n'
        )
        self.program.chmod(0o755)

    def run_upgrade(self):
        return run_twinwarp(
            "cluster", "upgrade", "--url", self.cluster.url, "--json", check=False
        )

    def get_wire_version(self, node):
        return self.cluster.get_json("/v1/node", node)["wire_version"]

    def list_upgraded_nodes(self, nodes=range(5)):
        return [x for x in nodes if self.get_wire_version(x) > self.first_version]

    def start_node(self, node):
        run_twinwarp(
            *("cluster", "start-node", "--data-dir", self.cluster.directory),
            *("--node", node),
            binary=NEXT_BINARY,
        )

    def verify_history(self):
        self.cluster.wait_for_commit(time.time_ns())
        run_twinwarp("cluster", "wait", "--url", self.cluster.url)
        run_twinwarp("verify", "--url", self.cluster.url, binary=NEXT_BINARY)
        old, new = self.cluster.get_json("/v1/status")["versions"]
        assert new["model_version"] == old["model_version"] + 1
        assert self.get_first_summary() == self.first_summary

    @contextlib.contextmanager
    def run_load(self):
        """Checks afterwards that history has every reading of the holders."""
        cluster = self.cluster
        with run_feed(Endpoints(cluster.urls), 1000, "--allowance=2s") as report:
            yield
            end_time = time.time_ns()
            cluster.wait_for_commit(end_time)
        assert report["acknowledged"] == report["sent"] > 0
        self.verify_history()
        path = f"/v1/readings?from={self.first_time}"
        export = cluster.send_until_decided("GET", path).body
        readings = list(map(json.loads, export.splitlines()))
        # The feed's last request closes its sources, which begins an outage.
        marks = [x for x in readings if x["sequence"] in LOST_HOLD_SEQUENCES]
        assert all(parse_time(mark["time"]) >= end_time for mark in marks)
        assert len(readings) - len(marks) == report["sent"]


@pytest.fixture
def installation(start_cluster, tmp_path):
    return Installation(start_cluster("--max-hold", "1m"), tmp_path / "twinwarp")


def test_all_nodes_switch_or_none(installation):
    assert "already runs" in installation.run_upgrade().stderr
    installation.install_program(failing_arguments="--node 3 --check")
    error = installation.run_upgrade().stderr
    assert "no node was changed: node 3" in error and "broken" in error
    assert installation.list_upgraded_nodes() == []

    installation.install_program()
    with installation.run_load():
        result = installation.run_upgrade()
        assert result.returncode == 0, result.stderr
    assert installation.list_upgraded_nodes() == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("step", STEP_MESSAGES)
def test_node_is_killed_at_each_step(installation, step):
    """The victim is the first node that reaches the step."""
    cluster = installation.cluster
    installation.install_program()
    offsets = [len(cluster.read_node_log(node)) for node in range(5)]
    command = [BINARY, "cluster", "upgrade", "--url", cluster.url]

    def find_victim():
        for node, offset in enumerate(offsets):
            if STEP_MESSAGES[step] in cluster.read_node_log(node)[offset:]:
                return [node]

    with installation.run_load():
        with subprocess.Popen(command) as upgrade:
            (victim,) = wait_until(find_victim, poll_interval=0.001)
            cluster.kill_node(victim)
            # As systemd does.
            installation.start_node(victim)
        if upgrade.returncode != 0:
            assert step == "check"
            result = installation.run_upgrade()
            assert result.returncode == 0, result.stderr
    assert installation.list_upgraded_nodes() == [0, 1, 2, 3, 4]


def test_nodes_follow_the_one_that_has_switched(installation):
    """The command ends after its first request, while two nodes fail."""
    cluster = installation.cluster
    installation.install_program()
    for node in range(5):
        response = cluster.send_request("PUT", "/v1/node/upgrade?id=7", node=node)
        assert response.status == 200
    assert cluster.send_request("POST", "/v1/node/upgrade?id=8").status == 409
    cluster.kill_node(1)
    assert "no node was changed: node 1" in installation.run_upgrade().stderr
    assert cluster.send_request("PUT", "/v1/node/upgrade?id=7").status == 200
    for node in (2, 3, 4):
        cluster.send_request("PUT", "/v1/node/upgrade?id=7", node=node)
    cluster.signal_node(2, signal.SIGSTOP)
    assert cluster.send_request("POST", "/v1/node/upgrade?id=7").status == 204
    wait_until(lambda: installation.list_upgraded_nodes((0, 3, 4)) == [0, 3, 4])
    installation.start_node(1)
    cluster.signal_node(2, signal.SIGCONT)
    wait_until(lambda: len(installation.list_upgraded_nodes()) == 5)
    installation.verify_history()


def test_upgrade_succeeds_while_a_source_holds_the_commit_point(installation):
    installation.install_program()
    watermark = time.time_ns()
    body = {"source": "silent", "watermark": watermark, "readings": []}
    installation.cluster.send_until_decided("POST", "/v1/readings", body)
    result = installation.run_upgrade()
    assert result.returncode == 0, result.stderr
    (source,) = installation.cluster.get_json("/v1/status")["sources"]
    assert source["state"] != "expired"


def test_absent_machines_are_declared_lost_together(start_cluster, tmp_path):
    """The register awaits the voter, and only the recovery the other machine."""
    installation = Installation(start_cluster(node_count=6), tmp_path / "twinwarp")
    installation.install_program(failing_arguments='--node "[35]"')
    result = installation.run_upgrade()
    assert "declaring the absent nodes [3, 5] lost" in result.stderr + result.stdout
    assert result.returncode == 0


def test_machine_that_fails_in_the_switch_needs_no_operator(installation):
    installation.install_program(failing_arguments="--node 3")
    result = installation.run_upgrade()
    assert result.returncode == 0, result.stderr
    assert json.loads(result.stdout)["lost_nodes"] == [3]
    installation.cluster.wait_for_commit(time.time_ns())
    installation.start_node(3)
    installation.verify_history()


@pytest.mark.parametrize("restarted_nodes", [(1, 3), (1, 0), (0, 1)])
def test_nodes_may_restart_before_the_command(installation, restarted_nodes):
    """The first one has an empty disk. The command's --url is that of node 0."""
    installation.install_program()
    for node in restarted_nodes:
        installation.cluster.kill_node(node)
    installation.cluster.erase_node_disk(restarted_nodes[0])
    for node in restarted_nodes:
        installation.start_node(node)
    result = installation.run_upgrade()
    assert result.returncode == 0, result.stderr
    assert installation.list_upgraded_nodes() == [0, 1, 2, 3, 4]
    installation.verify_history()


def test_isolated_node_checks_an_upgrade_only_if_a_peer_has_upgraded(start_cluster):
    site = Site(start_cluster("--tls", "--forecast-horizon=0s", plant=PLANT))
    site.add_token("contractor", "admin")
    client = site.connect("contractor", 4)
    assert client.send_until_decided("GET", "/v1/tokens").status == 200
    site.cluster.kill_node(4)
    site.create_python_client("admin").revoke_token("contractor")
    for node in range(4):
        site.cluster.kill_node(node)
    site.cluster.start_node(4)
    wait_until(lambda: client.send_request("GET", "/v1/node").status in (200, 401))
    path = "/v1/node/upgrade?id=7"

    assert client.send_request("PUT", path).status != 200
    assert client.send_request("POST", path).status != 204

    run_twinwarp(
        *("cluster", "start-node", "--data-dir", site.cluster.directory, "--node", 0),
        binary=NEXT_BINARY,
    )
    wait_until(lambda: site.connect("admin", 4).send_request("PUT", path).status == 200)
