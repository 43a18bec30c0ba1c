"""MQTT 5 servers on loopback, for behavior that Mosquitto does not have."""

import contextlib
import io
import socket
import socketserver
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from paho.mqtt.client import topic_matches_sub

CONNECT, PUBLISH, PUBACK, SUBSCRIBE = 1, 3, 4, 8


class Server(NamedTuple):
    port: int
    directory: Path


def encode_varint(number: int) -> bytes:
    if number < 128:
        return bytes([number])
    return bytes([number & 127 | 128]) + encode_varint(number >> 7)


def read_varint(stream: Any) -> int:
    byte = int.from_bytes(stream.read(1))
    return byte if byte < 128 else byte & 127 | read_varint(stream) << 7


def read_string(stream: io.BytesIO) -> bytes:
    return stream.read(int.from_bytes(stream.read(2)))


def encode_packet(header: int, body: bytes) -> bytes:
    return bytes([header]) + encode_varint(len(body)) + body


def read_packets(connection: socket.socket) -> Iterator[tuple[int, bytes]]:
    with connection.makefile("rb") as stream, contextlib.suppress(OSError):
        while header := stream.read(1):
            size = read_varint(stream)
            if len(body := stream.read(size)) == size:
                yield header[0], body


def send_packet(connection: socket.socket, header: int, body: bytes) -> None:
    with contextlib.suppress(OSError):
        connection.sendall(encode_packet(header, body))


@contextlib.contextmanager
def run_server(
    directory: Path, handle_connection: Callable[[socket.socket], None]
) -> Iterator[Server]:
    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            handle_connection(self.request)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever).start()
        try:
            yield Server(server.server_address[1], directory)
        finally:
            server.shutdown()


def run_merging_broker(directory: Path) -> contextlib.AbstractContextManager[Server]:
    """Like RabbitMQ, sends one copy with all matching subscription identifiers."""
    # The properties of each subscription, by connection and filter.
    subscriptions: dict[socket.socket, dict[str, bytes]] = {}
    lock = threading.Lock()

    def forward_message(topic: bytes, payload: bytes) -> None:
        for receiver, filters in subscriptions.items():
            names = [n for n in filters if topic_matches_sub(n, topic.decode())]
            if names:
                properties = b"".join(filters[name] for name in names)
                body = len(topic).to_bytes(2) + topic + encode_varint(len(properties))
                send_packet(receiver, PUBLISH << 4, body + properties + payload)

    def handle_packet(connection: socket.socket, header: int, body: io.BytesIO) -> None:
        if header >> 4 == CONNECT:
            send_packet(connection, 0x20, bytes(3))
        elif header >> 4 == SUBSCRIBE:
            reply = body.read(2) + b"\0"
            properties = body.read(read_varint(body))
            while name := read_string(body):
                subscriptions.setdefault(connection, {})[name.decode()] = properties
                reply += bytes([body.read(1)[0] & 3])
            send_packet(connection, 0x90, reply)
        elif header >> 4 == PUBLISH:
            topic = read_string(body)
            if header & 6:
                send_packet(connection, PUBACK << 4, body.read(2))
            body.read(read_varint(body))
            forward_message(topic, body.read())

    def handle_connection(connection: socket.socket) -> None:
        for header, body in read_packets(connection):
            with lock:
                handle_packet(connection, header, io.BytesIO(body))

    return run_server(directory, handle_connection)


def run_proxy_without_acknowledgements(
    broker: Server,
) -> contextlib.AbstractContextManager[Server]:
    """Forwards every packet but PUBACK, so that the broker delivers again."""
    return run_proxy(broker, lambda header, body: header >> 4 != PUBACK)


def run_proxy_with_slow_backlog(
    broker: Server, delays: list[float]
) -> contextlib.AbstractContextManager[Server]:
    """Each message below "plant/" consumes one of `delays`, in seconds."""

    def delay_packet(header: int, body: bytes) -> bool:
        if header >> 4 == PUBLISH and body[2:].startswith(b"plant/") and delays:
            time.sleep(delays.pop())
        return True

    return run_proxy(broker, delay_packet)


def run_proxy(
    broker: Server, accept_packet: Callable[[int, bytes], bool]
) -> contextlib.AbstractContextManager[Server]:
    """Forwards the packets for whose header and body `accept_packet` is true."""

    def forward_packets(sender: socket.socket, receiver: socket.socket) -> None:
        for header, body in read_packets(sender):
            if accept_packet(header, body):
                send_packet(receiver, header, body)
        with contextlib.suppress(OSError):
            receiver.shutdown(socket.SHUT_RDWR)

    def handle_connection(client: socket.socket) -> None:
        with socket.create_connection(("127.0.0.1", broker.port)) as upstream:
            threading.Thread(target=forward_packets, args=(upstream, client)).start()
            forward_packets(client, upstream)

    return run_server(broker.directory, handle_connection)
