"""Which requests the Python client repeats, against mock nodes."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

import twinwarp

TIME = "2027-01-04T06:00:00.000000000Z"
ANSWER = {"nodes": [], "epoch": 1, "lp_primaries": [], "lp_standbys": []}
ANSWER |= {"commit_point": TIME, "time": TIME, "refused": [], "rows": ["row"]}
READING = b'{"sensor":"s","time":"%s","value":1,"sequence":0}\n' % TIME.encode()
END_MARKER = b'{"end":true}\n'


class MockHandler(BaseHTTPRequestHandler):
    def send_body(self, status, body, content_type="application/json"):
        self.send_response(status)
        self.send_header("Content-Type", content_type)
        self.end_headers()
        self.wfile.write(body if isinstance(body, bytes) else json.dumps(body).encode())

    def do_GET(self):
        node = self.server
        node.paths.append(self.path)
        node.is_paused |= self.path.startswith(node.pausing_path)
        if node.is_paused:
            node.has_ended.wait()
        elif self.path.startswith(("/v1/readings", "/v1/events")):
            assert "end-marker=true" in self.headers["Accept"]
            self.send_body(200, node.export, "application/x-ndjson; end-marker=true")
        else:
            self.send_body(200, ANSWER)

    def do_POST(self):
        node = self.server
        body = self.rfile.read(int(self.headers["Content-Length"]))
        node.bodies.append(json.loads(body))
        if not node.failures:
            self.send_body(200, ANSWER)
        elif failure := node.failures.pop(0):
            self.send_body(*failure)


@pytest.fixture
def nodes():
    """Two nodes that share `bodies`, and `failures`, where None drops a response."""
    servers = [ThreadingHTTPServer(("127.0.0.1", 0), MockHandler) for _ in range(2)]
    bodies, failures, has_ended = [], [], threading.Event()
    for server in servers:
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.bodies, server.failures, server.has_ended = bodies, failures, has_ended
        server.paths, server.pausing_path, server.is_paused = [], "none", False
        threading.Thread(target=server.serve_forever, args=[0.02], daemon=True).start()
    yield servers
    has_ended.set()
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.fixture
def client(nodes):
    with twinwarp.Client([node.url for node in nodes]) as result:
        yield result


def create_failure(message):
    return 503, {"error": {"code": "unavailable", "message": message}}


@pytest.mark.parametrize("failure", [None, (504, b"Gateway Timeout")])
def test_correction_with_unknown_outcome_is_repeated_only_with_a_time(
    nodes, client, failure
):
    nodes[0].failures.append(failure)
    with pytest.raises(twinwarp.UnavailableError, match="outcome .* is unknown"):
        client.submit_inventory({"belt": ["A"]})
    assert len(nodes[0].bodies) == 1

    nodes[0].failures.append(failure)
    client.remove_part("A", at=7)
    assert [body["time"] for body in nodes[0].bodies[1:]] == [7, 7]


def test_correction_keeps_the_time_that_an_error_names(nodes, client):
    named_failure = create_failure(f"no epoch; repeat the request with time={TIME}")
    nodes[0].failures += [create_failure("no coordinator"), named_failure, None]
    client.move_part("A", "belt")
    assert [body.get("time") for body in nodes[0].bodies] == [None, None, TIME, TIME]


def test_long_read_leaves_a_node_that_pauses(nodes, client):
    nodes[0].pausing_path = "/v1/kpis"
    assert client.list_station_kpis(1, 2) == ["row"]


def test_export_requires_its_end_marker(nodes, client):
    nodes[0].export = b"\n" + READING + b"\n" + END_MARKER
    assert [reading.value for reading in client.iterate_readings(1, 2)] == [1]
    for nodes[0].export in (b"", READING, READING[:-9], READING + END_MARKER[:-1]):
        with pytest.raises(twinwarp.UnavailableError, match="incomplete"):
            list(client.iterate_readings(1, 2))


def test_search_for_events_asks_for_markers(nodes, client):
    nodes[0].export = b'{"cursor":"c","type":"progress"}\n' + END_MARKER
    assert list(client.iterate_events(types=["alarm"])) == []
    assert nodes[0].paths[-1] == "/v1/events?types=alarm%2Cprogress"
    for types, expected in ((iter(["alarm"]), "alarm%2Cprogress"), ([], "")):
        list(client.iterate_events(types=types))
        assert nodes[0].paths[-1] == f"/v1/events?types={expected}"
