"""Cluster-wide tokens, their areas, and the audit log."""

import hashlib
import json
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import twinwarp
from harness.client import Client, Endpoints
from local_cluster import REPOSITORY, run_twinwarp, wait_until

PLANT = REPOSITORY / "examples/body-and-paint.json"
BODY_SENSOR = "underbody.current"
PAINT_SENSOR = "booth.humidity"
WHAT_IF = {"horizon": "1m", "changes": []}


class Site:
    def __init__(self, cluster):
        self.cluster = cluster
        self.credentials = cluster.directory / "credentials"

    def run_credentials(self, *arguments, check=True):
        config = ("--config", self.cluster.directory / "node-config.json")
        return run_twinwarp("credentials", *arguments, *config, check=check)

    def add_token(self, name, role, *options):
        self.run_credentials("add-token", "--name", name, "--role", role, *options)

    def get_endpoints(self, name):
        token_file = self.credentials / f"tokens/{name}.token"
        return Endpoints(self.cluster.urls, token_file, self.credentials / "ca.pem")

    def connect(self, name, node=0):
        return Client(self.get_endpoints(name), node)

    def create_python_client(self, name):
        endpoints = self.get_endpoints(name)
        token = endpoints.token_file.read_text().strip()
        return twinwarp.Client(
            endpoints.urls, token=token, ca_file=str(endpoints.ca_file)
        )

    def post_readings(self, name, node=0, sensors=(BODY_SENSOR,)):
        now = time.time_ns() + 5 * 10**9
        readings = [{"sensor": x, "time": now, "value": 9} for x in sensors]
        client = self.connect(name, node)
        return client.send_request("POST", "/v1/readings", {"readings": readings})

    def get_decided_status(self, name, node):
        def attempt_request():
            reply = self.post_readings(name, node)
            return reply.is_decided and reply.status

        return wait_until(attempt_request)

    def read_audit_log(self, query="", node=0):
        body = self.connect("admin", node).get_body("/v1/audit" + query)
        return [json.loads(line) for line in body.splitlines()]

    def back_up(self, directory):
        options = self.get_endpoints("admin").get_credential_options()
        run_twinwarp(
            "backup", "--url", self.cluster.url, *options, "--output", directory
        )


@pytest.fixture
def create_site(start_cluster):
    def create_site(node_count):
        return Site(start_cluster("--tls", plant=PLANT, node_count=node_count))

    return create_site


def test_token_commands_reach_every_node_without_the_file(create_site):
    site = create_site(6)
    # The nodes share the directory, and would read the change at a restart.
    hashes_file = site.credentials / "token-hashes.json"
    original_hashes = hashes_file.read_bytes()
    site.add_token("line-3", "ingest")
    site.run_credentials("revoke-token", "--name=ingest")
    for node in range(6):
        assert site.get_decided_status("line-3", node) == 200
        assert site.post_readings("ingest", node).status == 401

    # Node 5 is no voter. It is paused, and a voter loses its disk.
    site.cluster.signal_node(5, signal.SIGSTOP)
    site.cluster.kill_node(0)
    site.cluster.erase_node_disk(0)
    site.add_token("line-4", "ingest")
    site.run_credentials("revoke-token", "--name=line-3")
    hashes_file.write_bytes(original_hashes)
    site.cluster.signal_node(5, signal.SIGCONT)
    assert site.get_decided_status("line-3", 5) == 401
    site.cluster.start_node(0)
    wait_until(lambda: site.connect("read").send_request("GET", "/readyz").is_decided)
    for node in (0, 5):
        assert site.get_decided_status("ingest", node) == 401
        assert site.get_decided_status("line-3", node) == 401
        assert site.get_decided_status("line-4", node) == 200
    paths = {entry["path"] for entry in site.read_audit_log()}
    assert paths >= {"/v1/cluster", "/v1/tokens/line-3", "/v1/tokens/line-4"}

    # A node that restarts alone knows the tokens from its own disk.
    for node in range(6):
        site.cluster.kill_node(node)
    site.cluster.start_node(5)

    def get_node_status(name):
        return site.connect(name, 5).send_request("GET", "/v1/node").status

    wait_until(lambda: get_node_status("line-4") == 200)
    assert get_node_status("ingest") == 401
    # It may have missed a grant or a revocation.
    (site.credentials / "tokens/new.token").write_text("unknown")
    assert get_node_status("new") == 503
    reply = site.connect("admin", 5).send_request("PUT", "/v1/nodes/0/lost", timeout=10)
    assert reply.status == 503 and b"confirm the token" in reply.body


