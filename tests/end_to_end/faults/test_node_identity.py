"""A node index belongs to one disk, and a failed declare-lost has no effect."""

import contextlib
import http.server
import json
import shutil
import signal
import subprocess
import threading
import time

from local_cluster import BINARY, run_twinwarp, send_request, wait_until


def run_cluster_command(cluster, *arguments, check=True):
    return run_twinwarp("cluster", *arguments, "--url", cluster.urls[0], check=check)


def test_failed_loss_declaration_does_not_combine_with_the_next(start_cluster):
    cluster = start_cluster("--grace-period=1s", "--forecast-horizon=0s")
    for node in range(5):
        cluster.kill_node(node)
    for node in range(3):
        cluster.start_node(node)
    wait_until(lambda: cluster.get_json("/v1/status")["awaited_nodes"] == [3, 4])

    for node in (3, 4):
        result = run_cluster_command(
            cluster, "declare-lost", "--node", node, "--timeout=1s", check=False
        )
        assert result.returncode != 0
    assert cluster.get_json("/v1/status")["lost_nodes"] == []

    run_cluster_command(cluster, "declare-lost", "--node", 3, "--node", 4)
    cluster.wait_for_commit(time.time_ns())


def test_refused_loss_declaration_declares_none_of_its_nodes(start_cluster):
    cluster = start_cluster("--grace-period=1s", "--forecast-horizon=0s", node_count=8)
    for node in range(8):
        cluster.signal_node(node, signal.SIGSTOP)
    for node in range(8):
        cluster.kill_node(node)
    for node in range(5):
        cluster.start_node(node)
    wait_until(lambda: cluster.get_json("/v1/status")["awaited_nodes"] == [5, 6, 7])
    run_cluster_command(cluster, "declare-lost", "--node", 5)

    result = run_cluster_command(
        cluster, "declare-lost", "--node", 6, "--node", 7, check=False
    )

    assert "the limit is two" in result.stderr
    assert cluster.get_json("/v1/status")["lost_nodes"] == [5]


def test_loss_declarations_do_not_wait_for_each_other():
    barrier = threading.Barrier(2, timeout=20)
    queries = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_PUT(self):
            barrier.wait()
            queries.append(self.path.split("?")[1].split("=")[0])
            self.send_response(204)
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        arguments = ("--url", url, "--node", 5, "--node", 6, "--timeout=1s")
        run_twinwarp("cluster", "declare-lost", *arguments)
        server.shutdown()

    assert queries == ["dry_run"] * 2 + ["command_id"] * 2


def test_former_machine_reports_that_it_was_replaced(start_cluster, tmp_path):
    cluster = start_cluster("--forecast-horizon=0s")
    run_cluster_command(cluster, "wait")
    cluster.kill_node(4)
    shutil.move(cluster.nodes[4]["data_dir"], tmp_path / "former")
    cluster.start_node(4)
    run_cluster_command(cluster, "wait")
    config = json.loads((cluster.directory / "node-config.json").read_text())
    entry = config["nodes"][4]
    for key in ("address", "url"):
        entry[key] = entry[key].replace("127.0.0.1", "127.0.0.2")
    entry["data_dir"] = str(tmp_path / "former")
    config_path = cluster.directory / "former-config.json"
    config_path.write_text(json.dumps(config))

    def is_replacement_reported():
        with contextlib.suppress(OSError):
            response = send_request(entry["url"], "GET", "/v1/status")
            return "was replaced" in str(response.json.get("warnings"))

    command = [BINARY, "node", "--config", config_path, "--node", "4"]
    with subprocess.Popen(command) as former:
        try:
            wait_until(is_replacement_reported)
            run_cluster_command(cluster, "wait")
            assert cluster.get_json("/v1/status")["nodes"][4]["url"] != entry["url"]
        finally:
            former.kill()
