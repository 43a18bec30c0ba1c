"""A TCP proxy on loopback that can hold its traffic, like a broken link."""

import contextlib
import socket
import socketserver
import threading
from typing import Callable, Iterator
from urllib.parse import urlsplit


class PausableProxy(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 64

    def __init__(self, target_url: str) -> None:
        super().__init__(("127.0.0.1", 0), ForwardingHandler)
        self.target_port = urlsplit(target_url).port or 80
        self.url = f"http://127.0.0.1:{self.server_address[1]}"
        self.is_open = threading.Event()
        self.is_open.set()
        # While set, the next bytes to the target end their connection instead.
        self.drops_next_request = threading.Event()
        # Gets the bytes of both directions, and returns those to forward.
        self.filter_bytes: Callable[[bytes], bytes] = lambda data: data

    @contextlib.contextmanager
    def hold_traffic(self) -> Iterator[None]:
        self.is_open.clear()
        try:
            yield
        finally:
            self.is_open.set()

    def forward_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                self.is_open.wait()
                is_request = target.getpeername()[1] == self.target_port
                if is_request and self.drops_next_request.is_set():
                    self.drops_next_request.clear()
                    break
                target.sendall(self.filter_bytes(data))
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


class ForwardingHandler(socketserver.BaseRequestHandler):
    server: PausableProxy

    def handle(self) -> None:
        forward_bytes = self.server.forward_bytes
        with socket.create_connection(("127.0.0.1", self.server.target_port)) as node:
            threading.Thread(
                target=forward_bytes, args=(node, self.request), daemon=True
            ).start()
            forward_bytes(self.request, node)


@contextlib.contextmanager
def start_proxy(target_url: str) -> Iterator[PausableProxy]:
    with PausableProxy(target_url) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.shutdown()