def test_readings_do_not_wait_for_the_tokens_in_a_short_outage(create_site):
    site = create_site(5)
    assert site.get_decided_status("ingest", 4) == 200
    for node in range(3):
        site.cluster.signal_node(node, signal.SIGSTOP)
    try:
        # It fails after more than one interval between renewals of the lease.
        client = site.connect("ingest", 4)
        reply = client.send_request("DELETE", "/v1/sources/a", timeout=10)
        assert reply.status == 503 and b"record the request" in reply.body
        # The handler refuses this body, and needs no replica for that.
        reply = site.connect("ingest", 4).send_request("POST", "/v1/readings", [])
        assert reply.status == 400
    finally:
        for node in range(3):
            site.cluster.signal_node(node, signal.SIGCONT)


def test_area_limit_covers_each_ingest_route(create_site):
    site = create_site(1)
    site.add_token("paint", "ingest", "--area=paint", "--area=store")
    reply = site.post_readings("paint", sensors=(BODY_SENSOR, PAINT_SENSOR))
    assert (reply.status, reply.json["accepted"]) == (422, 1)
    (refusal,) = reply.json["refused"]
    assert refusal["index"] == 0 and 'area="body"' in refusal["message"]

    client = site.connect("paint")
    now = time.time_ns() + 5 * 10**9
    lines = f"{PAINT_SENSOR} value=60 {now}\n{BODY_SENSOR} value=9 {now}\n"
    reply = client.send_bytes("POST", "/api/v2/write", lines.encode(), {}, 5)
    assert reply.json["accepted"] == 1
    assert [entry["index"] for entry in reply.json["refused"]] == [1]
    claims = site.connect("admin").get_body("/v1/series-claims")
    assert BODY_SENSOR.encode() not in claims

    for name, expected in (("to-framing", 403), ("body-store", 200)):
        body = {"objects": {name: ["B1"]}}
        assert client.send_request("POST", "/v1/inventory", body).status == expected
    orders = {"orders": [{"id": "O1", "source": "floors", "sequence": 1}]}
    assert client.send_request("POST", "/v1/orders", orders).status == 403


def test_area_token_takes_no_body_or_order_of_another_area(start_cluster, tmp_path):
    objects = [
        {"name": f"{area}-{kind}", "type": kind, "area": area, **fields}
        for area in ("body", "paint")
        for kind, fields in (
            ("source", {"interval": "10h", "next": f"{area}-buffer"}),
            ("buffer", {"capacity": 9, "next": f"{area}-station"}),
            ("station", {"cycle_time": "10h", "next": f"{area}-sink"}),
            ("sink", {}),
        )
    ]
    plant = tmp_path / "plant.json"
    plant.write_text(json.dumps({"format": 1, "name": "areas", "objects": objects}))
    site = Site(start_cluster("--tls", plant=plant, node_count=1))
    site.add_token("paint", "ingest", "--area=paint")

    def submit_ids(token, area, suffix):
        order = {"id": "O" + suffix, "sequence": 1, "source": f"{area}-source"}
        inventory = {"objects": {f"{area}-buffer": ["A" + suffix, "B" + suffix]}}
        client = site.connect(token)
        return [
            client.send_until_decided("POST", path, body).status
            for path, body in (
                ("/v1/orders", {"orders": [order]}),
                ("/v1/inventory", inventory),
            )
        ]

    assert submit_ids("admin", "body", "1") == [200, 200]
    end_time = time.time_ns() + 10**9
    wait_until(lambda: site.connect("admin").get_commit_point() > end_time)
    assert submit_ids("paint", "paint", "1") == [403, 403]
    assert submit_ids("paint", "paint", "2") == [200, 200]
    inventory = {"objects": {"paint-buffer": ["O1"]}}
    reply = site.connect("paint").send_until_decided("POST", "/v1/inventory", inventory)
    assert reply.status == 403


def test_hold_belongs_to_the_areas_of_its_token(start_cluster):
    site = Site(start_cluster("--tls", "--max-hold=10m", plant=PLANT, node_count=1))
    for area in ("body", "paint"):
        site.add_token(area, "ingest", f"--area={area}")

    def send_watermark(token, lag=0):
        body = {"source": "gateway", "watermark": time.time_ns() - lag, "readings": []}
        return site.connect(token).send_until_decided("POST", "/v1/readings", body)

    def close_source(token):
        return site.connect(token).send_until_decided("DELETE", "/v1/sources/gateway")

    def is_holding(token):
        assert send_watermark(token).status == 200
        sources = site.connect(token).get_json("/v1/status")["sources"]
        return any(source["holding"] for source in sources)

    wait_until(lambda: is_holding("paint"))
    assert send_watermark("body").status == 403
    assert send_watermark("body", lag=60 * 10**9).status == 403
    site.cluster.kill_node(0)
    site.cluster.start_node(0)
    assert close_source("body").status == 403
    assert close_source("paint").status == 204
    wait_until(lambda: is_holding("body"))
    assert close_source("ingest").status == 204


