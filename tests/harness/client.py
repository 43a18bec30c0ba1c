"""A keep-alive HTTP client for all nodes of a local or remote cluster."""

import contextlib
import http.client
import json
import re
import select
import socket
import ssl
import time
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, Optional
from urllib.parse import urlsplit

from local_cluster import parse_time, wait_until

MILLISECOND = 10**6
SECOND = 10**9
# The status of a request that failed or timed out without a response.
NO_RESPONSE = 0
# In seconds. A destroyed machine costs a request only this much of its timeout.
_MAX_CONNECT_TIMEOUT = 5

_WALL_CLOCK_OFFSET = time.time_ns() - time.monotonic_ns()


def get_time() -> int:
    """Returns nanoseconds since the Unix epoch, unaffected by clock steps."""
    return time.monotonic_ns() + _WALL_CLOCK_OFFSET


@dataclass(frozen=True)
class Endpoints:
    """The URLs and credentials of a cluster."""

    urls: list[str]
    token_file: Optional[Path] = None
    ca_file: Optional[Path] = None

    def select_nodes(self, max_count: int) -> list[int]:
        """Returns at most `max_count` evenly spaced node indices."""
        count = min(len(self.urls), max_count)
        return [index * len(self.urls) // count for index in range(count)]

    def get_credential_options(self) -> list[str]:
        """Returns the credentials as options of the twinwarp program."""
        files = {"--token-file": self.token_file, "--ca-file": self.ca_file}
        return [f"{option}={path}" for option, path in files.items() if path]


@dataclass
class Reply:
    node: int
    status: int
    body: bytes
    start: int
    end: int

    @property
    def is_decided(self) -> bool:
        return self.status not in (NO_RESPONSE, 503)

    @property
    def json(self) -> Any:
        return json.loads(self.body)


class Client:
    """Sends requests to `node`, and moves to the next after an undecided one.

    Not thread-safe.
    """

    def __init__(self, endpoints: Endpoints, node: int = 0) -> None:
        self.urls = endpoints.urls
        self.node = node % len(self.urls)
        self._headers: dict[str, str] = {}
        if endpoints.token_file:
            token = endpoints.token_file.read_text().strip()
            self._headers["Authorization"] = f"Bearer {token}"
        self._ca_file = endpoints.ca_file
        self._connections: dict[int, http.client.HTTPConnection] = {}

    def send_request(
        self, method: str, path: str, body: Any = None, timeout: float = 5
    ) -> Reply:
        """Sends one request, without retries; `body` is encoded as JSON."""
        payload = None if body is None else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"}
        return self.send_bytes(method, path, payload, headers, timeout)

    def send_bytes(
        self,
        method: str,
        path: str,
        payload: Optional[bytes],
        headers: dict[str, str],
        timeout: float,
    ) -> Reply:
        node = self.node
        connection = self._get_connection(node, timeout)
        start = get_time()
        try:
            if not connection.sock:
                connection.timeout = min(timeout, _MAX_CONNECT_TIMEOUT)
                connection.connect()
                connection.sock.settimeout(timeout)
            connection.request(method, path, payload, self._headers | headers)
            response = connection.getresponse()
            reply = Reply(node, response.status, response.read(), start, get_time())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            reply = Reply(node, NO_RESPONSE, repr(error).encode(), start, get_time())
        if not reply.is_decided:
            self.select_next_node()
        return reply

    @contextlib.contextmanager
    def open_stream(
        self, path: str, timeout: float
    ) -> Iterator[http.client.HTTPResponse]:
        """Sends a GET request; the caller need not read the whole response."""
        with contextlib.closing(self._get_connection(self.node, timeout)) as connection:
            connection.request("GET", path, headers=self._headers)
            yield connection.getresponse()

    def close_connections(self) -> None:
        for connection in self._connections.values():
            connection.close()

    def select_next_node(self) -> None:
        self.node = (self.node + 1) % len(self.urls)

    def send_until_decided(
        self, method: str, path: str, body: Any = None, timeout: float = 60
    ) -> Reply:
        """Repeats a request, for at most three times `timeout`."""

        def attempt_request() -> Optional[Reply]:
            reply = self.send_request(method, path, body, timeout)
            return reply if reply.is_decided else None

        return wait_until(attempt_request, 3 * timeout)

    def get_body(self, path: str, timeout: float = 60) -> bytes:
        """Returns the body of a GET request that must succeed."""
        reply = self.send_until_decided("GET", path, timeout=timeout)
        if reply.status != 200:
            raise RuntimeError(f"GET {path}: status={reply.status} {reply.body!r}")
        return reply.body

    def get_json(self, path: str, timeout: float = 60) -> Any:
        return json.loads(self.get_body(path, timeout))

    def get_commit_point(self) -> int:
        return parse_time(self.get_json("/v1/commit", 20)["commit_point"])

    def wait_for_commit(self, time_ns: int, timeout: float = 120) -> None:
        wait_until(lambda: self.get_commit_point() >= time_ns, timeout)

    def get_metrics(self, node: int) -> dict[str, float]:
        """Returns each series and each metric's sum; nothing if `node` is down."""
        self.node = node
        reply = self.send_request("GET", "/metrics", timeout=1)
        text = reply.body.decode() if reply.status == 200 else ""
        metrics: dict[str, float] = defaultdict(float)
        for name, labels, value in re.findall(r"(?m)^(\w+)(.*) (\d\S*)$", text):
            metrics[name] += float(value)
            if labels:
                metrics[name + labels] = float(value)
        return metrics

    def _get_connection(self, node: int, timeout: float) -> http.client.HTTPConnection:
        if node not in self._connections:
            url = urlsplit(self.urls[node])
            if url.scheme == "https":
                context = ssl.create_default_context(cafile=self._ca_file)
                self._connections[node] = http.client.HTTPSConnection(
                    url.netloc, context=context
                )
            else:
                self._connections[node] = http.client.HTTPConnection(url.netloc)
        connection = self._connections[node]
        connection.timeout = timeout
        if connection.sock and _is_closed_by_server(connection.sock):
            connection.close()
        if connection.sock:
            connection.sock.settimeout(timeout)
        return connection


def _is_closed_by_server(idle_socket: socket.socket) -> bool:
    poller = select.poll()
    poller.register(idle_socket, select.POLLIN)
    return bool(poller.poll(0))
