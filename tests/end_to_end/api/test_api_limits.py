"""Requests past the limits of docs/api.md are refused in bounded memory."""

import concurrent.futures
import contextlib
import http.client
import os
import re
import resource
import socket
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from local_cluster import wait_until
from support.api_contract import LINE_PLANT, check_error

MEBIBYTE = 2**20
MEMORY_BUDGET_BYTES = 512 * MEBIBYTE
MAX_CONNECTION_COUNT = 2048


@pytest.fixture(scope="module")
def node(start_module_cluster):
    """One node; afterwards it still commits, and has kept its memory budget."""
    cluster = start_module_cluster(plant=LINE_PLANT, node_count=1)
    yield cluster
    cluster.wait_for_commit(cluster.get_commit_point() + 1)
    assert get_peak_memory_bytes(cluster) < MEMORY_BUDGET_BYTES


def get_peak_memory_bytes(cluster):
    status = Path(f"/proc/{cluster.nodes[0]['process_group']}/status").read_text()
    return 1024 * int(re.search(r"VmHWM:\s*(\d+)", status)[1])


def check_peak_memory(cluster, limit_bytes):
    """A sanitizer's own memory exceeds any limit, so it has none."""
    if "TWINWARP_IS_SANITIZED" not in os.environ:
        assert get_peak_memory_bytes(cluster) < limit_bytes


def open_connection(cluster):
    url = urlsplit(cluster.url)
    return socket.create_connection((url.hostname, url.port), timeout=60)


def create_batch(entry, count):
    return b'{"readings":[' + b",".join([entry] * count) + b"]}"


@pytest.mark.parametrize(
    "path, limit", [("/v1/readings", 16 * MEBIBYTE), ("/v1/changes", 256 * 1024)]
)
def test_oversized_body_is_refused_from_the_header(node, path, limit):
    headers = {"Content-Length": str(limit + 1)}
    response = node.send_request("POST", path, headers=headers)
    check_error(response, 413, "too_large", f"{limit} bytes")


def test_oversized_chunked_body_is_audited(node):
    connection = http.client.HTTPConnection(urlsplit(node.url).netloc)
    connection.request("PUT", "/v1/tokens/oversized", iter([b"x" * 3000] * 3))
    assert connection.getresponse().status == 413
    connection.close()
    wait_until(lambda: b"/oversized" in node.send_request("GET", "/v1/audit").body)


@pytest.mark.parametrize(
    "body, expected",
    [
        (create_batch(b"0", 8_000_000), "200000 readings"),
        (create_batch(b"{}", 200_001), "200000 readings"),
        (b"[" * MEBIBYTE + b"]" * MEBIBYTE, "32 levels"),
        (create_batch(b"[" * 25 + b"]" * 25, 300_000), "more values"),
        (create_batch(b"[[]]", 390_000)[:-2] + b",1e999]}", "200000 readings"),
    ],
    ids=["values", "readings", "depth", "arrays", "number"],
)
def test_body_past_a_limit_is_refused(node, body, expected):
    response = node.send_request("POST", "/v1/readings", body)
    check_error(response, 400, "invalid", expected)


def test_concurrent_maximal_requests_are_answered_or_refused(node):
    bodies = [
        create_batch(b'{"sensor":"%s","time":1,"value":1}' % (b"x" * 45), 200_000),
        create_batch(b"0", 200_000),
    ]

    def post_batch(body):
        return node.send_request("POST", "/v1/readings", body).status

    with concurrent.futures.ThreadPoolExecutor(24) as pool:
        statuses = set(pool.map(post_batch, bodies * 12))
    assert {422} <= statuses <= {422, 503}


def test_connections_past_the_limit_are_refused_until_others_close(node):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as connections:
        for _ in range(MAX_CONNECTION_COUNT):
            connections.enter_context(open_connection(node))
        response = node.send_request("GET", "/healthz")
        check_error(response, 503, "unavailable", "2048 connections")
    wait_until(lambda: node.send_request("GET", "/healthz").status == 200)
