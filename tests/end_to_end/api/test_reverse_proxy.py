"""Streamed responses behind nginx with its defaults, which use HTTP/1.0 upstream."""

import contextlib
import http.client
import json
import socket
import subprocess
import time
import urllib.request

import pytest

import twinwarp
from local_cluster import BINARY, run_twinwarp, wait_until
from support.api_contract import LINE_PLANT, SECOND

# The export exceeds the buffers of the sockets and the pipe.
READING_COUNT = 150_000


def is_listening(port):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


@contextlib.contextmanager
def run_nginx(directory, upstream_url):
    """Yields its URL."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        port = listener.getsockname()[1]
    temporary_paths = "".join(
        f"{name}_temp_path {directory};"
        for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
    )
    (directory / "nginx.conf").write_text(
        f"daemon off; master_process off; pid {directory}/pid; events {{}} "
        f"http {{ access_log off; {temporary_paths} server {{ "
        f"listen 127.0.0.1:{port} sndbuf=64k; "
        f"location / {{ proxy_pass {upstream_url}; }} }} }}"
    )
    command = ["/usr/sbin/nginx", "-e", "stderr", "-c", directory / "nginx.conf"]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: is_listening(port))
            yield f"http://127.0.0.1:{port}"
        finally:
            process.kill()


def test_export_fails_if_its_node_is_killed(start_cluster, tmp_path):
    cluster = start_cluster(plant=LINE_PLANT, node_count=1)
    start = time.time_ns()
    with twinwarp.Client(cluster.url) as client:
        with twinwarp.Writer(client, "gateway") as writer:
            for value in range(READING_COUNT):
                end = writer.write("weld.current", value).time
        client.wait_for_commit(end)

    with run_nginx(tmp_path, cluster.url) as url, twinwarp.Client(url) as client:
        query = ["query", "--url", url, "--readings", "--from", start, "--to", end]
        lines = run_twinwarp(*query).stdout.splitlines()
        assert [json.loads(x)["value"] for x in lines] == list(range(READING_COUNT))
        assert len(list(client.iterate_readings(start, end))) == READING_COUNT

        readings = client.iterate_readings(start, end)
        next(readings)
        target = f"{url}/v1/readings?from={start}&to={end}"
        with urllib.request.urlopen(target) as response, subprocess.Popen(
            [BINARY, *map(str, query)], stdout=subprocess.PIPE
        ) as command:
            assert command.stdout.readline()
            cluster.kill_node(0)
            assert command.stdout.read().count(b"\n") < READING_COUNT - 1
            assert command.wait() == 1
            with pytest.raises(http.client.IncompleteRead):
                response.read()
        with pytest.raises(twinwarp.UnavailableError):
            list(readings)


def test_markers_of_a_follower_are_not_buffered(start_cluster, tmp_path):
    cluster = start_cluster(plant=LINE_PLANT, node_count=1)
    with run_nginx(tmp_path, cluster.url) as url:
        # The markers of 20 s do not fill a buffer of nginx.
        target = f"{url}/v1/events?follow=true&types=alarm"
        with urllib.request.urlopen(target, timeout=20) as response:
            assert json.loads(response.readline())["type"] == "progress"
        with twinwarp.Client(url) as client:
            events = client.iterate_events(follow=True, types=["alarm"])
            with twinwarp.Writer(client, "gateway") as writer:
                assert next(events)["type"] == "progress"
                writer.write("weld.fault", 1, time.time_ns() + SECOND)
            assert next(x for x in events if x["type"] == "alarm")["active"]
