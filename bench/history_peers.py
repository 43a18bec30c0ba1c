"""Runs VictoriaMetrics and InfluxDB 1.x on loopback, for history_reads.py."""

import contextlib
import socket
import subprocess
import time
import urllib.parse
import urllib.request
from pathlib import Path
from typing import Iterator, Optional

from local_cluster import wait_until

INFLUX_CONFIGURATION = """reporting-enabled = false
bind-address = "127.0.0.1:{peer_port}"
[meta]
dir = "{directory}/meta"
[data]
dir = "{directory}/data"
wal-dir = "{directory}/wal"
cache-snapshot-write-cold-duration = "5s"
compact-full-write-cold-duration = "10s"
[monitor]
store-enabled = false
[http]
bind-address = "127.0.0.1:{port}"
log-enabled = false
"""


def find_free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


class Peer:
    """Times are in seconds, and an interval excludes its begin."""

    def __init__(self, name: str, port: int) -> None:
        self.is_influx = name == "influxd"
        self.url = f"http://127.0.0.1:{port}"

    def send_request(
        self, path: str, query: dict[str, object], body: Optional[bytes] = None
    ) -> bytes:
        url = f"{self.url}{path}?{urllib.parse.urlencode(query)}"
        with urllib.request.urlopen(url, body, timeout=600) as response:
            return bytes(response.read())

    def create_database(self) -> bool:
        with contextlib.suppress(OSError):
            self.send_request("/query", {"q": "CREATE DATABASE plant"}, b"")
            return True
        return False

    def write_values(self, sensor: str, values: list[tuple[int, float]]) -> None:
        lines = "".join(f"plc,sensor={sensor} value={y} {x}\n" for x, y in values)
        self.send_request("/write", {"db": "plant", "precision": "s"}, lines.encode())

    def flush_writes(self) -> None:
        if not self.is_influx:
            self.send_request("/internal/force_flush", {})
        time.sleep(15)

    def read_series(self, sensor: str, begin: int, end: int, has_means: bool) -> bytes:
        if self.is_influx:
            query = (
                f"SELECT {'mean(value)' if has_means else 'value'} FROM plc WHERE "
                f"time > {begin}s AND time <= {end}s AND sensor = '{sensor}'"
                + (" GROUP BY time(10m)" if has_means else "")
            )
            return self.send_request(
                "/query", {"db": "plant", "chunked": "true", "q": query}
            )
        series = f'plc_value{{sensor="{sensor}"}}'
        interval: dict[str, object] = {"start": begin + 1, "end": end}
        if has_means:
            means = {"query": f"avg_over_time({series}[10m])", "step": "10m"}
            return self.send_request("/api/v1/query_range", {**interval, **means})
        export = {"match[]": series, "format": "sensor,__timestamp__:rfc3339,__value__"}
        return self.send_request("/api/v1/export/csv", {**interval, **export})


@contextlib.contextmanager
def start_peer(program: Path, directory: Path) -> Iterator[Peer]:
    """`program` is Debian's victoria-metrics or influxd."""
    port = find_free_port()
    peer = Peer(program.name, port)
    directory.mkdir()
    if peer.is_influx:
        (directory / "influx.conf").write_text(
            INFLUX_CONFIGURATION.format(
                directory=directory, port=port, peer_port=find_free_port()
            )
        )
        options = ["-config", f"{directory}/influx.conf"]
    else:
        options = [f"-httpListenAddr=127.0.0.1:{port}", "-search.disableCache"]
        options += [f"-storageDataPath={directory}", "-memory.allowedBytes=2GB"]
    with subprocess.Popen([program, *options], stderr=subprocess.DEVNULL) as process:
        try:
            wait_until(peer.create_database)
            yield peer
        finally:
            process.terminate()
