"""The Python writer against a node that is overloaded."""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, HTTPServer

import twinwarp
from local_cluster import wait_until

READING_COUNT = 40000


class OverloadedNode(BaseHTTPRequestHandler):
    """Refuses the first request with readings, and records all in its server."""

    def send_json(self, status, body):
        self.send_response(status)
        if status == 503:
            self.send_header("Retry-After", "1")
        self.end_headers()
        self.wfile.write(json.dumps(body).encode())

    def do_GET(self):
        node = {"index": 0, "url": self.server.url, "state": "active"}
        sensors = [{"name": "s", "lp": 0}]
        routing = {"epoch": 1, "lp_primaries": [0], "lp_standbys": [0]}
        self.send_json(200, {"sensors": sensors, "nodes": [node]} | routing)

    def do_DELETE(self):
        self.send_response(204)
        self.end_headers()

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if body["readings"] and not self.server.refusal:
            self.server.refusal = (time.monotonic(), body)
            return self.send_json(503, {})
        self.server.requests.append((time.monotonic(), self.headers, body))
        count = len(body["readings"])
        self.send_json(200, {"accepted": count, "duplicates": 0, "refused": []})


def test_sends_a_backlog_oldest_first_and_waits_for_retry_after():
    with HTTPServer(("127.0.0.1", 0), OverloadedNode) as server:
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.refusal, server.requests = None, []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = twinwarp.Client([server.url])
        with twinwarp.Writer(
            client, "cell 7", max_disorder=0, flush_interval=600
        ) as writer:
            start_time = time.time_ns()
            pending_times = set(range(start_time, start_time + READING_COUNT))
            for reading_time in sorted(pending_times, reverse=True):
                writer.write("s", 1, reading_time)
        server.shutdown()

    refusal_time, refused_body = server.refusal
    retry_times = [x for x, _, body in server.requests if body == refused_body]
    assert retry_times[-1] >= refusal_time + 0.5
    partial_count = 0
    for _, headers, body in server.requests:
        times = {reading["time"] for reading in body["readings"]}
        pending_times -= times
        assert headers["Twinwarp-Source"] == "cell%207"
        assert all(int(headers["Twinwarp-Oldest-Time"]) <= x for x in times)
        if pending_times and (body["watermark"] or 0) >= start_time:
            assert body["watermark"] < min(pending_times)
            partial_count += 1
    assert not pending_times and partial_count >= 2


class FullArchiveNode(OverloadedNode):
    """Refuses the readings at time 5 as late, and archives none while `is_full`."""

    def do_POST(self):
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.watermarks.append(body["watermark"])
        refused = [
            {"index": index, "code": "too_late", "message": ""}
            | {"archived": not self.server.is_full}
            for index, reading in enumerate(body["readings"])
            if reading["time"] == 5
        ]
        count = len(body["readings"]) - len(refused)
        self.send_json(200, {"accepted": count, "duplicates": 0, "refused": refused})


def test_gateway_continues_beside_a_late_reading_and_keeps_its_hold():
    with HTTPServer(("127.0.0.1", 0), FullArchiveNode) as server:
        server.url = f"http://127.0.0.1:{server.server_port}"
        server.is_full, server.watermarks = True, []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with twinwarp.Writer(
            twinwarp.Client(server.url),
            "plc",
            max_disorder=0,
            follows_clock=False,
            on_refusal=print,
        ) as writer:
            for reading_time in (5, 2000):
                writer.write("s", 1, reading_time)
                assert writer.flush_unless_late() == 5
            server.is_full = False
            writer.set_complete_time(1000, is_catching_up=True)
            wait_until(lambda: 1002 in server.watermarks)
            wait_until(lambda: writer.flush_unless_late() is None)
        server.shutdown()
