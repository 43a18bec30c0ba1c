"""One call of the Python client's submit_scenario creates two what-ifs.

A proxy closes the connection instead of forwarding the first 202, and the client
repeats the POST. The caller never learns the first ID. --control forwards every
response.
"""

import http.server
import threading

from plant_support import IS_CONTROL, run_check, start_cluster
from twinwarp import Client

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "500ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
}


def check_scenario_count():
    scenario_ids = []

    class ProxyHandler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = dict(self.headers) | {"Accept-Encoding": "identity"}
            response = cluster.send_until_decided(
                self.command, self.path, body or None, headers=headers
            )
            if response.status == 202:
                scenario_ids.append(response.json["id"])
                if len(scenario_ids) == 1 and not IS_CONTROL:
                    self.close_connection = True
                    return
            content = response.body.replace(cluster.url.encode(), proxy_url.encode())
            self.send_response_only(response.status)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_POST = forward_request

    with (
        start_cluster(PLANT, node_count=1) as cluster,
        http.server.ThreadingHTTPServer(("127.0.0.1", 0), ProxyHandler) as proxy,
    ):
        proxy_url = f"http://127.0.0.1:{proxy.server_port}"
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        with Client(proxy_url) as client:
            client.submit_scenario("1m")
        proxy.shutdown()
    return len(set(scenario_ids)) == 1, "1 scenario ID", scenario_ids


run_check(check_scenario_count)
