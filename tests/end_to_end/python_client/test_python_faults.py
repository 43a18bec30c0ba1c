"""The Python client against mock nodes that fail."""

import json
import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

import twinwarp
from ingest_support import SECOND
from local_cluster import wait_until

pytestmark = pytest.mark.long_running


class MockHandler(BaseHTTPRequestHandler):
    def send_json(self, status, body):
        self.send_response(status)
        self.send_header("Twinwarp-Epoch", self.server.catalog["epoch"])
        if self.server.catalog.get("is_saturated"):
            self.send_header("Twinwarp-Saturated", "true")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def handle_request(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        node = self.server
        if status := node.intercept_request(self.command, self.path):
            return self.send_json(status, {})
        if len(body) > node.catalog.get("max_body_bytes", 16 << 20):
            return self.send_json(413, {})
        if self.command == "DELETE":
            node.poll_headers.append(self.headers.get("Twinwarp-Poll"))
        if self.command != "POST":
            return self.send_json(200, node.catalog)
        request = json.loads(body)
        node.requests.append(request)
        refused = [
            {"index": index, "code": "invalid", "message": ""}
            for index, reading in enumerate(request["readings"])
            if reading["value"] == "invalid"
        ]
        accepted_count = len(request["readings"]) - len(refused)
        commit_point = time.strftime("%FT%T.000000000Z", time.gmtime(time.time() - 60))
        self.send_json(
            200,
            {"accepted": accepted_count, "duplicates": 0, "refused": refused}
            | {"commit_point": commit_point},
        )

    do_GET = do_POST = do_DELETE = handle_request


@pytest.fixture
def nodes():
    """Three nodes that share `requests`. The first is the primary, the last its
    standby."""
    servers = [ThreadingHTTPServer(("127.0.0.1", 0), MockHandler) for _ in range(3)]
    catalog = {"sensors": [{"name": "s", "lp": 0}], "nodes": []}
    catalog |= {"epoch": 1, "lp_primaries": [0], "lp_standbys": [2]}
    requests, poll_headers = [], []
    for index, server in enumerate(servers):
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.catalog, server.requests = catalog, requests
        server.poll_headers = poll_headers
        server.intercept_request = lambda method, path: None
        server.is_resumed = threading.Event()
        catalog["nodes"].append({"index": index, "url": server.url, "state": "active"})
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
    yield servers
    for server in servers:
        server.is_resumed.set()
        server.shutdown()
        server.server_close()


def pause_node(node, paused_path=None):
    """Returns a list that receives the path of each delayed request."""
    paths = []

    def delay_request(method, path):
        if paused_path in (None, path):
            paths.append(path)
            node.is_resumed.wait()

    node.intercept_request = delay_request
    return paths


def create_writer(nodes, **options):
    client = twinwarp.Client([node.url for node in nodes], timeout=15)
    return twinwarp.Writer(client, "cell-7", **options)


def list_readings(nodes):
    return [reading for request in nodes[0].requests for reading in request["readings"]]


def wait_for_next_round(nodes):
    """Returns a watermark that was computed after the call."""
    request_count = len(nodes[0].requests)
    wait_until(lambda: len(nodes[0].requests) >= request_count + 2)
    return nodes[0].requests[-1]["watermark"]


def test_writer_splits_a_request_after_413(nodes):
    nodes[0].catalog["max_body_bytes"] = 1000
    refusals = []
    start = time.time_ns() - SECOND
    options = {"flush_interval": 3600, "on_refusal": refusals.append}
    with create_writer(nodes, **options) as writer:
        written = [
            writer.write("s", "invalid" if index % 40 == 39 else index, start + index)
            for index in range(100)
        ]
        writer.flush()

    assert [refusal.reading for refusal in refusals] == [written[39], written[79]]
    # A hedged request may arrive twice.
    missing_times = {reading.time for reading in written}
    for request in nodes[0].requests[1:]:
        missing_times -= {reading["time"] for reading in request["readings"]}
        assert not (request["readings"] and request["watermark"] and missing_times)
    assert not missing_times


@pytest.mark.parametrize(
    "is_poll, second_sensor, expected_header",
    [(None, "t", "true"), (None, "s", None), (True, "s", "true"), (False, "t", None)],
)
def test_close_states_whether_the_writer_was_a_poll(
    nodes, monkeypatch, is_poll, second_sensor, expected_header
):
    with create_writer(nodes, is_poll=is_poll) as writer:
        writer.write("s", 1)
        monkeypatch.setattr(
            "twinwarp.writer.time_ns", lambda: time.time_ns() + 3 * SECOND
        )
        writer.write(second_sensor, 2)

    assert set(nodes[0].poll_headers) == {expected_header}


@pytest.mark.parametrize("state", ["behind", "expired"])
def test_writer_holds_at_the_commit_point_unless_it_is_lost(nodes, state):
    nodes[0].catalog["commit_point"] = "1970-01-01T00:00:05.000000000Z"
    nodes[0].catalog["sources"] = [{"name": "cell-7", "holding": False, "state": state}]
    with create_writer(nodes, follows_clock=False) as writer:
        writer.hold_at_commit_point()
        watermarks = {request["watermark"] for request in nodes[0].requests} - {None}

    assert watermarks == ({5 * SECOND} if state == "behind" else set())


def test_writer_sends_a_backlog_after_the_main_thread_has_returned(nodes):
    script = f"""
import atexit, twinwarp
writer = twinwarp.Writer(twinwarp.Client({nodes[0].url!r}), "x", flush_interval=600)
atexit.register(writer.close)
for index in range(9000):
    writer.write("s", index)
"""
    variables = os.environ | {"PYTHONPATH": str(Path(twinwarp.__file__).parents[1])}
    subprocess.run([sys.executable, "-c", script], env=variables, check=True)

    assert {x["value"] for x in list_readings(nodes)} == set(range(9000))


def test_routing_refresh_does_not_block_readings(nodes, monkeypatch):
    monkeypatch.setattr(twinwarp.writer, "_ROUTING_INTERVAL_SECONDS", 0)
    with create_writer(nodes) as writer:
        paths = [pause_node(node, "/v1/routing") for node in nodes]
        wait_until(lambda: any(paths))
        writer.write("s", 1)

    assert {x["value"] for x in list_readings(nodes)} == {1}


@pytest.mark.parametrize("thread_delay", [0, 0.2])
def test_standby_gets_the_request_of_a_paused_primary(nodes, monkeypatch, thread_delay):
    monkeypatch.setattr(twinwarp.hedging, "_HEDGE_DELAYS_SECONDS", (0.025, 600))
    monkeypatch.setattr(twinwarp.hedging, "_MIN_ATTEMPT_TIMEOUT_SECONDS", 600)
    monkeypatch.setattr(twinwarp.hedging, "_MAX_ATTEMPT_TIMEOUT_SECONDS", 600)
    with create_writer(nodes, flush_interval=600) as writer:
        for node in nodes[:2]:
            pause_node(node, "/v1/readings")
        send_request = twinwarp.transport.Transport.send_until_decided

        def send_after_delay(*arguments, **options):
            time.sleep(thread_delay)
            return send_request(*arguments, **options)

        monkeypatch.setattr(
            twinwarp.transport.Transport, "send_until_decided", send_after_delay
        )
        writer.write("s", 1)
        writer.flush()

        assert [x["value"] for x in list_readings(nodes)] == [1]


def test_saturated_cluster_gets_a_copy_only_after_600_ms(nodes, monkeypatch):
    monkeypatch.setattr(twinwarp.hedging, "_OVERLOAD_SECONDS", 600)
    nodes[0].catalog["is_saturated"] = True
    with create_writer(nodes, flush_interval=600) as writer:
        pause_node(nodes[0], "/v1/readings")
        start_time = time.monotonic()
        writer.write("s", 1)
        writer.flush()

        assert time.monotonic() - start_time >= 0.6


def test_new_epoch_in_a_response_refreshes_the_routing(nodes, monkeypatch):
    monkeypatch.setattr(twinwarp.writer, "_ROUTING_INTERVAL_SECONDS", 600)
    with create_writer(nodes):
        paths = []
        for node in nodes:
            node.intercept_request = lambda method, path: paths.append(path)
        nodes[0].catalog["epoch"] = 2

        wait_until(lambda: "/v1/routing" in paths)


def test_paused_node_gets_no_second_attempt(nodes):
    client = twinwarp.Client(nodes[0].url)
    paths = pause_node(nodes[0])
    for node in nodes[1:]:
        node.intercept_request = lambda method, path: 503 if len(paths) < 3 else None

    client.transport.send_until_decided(
        "GET", "/v1/commit", timeout=60, attempt_timeout=0.5
    )

    assert paths[:3] == ["/v1/commit", "/healthz", "/healthz"]


def test_attempt_timeout_grows_for_responsive_nodes(nodes):
    client = twinwarp.Client(nodes[0].url)
    for node in nodes:
        node.intercept_request = lambda _, path: time.sleep(0.3 * (path != "/healthz"))

    response = client.transport.send_until_decided(
        "GET", "/v1/commit", timeout=30, attempt_timeout=0.1
    )

    assert response.status == 200


@pytest.mark.parametrize("status", [401, 403])
def test_token_error_needs_a_majority(nodes, status):
    with create_writer(nodes) as writer:
        nodes[0].intercept_request = lambda method, path: status
        writer.write("s", 1)
    assert {x["value"] for x in list_readings(nodes)} == {1}

    for node in nodes:
        node.intercept_request = lambda method, path: status
    with pytest.raises(twinwarp.ApiError, match=str(status)):
        create_writer(nodes)


def test_watermark_waits_for_the_backlog_of_a_blocked_thread(nodes):
    with create_writer(nodes, max_pending_count=1) as writer:
        for node in nodes:
            pause_node(node)

        def write_backlog():
            writer.write("s", 1)
            writer.write("s", 2)

        with ThreadPoolExecutor(1) as executor:
            executor.submit(write_backlog)
            time.sleep(8)
            resume_time = time.time_ns()
            for node in nodes:
                node.is_resumed.set()
        writer.write("s", 3)
        writer.flush()
        request = [x for x in nodes[0].requests if x["readings"]][-1]

        assert request["watermark"] < resume_time - 2 * SECOND
        wait_until(lambda: wait_for_next_round(nodes) > resume_time)


def test_thread_that_only_flushes_has_no_backlog(nodes):
    with create_writer(nodes, flush_interval=600) as writer:
        for node in nodes:
            node.intercept_request = lambda method, path: time.sleep(0.4)
        times = []
        for value in range(5):
            times.append(time.time_ns())
            with ThreadPoolExecutor(1) as executor:
                executor.submit(writer.write, "s", value)
            writer.flush()

        assert max(x["watermark"] for x in nodes[0].requests) > times[2]


def test_second_close_ends_the_hold_and_raises_refusals(nodes):
    client = twinwarp.Client(nodes[0].url)
    writer = twinwarp.Writer(client, "cell-7")
    writer.write("s", "invalid")
    wait_for_next_round(nodes)
    for node in nodes:
        node.intercept_request = lambda method, _: 503 if method == "DELETE" else None
    client.timeout = 0.5
    with pytest.raises(twinwarp.UnavailableError):
        writer.close()

    methods = []
    for node in nodes:
        node.intercept_request = lambda method, _: methods.append(method)
    client.timeout = 30
    with pytest.raises(twinwarp.RefusedError):
        writer.close()
    assert "DELETE" in methods
    writer.close()


def test_on_refusal_may_write_flush_and_raise(nodes):
    def handle_refusal(refusal):
        writer.write("s", None)
        writer.write("s", 2)
        writer.flush()
        raise KeyError(refusal.code)

    writer = create_writer(nodes, max_pending_count=1, on_refusal=handle_refusal)
    writer.write("s", "invalid")
    with pytest.raises(twinwarp.RefusedError):
        writer.flush()
    writer.write("s", 3)
    writer.close()

    assert {x["value"] for x in list_readings(nodes)} == {"invalid", None, 2, 3}


def test_values_of_one_time_get_ascending_sequences(nodes):
    now = time.time_ns()
    with create_writer(nodes) as writer:
        sequences = [writer.write("s", x, now).sequence for x in (0, 1, 1, 0, None)]
        assert sequences == [0, 1, 1, 2, 3]
        assert writer.write("s", 1, now, sequence=0).sequence == 0
        assert writer.write("s", 2, now + 1).sequence == 0


def test_sequences_distinguish_values_as_the_cluster_does(nodes):
    now = time.time_ns()
    with create_writer(nodes) as writer:
        values = (1, 1.0, True, 0.0, 0, -0.0)
        sequences = [writer.write("s", value, now).sequence for value in values]
        assert sequences == [0, 0, 1, 2, 2, 3]


def test_no_reading_invalidates_a_request(nodes):
    with create_writer(nodes, flush_interval=600) as writer:
        for arguments in ([10**400], [1, -(10**400)], [1, 1, 10**400]):
            with pytest.raises(ValueError, match="range of a double"):
                writer.write("s", *arguments)
        with pytest.raises(ValueError, match="the limit is"):
            writer.write("s", "x" * (17 << 20))
        with pytest.raises(TypeError, match="must be a string"):
            writer.write(["s"], 1)
        times = {writer.write("s", "x" * (1 << 20)).time for _ in range(17)}

    assert {x["time"] for x in list_readings(nodes)} == times


@pytest.mark.parametrize("step", [3600 * SECOND, -3600 * SECOND])
def test_writer_recovers_from_a_clock_step(nodes, monkeypatch, step):
    with create_writer(nodes) as writer:
        first = writer.write("s", 1)
        with monkeypatch.context() as patch:
            patch.setattr(twinwarp.writer, "time_ns", lambda: time.time_ns() + step)
            assert writer.write("s", 2).time > first.time
            wait_for_next_round(nodes)

        assert first.time < writer.write("s", 3).time <= time.time_ns()
        assert wait_for_next_round(nodes) < time.time_ns()
