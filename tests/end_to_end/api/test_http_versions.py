"""Streamed responses to clients of HTTP/1.0, such as a reverse proxy."""

import json
import socket
from urllib.parse import urlsplit

import pytest


@pytest.mark.parametrize("headers", [b"", b"Connection: keep-alive\r\n"])
def test_streamed_body_ends_with_the_connection(line_api, headers):
    url = urlsplit(line_api.cluster.url)
    with socket.create_connection((url.hostname, url.port), timeout=30) as connection:
        connection.sendall(
            b"GET /v1/plant HTTP/1.0\r\nHost: 127.0.0.1\r\n%s\r\n" % headers
        )
        header, _, body = connection.makefile("rb").read().partition(b"\r\n\r\n")
    assert b"Transfer-Encoding" not in header
    assert json.loads(body) == line_api.get_json("/v1/plant")
