"""The OPC UA bridge, against a node-opcua server."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

import twinwarp
from ingest_support import list_holding_sources
from local_cluster import REPOSITORY, wait_until
from pausable_proxy import start_proxy

PEERS = REPOSITORY / "build-opcua"
MILLISECOND = 10**6
SENSOR_KINDS = {"fault": "fault", "counter": "counter", "verdict": "verdict"}
SENSOR_KINDS |= {"done": "cycle_complete"}
pytestmark = pytest.mark.skipif(
    not (PEERS / "installed").exists(), reason="run tools/install-opcua-peers"
)


def create_certificate(directory, name):
    subprocess.run(
        [
            *("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes"),
            *("-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem"),
            *("-addext", f"subjectAltName=URI:urn:test:{name},IP:127.0.0.1"),
            "-addext",
            "keyUsage=digitalSignature,nonRepudiation,keyEncipherment,"
            "dataEncipherment,keyCertSign",
        ],
        cwd=directory,
        check=True,
        capture_output=True,
    )


class Site:
    """A server with `tag_count` tags, a cluster with their sensors, and bridges."""

    def __init__(
        self, start_cluster, directory, cleanup, tag_count, other_tags, max_hold
    ):
        self.directory, self.cleanup, self.tag_count = directory, cleanup, tag_count
        names = ["broken", *other_tags, *(f"tag{index}" for index in range(tag_count))]
        plant = {
            "format": 1,
            "objects": [
                {"name": "in", "type": "source", "interval": "1m", "next": ["weld"]},
                {
                    "name": "weld",
                    "type": "station",
                    "cycle_time": "1s",
                    "next": ["check"],
                },
                {
                    "name": "check",
                    "type": "inspection",
                    "cycle_time": "1s",
                    "next": ["out"],
                },
                {"name": "out", "type": "sink"},
            ],
            "sensors": [
                {"name": x, "kind": SENSOR_KINDS.get(x, "analog")}
                | {
                    "object": {"fault": "weld", "counter": "weld"}.get(
                        x, "check" if x in SENSOR_KINDS else "in"
                    )
                }
                for x in names
            ],
        }
        self.cluster = start_cluster("--max-hold", max_hold, plant=plant, node_count=1)
        self.tag_map = directory / "tags.csv"
        rows = "".join(f'"ns=1;s={name}";{name}\r\n' for name in names)
        self.tag_map.write_text(f"\ufeffTag;Sensor\r\n{rows}")
        for name in ("server", "bridge"):
            create_certificate(directory, name)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        self.start_server()

    def start_process(self, command, environment, **options):
        process = subprocess.Popen(
            list(map(str, command)), env=os.environ | environment, **options
        )
        self.cleanup.callback(process.wait)
        self.cleanup.callback(process.kill)
        return process

    def start_server(self):
        script = Path(__file__).with_name("opcua_server.cjs")
        with (self.directory / "values").open("w") as output:
            self.server = self.start_process(
                ["node", script, self.directory, self.port, self.tag_count],
                {"NODE_PATH": str(PEERS / "node_modules")},
                stdin=subprocess.PIPE,
                stdout=output,
                text=True,
            )
        wait_until(self.list_served_times)

    def set_tag(self, name, value, source_time=0):
        """Returns once the server has had time to sample. 0 is the server's time."""
        line = json.dumps([name, value, source_time // MILLISECOND])
        print(line, file=self.server.stdin, flush=True)
        self.wait_for_served_values(2)

    def wait_for_served_values(self, count):
        served_count = len(self.list_served_times())
        wait_until(lambda: len(self.list_served_times()) >= served_count + count)

    def list_values(self, sensor, start):
        with twinwarp.Client(self.cluster.url) as client:
            end = max(client.get_commit_point(), start)
            return [x.value for x in client.iterate_readings(start, end, sensor=sensor)]

    def list_served_times(self):
        lines = (self.directory / "values").read_text().split("\n")[:-1]
        return [int(line) * MILLISECOND for line in lines if line.isdecimal()]

    def start_bridge(self, *options, password="secret", user="twin"):
        return self.start_process(
            [
                *(PEERS / "python/bin/python", "-m", "twinwarp.opcua"),
                *("--url", self.cluster.url, "--source", "plc", "--user", user),
                *("--server", f"opc.tcp://127.0.0.1:{self.port}", "--max-disorder=1"),
                *("--tag-map", self.tag_map, "--state-directory", "state"),
                *("--certificate", "bridge.pem", "--private-key", "bridge.key"),
                *("--server-certificate", "server.pem", *options),
            ],
            {"PYTHONPATH": str(REPOSITORY / "python")}
            | {"TWINWARP_OPCUA_PASSWORD": password},
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        )

    def wait_for_delivery(self):
        """Returns a time from which the bridge has delivered values."""
        wait_until(lambda: list_holding_sources(self.cluster))
        # The hold may be that of an earlier subscription.
        self.cluster.wait_for_commit(time.time_ns())
        start = time.time_ns()
        self.cluster.wait_for_commit(start)
        return start

    def check_readings(self, start):
        """Every value since `start` is stored once, at its source timestamp."""
        end = self.wait_for_delivery()
        times = [x for x in self.list_served_times() if start < x <= end]
        with twinwarp.Client(self.cluster.url) as client:
            stored = [
                (x.time, x.value)
                for x in client.iterate_readings(start, end)
                if x.sensor.startswith("tag")
            ]
        assert times
        assert stored == [
            (x, x / MILLISECOND) for x in times for _ in range(self.tag_count)
        ]


@pytest.fixture
def create_site(start_cluster, tmp_path):
    with contextlib.ExitStack() as cleanup:
        yield lambda tag_count, *other_tags, max_hold="2m": Site(
            start_cluster, tmp_path, cleanup, tag_count, other_tags, max_hold
        )


def test_no_value_is_lost_while_each_side_is_killed(create_site):
    site = create_site(20, "counter")
    bridge = site.start_bridge()
    start = site.wait_for_delivery()
    sensors = site.cluster.get_json("/v1/objects/in")["state"]["sensors"]
    assert sensors["broken"]["value"] is None

    # The bridge has received values that the cluster lacks. The second time, it
    # cannot resume its session, and so transfers the subscription.
    for forgets_session in (False, True):
        site.cluster.kill_node(0)
        served_count = len(site.list_served_times())
        wait_until(lambda: len(site.list_served_times()) > served_count + 5)
        bridge.kill()
        bridge.wait()
        if forgets_session:
            (site.directory / "state/plc.opcua-session").unlink()
        site.cluster.start_node(0)
        bridge = site.start_bridge()
        site.check_readings(start)

    site.server.kill()
    site.server.wait()
    site.start_server()
    site.check_readings(site.wait_for_delivery())
    wait_until(lambda: site.list_values("counter", start)[-1:] == [0])
    bridge.send_signal(signal.SIGTERM)
    counts = json.loads(bridge.communicate()[0])
    # The bridge has waited for over a second before its close.
    stop_time = time.time_ns() - 500 * MILLISECOND
    assert counts["lost_subscriptions"] == 1 and counts["republished"] > 0
    assert not list_holding_sources(site.cluster)
    site.cluster.wait_for_commit(time.time_ns())
    # Only the cluster's outage has this sequence, which lets `restate` drop it.
    with twinwarp.Client(site.cluster.url) as client:
        *_, outage = client.iterate_readings(
            start, client.get_commit_point(), sensor="counter"
        )
    assert (outage.value, outage.sequence) == (None, 2**32 - 1)
    assert outage.time < stop_time
    assert site.list_values("tag0", start)[-1] is not None


def test_lost_acknowledgement_repeats_no_value(create_site):
    site = create_site(1, "pulse", "untimed")
    with start_proxy(f"opc.tcp://127.0.0.1:{site.port}") as proxy:
        site.start_bridge("--server", proxy.url.replace("http", "opc.tcp"))
        start = site.wait_for_delivery()
        for _ in range(3):
            proxy.drops_next_request.set()
            wait_until(lambda: not proxy.drops_next_request.is_set())
            end = site.wait_for_delivery()
        site.check_readings(start)

    with twinwarp.Client(site.cluster.url) as client:
        readings = list(client.iterate_readings(start, end))
    pulses = [(x.time, x.value) for x in readings if x.sensor == "pulse"]
    assert pulses and len(set(pulses)) == len(pulses)
    assert any(x.sensor == "untimed" and x.value for x in readings)


@pytest.mark.parametrize("user, policy", [("", "default"), ("twin", "None")])
def test_reconnects_resume_one_session_with_an_encrypted_password(
    create_site, user, policy
):
    site = create_site(1, "verdict")
    traffic = []

    def record_and_garble(data):
        traffic.append(data)
        return data.replace(b"garbled", b"garbl\xe9d")

    with start_proxy(f"opc.tcp://127.0.0.1:{site.port}") as proxy:
        proxy.filter_bytes = record_and_garble
        url = proxy.url.replace("http", "opc.tcp")
        options = ["--server", url]
        if policy != "default":
            options += ["--security-policy", policy]
        site.start_bridge(*options, "--publishing-interval=1", user=user)
        start = site.wait_for_delivery()
        for _ in range(2):
            proxy.drops_next_request.set()
            wait_until(lambda: not proxy.drops_next_request.is_set())
            site.wait_for_delivery()
        if policy == "None":
            # That string is not UTF-8.
            site.set_tag("verdict", "garbled")
            assert wait_until(lambda: site.list_values("verdict", start)) == [None]
        site.check_readings(start)
    assert (site.directory / "sessions").read_text() == "."
    assert b"secret" not in b"".join(traffic)
    assert (b"tag0" in b"".join(traffic)) == (policy == "None")


def test_events_count_once_and_gaps_have_bad_quality(create_site):
    site = create_site(1, "verdict", "done", "fault")
    bridge = site.start_bridge()
    start = site.wait_for_delivery()
    for _ in range(2):
        site.set_tag("verdict", "scrap")

    # The two values have one timestamp, which is not committed before both arrive.
    pulse_time = (time.time_ns() // MILLISECOND + 6000) * MILLISECOND
    site.set_tag("done", 1, pulse_time)
    progress_file = site.directory / "state/plc.opcua-progress"
    wait_until(lambda: f'["done", {pulse_time}' in progress_file.read_text())
    bridge.kill()
    bridge.wait()
    site.set_tag("done", 0, pulse_time)
    bridge = site.start_bridge()
    site.cluster.wait_for_commit(pulse_time)
    assert site.list_values("done", start) == [1, 0]
    assert site.list_values("verdict", start) == ["scrap"] * 2

    # The server's initial verdict has a new timestamp.
    gap_start = site.cluster.get_commit_point()
    site.server.kill()
    site.server.wait()
    site.start_server()
    site.wait_for_delivery()
    assert site.list_values("verdict", gap_start) == [None]
    assert None in site.list_values("tag0", gap_start)

    # The bridge then lacks a message that the server no longer has.
    bridge.kill()
    bridge.wait()
    gap_start = site.cluster.get_commit_point()
    state = json.loads(progress_file.read_text().partition("\n")[0])
    state[0]["next_number"] = 1
    progress_file.write_text(json.dumps(state))
    site.start_bridge()
    wait_until(lambda: site.list_values("fault", gap_start)[-2:] == [None, 0])
    site.check_readings(site.wait_for_delivery())


def test_restart_without_state_files_marks_the_gap(create_site):
    site = create_site(1)
    bridge = site.start_bridge()
    start = site.wait_for_delivery()
    bridge.kill()
    bridge.wait()
    shutil.rmtree(site.directory / "state")
    site.wait_for_served_values(20)
    site.start_bridge()
    site.wait_for_delivery()
    assert None in site.list_values("tag0", start)


def test_unchanged_tags_are_observed_after_a_lost_hold(create_site):
    site = create_site(1, "fault", "counter", max_hold="1s")
    start = site.cluster.get_commit_point()

    def has_values(expected):
        values = [site.list_values(x, start)[-1:] for x in ("fault", "counter")]
        return values == [[expected]] * 2

    with start_proxy(f"opc.tcp://127.0.0.1:{site.port}") as proxy:
        bridge = site.start_bridge("--server", proxy.url.replace("http", "opc.tcp"))
        wait_until(lambda: has_values(0))
        with proxy.hold_traffic():
            wait_until(lambda: has_values(None))
        wait_until(lambda: has_values(0))

        site.cluster.kill_node(0)
        site.wait_for_served_values(5)
        bridge.send_signal(signal.SIGTERM)
        assert "undecided" in bridge.communicate(timeout=60)[1]


def test_server_that_is_lost_before_the_first_watermark_is_an_outage(create_site):
    site = create_site(1, "fault", max_hold="1s")
    start = site.cluster.get_commit_point()
    progress_file = site.directory / "state/plc.opcua-progress"
    is_link_repaired = False

    def drop_after_first_message(data):
        has_stored = '"next_number": 2,' in progress_file.read_text()
        return b"" if has_stored and not is_link_repaired else data

    with start_proxy(f"opc.tcp://127.0.0.1:{site.port}") as proxy:
        proxy.filter_bytes = drop_after_first_message
        site.start_bridge("--server", proxy.url.replace("http", "opc.tcp"))
        wait_until(lambda: site.list_values("fault", start) == [0, None])
        is_link_repaired = True
        wait_until(lambda: site.list_values("fault", start)[-1] == 0)


def test_documented_commands_start_a_bridge(create_site):
    site = create_site(1)
    page = (REPOSITORY / "docs/opcua.md").read_text()
    script = "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL))
    # The test's cluster has no credentials.
    replacements = {
        r"pip install .*|--token-file \S+ --ca-file \S+": "",
        "twinwarp-opcua": f"exec {PEERS}/python/bin/python -m twinwarp.opcua",
        r"\bURL\b": site.cluster.url,
        "plc7:4840": f"127.0.0.1:{site.port}",
        "plc7.der": "server.pem",
    }
    for pattern, replacement in replacements.items():
        script = re.sub(pattern, replacement, script)
    environment = {"PYTHONPATH": str(REPOSITORY / "python")}
    environment["HOME"] = str(site.directory)
    site.start_process(["bash", "-ec", script], environment, cwd=site.directory)
    start = site.cluster.get_commit_point()
    wait_until(lambda: site.list_values("tag0", start))


def test_units():
    """They need asyncua, which the interpreter of pytest lacks."""
    subprocess.run(
        [PEERS / "python/bin/python", Path(__file__).with_name("opcua_unit_tests.py")],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "python")},
        check=True,
    )


@pytest.mark.idle_cores
def test_sustains_5000_values_per_second(create_site):
    site = create_site(500)
    site.start_bridge()
    start = site.wait_for_delivery()
    site.cluster.wait_for_commit(start + 5000 * MILLISECOND)
    assert time.time_ns() < start + 8000 * MILLISECOND
    site.check_readings(start)


def test_names_the_cause_of_a_refusal(create_site):
    site = create_site(1)

    def read_error(*options, **keywords):
        bridge = site.start_bridge(*options, **keywords)
        error = bridge.communicate(timeout=60)[1]
        assert bridge.returncode == 1 and "Traceback" not in error, error
        return error

    assert "BadUserAccessDenied" in read_error(password="wrong")
    for row, cause in (
        ("ns=1;s=absent,tag0", "BadNodeIdUnknown"),
        ("nsu=urn:absent;s=tag0,tag0", "the server refuses"),
        ("tag0,tag0", "line 2: tag='tag0' is no NodeId"),
        ("ns=1;s=tag0,absent", "line 2: sensor='absent' is not in the plant"),
    ):
        site.tag_map.write_text(f"tag,sensor\n{row}\n")
        assert cause in read_error()