def test_successor_continues_a_hold_once_its_tokens_are_revoked(start_cluster):
    site = Site(start_cluster("--tls", "--max-hold=10m", plant=PLANT, node_count=1))
    site.add_token("second", "ingest")
    for area in ("body", "paint"):
        site.add_token(area, "ingest", f"--area={area}")
    admin = site.create_python_client("admin")

    def send_watermark(token):
        body = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
        return site.connect(token).send_until_decided("POST", "/v1/readings", body)

    def is_holding():
        assert send_watermark("ingest").status == 200
        return any(source["holding"] for source in admin.get_status()["sources"])

    wait_until(is_holding)
    assert send_watermark("second").status == 200
    admin.revoke_token("ingest")
    assert send_watermark("paint").status == 403
    admin.revoke_token("second")
    assert send_watermark("paint").status == 200
    assert send_watermark("body").status == 403


def test_close_marks_only_the_areas_of_its_token(create_site):
    site = create_site(1)
    site.add_token("paint", "ingest", "--area=paint")
    client = site.connect("admin")
    start = time.time_ns() + 2 * 10**9
    sensors = ("underbody.fault", "booth.fault")
    readings = [{"sensor": x, "time": start, "value": 0} for x in sensors]
    body = {"source": "plc", "readings": readings, "resend_late": True}
    assert client.send_until_decided("POST", "/v1/readings", body).is_decided
    reply = site.connect("paint").send_until_decided("DELETE", "/v1/sources/plc")
    assert reply.status == 204

    def list_marked_sensors():
        lines = client.get_body("/v1/readings").splitlines()
        return [x["sensor"] for x in map(json.loads, lines) if x["value"] is None]

    assert wait_until(list_marked_sensors) == ["booth.fault"]


def test_concurrent_revocations_leave_an_admin_token(create_site):
    site = create_site(5)
    name = "admin"

    def revoke_token(token, node):
        client = site.connect(token, node)
        return client.send_request("DELETE", f"/v1/tokens/{token}", timeout=30)

    def is_valid(token):
        return site.connect(token).send_until_decided("GET", "/v1/tokens").status == 200

    for index in range(10):
        new_name = f"admin-{index}"
        secret = site.create_python_client(name).add_token(new_name, "admin")
        (site.credentials / f"tokens/{new_name}.token").write_text(secret)
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(revoke_token, (name, new_name), (1, 2)))
        valid_names = list(filter(is_valid, (name, new_name)))
        assert valid_names
        if len(valid_names) == 2:
            break
        (name,) = valid_names


def test_token_commands_name_the_cause_of_a_refusal(create_site):
    site = create_site(1)
    for arguments, cause in (
        ("add-token --name=a --role=ingest --area=moon", 'area="moon" is not in'),
        ("add-token --name=a --role=read --area=body", "only with role=ingest"),
        ("add-token --name=../a --role=read", "must be 1 to 64 letters"),
        ("add-token --name=read --role=read", "exists already"),
        ("revoke-token --name=absent", "does not exist"),
        ("revoke-token --name=admin", "the only token with role=admin"),
        ("revoke-token --name=admin --offline", "the only token with role=admin"),
    ):
        result = site.run_credentials(*arguments.split(), check=False)
        assert result.returncode == 1 and cause in result.stderr, arguments
    assert not (site.credentials / "tokens/a.token").exists()

    site.add_token("deputy", "admin")
    site.run_credentials("revoke-token", "--name=admin")
    site.add_token("admin", "admin")
    tokens = json.loads(site.run_credentials("list-tokens").stdout)["tokens"]
    assert [x["name"] for x in tokens] == ["admin", "deputy", "ingest", "plan", "read"]

    site.cluster.kill_node(0)
    result = site.run_credentials(
        "revoke-token", "--name=read", "--timeout=1s", check=False
    )
    assert result.returncode == 1 and "may still be valid" in result.stderr


def test_earlier_token_file_and_reload_still_work(create_site):
    site = create_site(1)
    site.run_credentials("add-token", "--name=erp", "--role=ingest", "--offline")
    hashes_file = site.credentials / "token-hashes.json"
    tokens = json.loads(hashes_file.read_text())["tokens"]
    del tokens["ingest"]
    hashes_file.write_text(json.dumps({"format": 1, "tokens": tokens}))
    assert site.post_readings("erp").status == 401
    site.cluster.signal_node(0, signal.SIGHUP)
    wait_until(lambda: site.post_readings("erp").status == 200)
    assert site.post_readings("ingest").status == 401
    site.run_credentials("revoke-token", "--name=erp")
    assert site.post_readings("erp").status == 401

    # The file has no ID, so a grant belongs to the authority.
    secret = site.create_python_client("admin").add_token("api", "ingest")
    (site.credentials / "tokens/api.token").write_text(secret)
    assert site.post_readings("api").status == 200
    secret = site.create_python_client("admin").add_token("former", "ingest")
    site.run_credentials("revoke-token", "--name=former")
    revoked = json.loads(hashes_file.read_text())["revoked"]
    assert hashlib.sha256(secret.encode()).hexdigest() in revoked
    site.cluster.kill_node(0)
    for path in site.credentials.glob("*.pem"):
        path.unlink()
    site.run_credentials("create")
    site.cluster.start_node(0)
    assert site.get_decided_status("api", 0) == 401


def test_revocation_ends_a_stream(create_site):
    site = create_site(1)
    admin = site.create_python_client("admin")
    token = admin.add_token("board", "read")
    (site.credentials / "tokens/board.token").write_text(token)
    assert "board" in [token["name"] for token in admin.list_tokens()]
    events = site.create_python_client("board").iterate_events(follow=True)
    next(events)
    admin.revoke_token("board")
    with pytest.raises(twinwarp.ApiError, match="not known"):
        list(events)


def test_audit_log_names_each_modifying_request_and_planner(create_site):
    site = create_site(1)
    site.add_token("alice", "plan")
    start = site.read_audit_log()[-1]["time"]
    admin, alice = site.connect("admin"), site.connect("alice")
    assert site.post_readings("ingest").status == 200
    admin.send_until_decided("PATCH", "/v1/settings", {"retention": "2h"})
    admin.send_until_decided("POST", "/v1/changes", {"changes": "é" * 1000})
    for planner, fields in (("alice", {}), ("bob", {"planner": "bob"})):
        reply = alice.send_until_decided("POST", "/v1/scenarios", WHAT_IF | fields)
        scenario = alice.get_json("/v1/scenarios/" + reply.json["id"])
        assert scenario["request"]["planner"] == planner

    entries = [x for x in site.read_audit_log(f"?from={start}") if x["status"] != 503]
    assert [(x["token"], x["method"], x["path"], x["status"]) for x in entries] == [
        ("admin", "PATCH", "/v1/settings", 200),
        ("admin", "POST", "/v1/changes", 400),
        *[("alice", "POST", "/v1/scenarios", 202)] * 2,
    ]
    assert entries[0]["summary"] == '{"retention": "2h"}'
    assert entries[1]["summary"].endswith("... (6015 bytes)")
    interval = [twinwarp.parse_time(x) for x in (start, entries[0]["time"])]
    python_client = site.create_python_client("admin")
    assert list(python_client.iterate_audit_log(*interval))[-1] == entries[0]


def test_restore_keeps_tokens_revocations_and_the_whole_log(create_site, tmp_path):
    site = create_site(1)
    hashes_file = site.credentials / "token-hashes.json"
    original_hashes = hashes_file.read_bytes()
    commit_point = site.connect("admin").get_commit_point()
    site.back_up(tmp_path)
    site.add_token("paint", "ingest", "--area=paint")
    site.run_credentials("revoke-token", "--name=ingest")
    hashes_file.write_bytes(original_hashes)

    def close_sources(first_index):
        client = site.connect("admin")
        for index in range(first_index, 600, 20):
            client.send_until_decided("DELETE", f"/v1/sources/source-{index}")

    with ThreadPoolExecutor(20) as pool:
        list(pool.map(close_sources, range(20)))
    expected = site.read_audit_log()
    assert len({x["path"] for x in expected if x["method"] == "DELETE"}) == 601
    site.back_up(tmp_path)
    site.cluster.kill_node(0)
    site.cluster.erase_node_disk(0)
    run_twinwarp(
        *("restore", "--config", site.cluster.directory / "node-config.json"),
        *("--node=0", "--backup", tmp_path, "--label=1", "--at", commit_point),
    )
    site.cluster.start_node(0)
    assert site.read_audit_log() == expected
    assert site.get_decided_status("ingest", 0) == 401
    assert site.get_decided_status("paint", 0) == 422

    # New credentials replace all tokens.
    old_token = (site.credentials / "tokens/paint.token").read_text()
    hashes_file.unlink()
    shutil.rmtree(site.credentials / "tokens")
    site.run_credentials("create")
    (site.credentials / "tokens/paint.token").write_text(old_token)
    site.cluster.signal_node(0, signal.SIGHUP)
    wait_until(lambda: site.post_readings("paint").status == 401)


def test_offline_backup_has_tokens_revocations_and_the_log(create_site, tmp_path):
    site = create_site(1)
    hashes_file = site.credentials / "token-hashes.json"
    original_hashes = hashes_file.read_bytes()
    site.add_token("line-3", "ingest")
    site.run_credentials("revoke-token", "--name=ingest")
    hashes_file.write_bytes(original_hashes)
    expected = [entry["time"] for entry in site.read_audit_log()]
    site.cluster.kill_node(0)
    run_twinwarp("backup", "--data-dir", site.cluster.directory, "--output", tmp_path)

    def restore_node():
        site.cluster.erase_node_disk(0)
        return run_twinwarp(
            *("restore", "--config", site.cluster.directory / "node-config.json"),
            *("--node=0", "--backup", tmp_path, "--label=1"),
        ).stderr

    warnings = restore_node()
    assert "accepts the tokens [admin, line-3, plan, read]" in warnings
    assert "lack" not in warnings
    site.cluster.start_node(0)
    assert [entry["time"] for entry in site.read_audit_log()] == expected
    assert site.get_decided_status("ingest", 0) == 401
    assert site.get_decided_status("line-3", 0) == 200

    site.cluster.kill_node(0)
    (tmp_path / "tokens").unlink()
    assert 'has lost its file "tokens"' in restore_node()


def test_restore_keeps_the_revocations_of_a_former_database(create_site, tmp_path):
    site = create_site(1)
    site.back_up(tmp_path)
    site.create_python_client("admin").revoke_token("ingest")
    site.cluster.kill_node(0)
    data_directory = site.cluster.nodes[0]["data_dir"]
    shutil.move(f"{data_directory}/database", f"{data_directory}/database.old")
    run_twinwarp(
        *("restore", "--config", site.cluster.directory / "node-config.json"),
        *("--node=0", "--backup", tmp_path, "--label=1"),
    )
    site.cluster.start_node(0)
    assert site.get_decided_status("ingest", 0) == 401


def test_cluster_without_tokens_has_an_audit_log(cluster):
    cluster.send_until_decided("DELETE", "/v1/sources/gateway")
    output = run_twinwarp("query", "--audit", "--url", cluster.urls[3]).stdout
    entry = json.loads(output.splitlines()[-1])
    assert (entry["token"], entry["path"]) == (None, "/v1/sources/gateway")

    assert cluster.send_request("DELETE", "/v1/sources/a?force=1").status == 400

    def has_refusal():
        body = cluster.send_until_decided("GET", "/v1/audit").body
        entries = map(json.loads, body.splitlines())
        return ("force=1", 400) in [(x["summary"], x["status"]) for x in entries]

    wait_until(has_refusal)


def test_request_in_an_outage_is_recorded_after_its_node_restarts(start_cluster):
    """Node 5 is no voter. Its upgrade restarts it, and then it is killed."""
    cluster = start_cluster(plant=PLANT, node_count=6)
    for node in range(5):
        cluster.kill_node(node)
    path = "/v1/node/upgrade?id=7"
    assert cluster.send_request("PUT", path, node=5).status == 200
    assert cluster.send_request("POST", path, node=5).status == 204
    wait_until(
        lambda: cluster.send_until_decided("GET", path, node=5).json["has_switched"]
    )
    assert cluster.send_request("PATCH", "/v1/settings", {}, node=5).status == 400
    cluster.kill_node(5)
    for node in range(6):
        cluster.start_node(node)

    def list_requests():
        lines = cluster.send_until_decided("GET", "/v1/audit").body.splitlines()
        entries = [x for x in map(json.loads, lines) if x["path"] != "/v1/cluster"]
        return [(x["method"], x["status"]) for x in entries]

    wait_until(lambda: len(list_requests()) == 3)
    check, switch, change = list_requests()
    assert (check, switch[0], change[0]) == (("PUT", 200), "POST", "PATCH")
