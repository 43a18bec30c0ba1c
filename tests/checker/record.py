"""The record of a run: record.jsonl.gz, and the exported history.jsonl.gz."""

import gzip
import hashlib
import json
import re
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Iterator, Optional

from harness.client import NO_RESPONSE, SECOND, Client, Endpoints, Reply, get_time
from local_cluster import parse_time

# Readings with a lower sequence number come from other writers.
FIRST_SEQUENCE = 1000
# Starts the name of each client that holds the commit point.
HOLDING_PREFIX = "checker-holding-"

PLANT_QUERY_PATHS = tuple(
    f"/v1/{name}?at="
    for name in ("map", "alarms", "diagnostics", "sensors", "layout", "plant", "orders")
)

SENSOR_INDEXES_KEY = "sensor_indexes"

_RECORD_FILE = "record.jsonl.gz"
_HISTORY_FILE = "history.jsonl.gz"

# Sensor, time and sequence number.
Identity = tuple[str, int, int]


@dataclass
class Exchange:
    """An HTTP request, or with method NOTE a command, a fault or a run's phase."""

    client: str
    node: int
    method: str
    path: str
    request: Any
    status: int
    response: Any
    start: int
    end: int

    def __str__(self) -> str:
        return (
            f"{self.method} {self.path} by {self.client} on node {self.node} "
            f"during [{self.start}, {self.end}]"
        )


class Recorder:
    """Appends exchanges to the record in `directory`. Thread-safe."""

    def __init__(self, directory: Path, extends_record: bool = False) -> None:
        self.history_path = directory / _HISTORY_FILE
        mode = "ab" if extends_record else "wb"
        self._file = gzip.GzipFile(directory / _RECORD_FILE, mode, compresslevel=3)
        self._lock = threading.Lock()

    def close(self) -> None:
        self._file.close()

    def add_exchange(self, exchange: Exchange) -> None:
        line = json.dumps(vars(exchange)) + "\n"
        with self._lock:
            self._file.write(line.encode())

    def add_note(self, name: str, content: Any) -> None:
        now = get_time()
        self.add_exchange(Exchange("", -1, "NOTE", name, None, 0, content, now, now))


class RecordingClient(Client):
    def __init__(
        self, name: str, recorder: Recorder, endpoints: Endpoints, node: int = 0
    ) -> None:
        super().__init__(endpoints, node)
        self.name = name
        self._recorder = recorder

    def send_request(
        self, method: str, path: str, body: Any = None, timeout: float = 5
    ) -> Reply:
        reply = super().send_request(method, path, body, timeout)
        request = (self.name, reply.node, method, path, body)
        response = (reply.status, _decode_response(path, reply))
        self._recorder.add_exchange(
            Exchange(*request, *response, reply.start, reply.end)
        )
        return reply


def parse_duration(text: str) -> int:
    """Converts a duration in a response, such as `1m40s`, to nanoseconds."""
    unit_seconds = {"ms": 0.001, "s": 1, "m": 60, "h": 3600}
    terms = re.findall(r"([\d.]+)(ms|s|m|h)", text)
    return round(SECOND * sum(float(x) * unit_seconds[unit] for x, unit in terms))


def is_interval_query(path: str) -> bool:
    return "?from=" in path


def is_digested_query(path: str) -> bool:
    """Returns whether the record has only a digest of the committed answer."""
    return is_interval_query(path) or path.startswith(PLANT_QUERY_PATHS)


def _decode_response(path: str, reply: Reply) -> Any:
    if reply.status in (NO_RESPONSE, 204):
        return reply.body.decode()
    if reply.status == 200 and path.startswith("/v1/sensors?at="):
        return _compute_sensor_digests(reply.json)
    if reply.status == 200 and is_digested_query(path):
        return _compute_digest(reply.body)
    response = reply.json
    if reply.status == 200 and path == "/v1/status":
        summary = {x: response[x] for x in ("epoch", "confirmed", "holding_commit")}
        # The first two releases have no `settings`.
        summary["retention"] = response.get("settings", {}).get("retention")
        summary["history_start"] = response.get("history_start")
        states = {x["name"]: x["state"] for x in response["sources"] if x["holding"]}
        summary["holding_sources"] = list(states)
        return summary | {"has_lagging_source": "behind" in states.values()}
    if path.startswith("/v1/scenarios/") and response.get("result"):
        response["result"] = _compute_digest(json.dumps(response["result"]).encode())
    return response


def _compute_digest(content: bytes) -> dict[str, str]:
    return {"sha256": hashlib.sha256(content).hexdigest()}


def _compute_sensor_digests(response: Any) -> dict[str, Any]:
    """Digests the `index` fields separately, because earlier releases lack them."""
    indexes = [x.pop("index") for x in response["sensors"] if "index" in x]
    digests: dict[str, Any] = _compute_digest(json.dumps(response).encode())
    if indexes:
        digests[SENSOR_INDEXES_KEY] = _compute_digest(json.dumps(indexes).encode())
    return digests


class Record:
    """A finished record, read from `directory`."""

    def __init__(self, directory: Path) -> None:
        self._history_path = directory / _HISTORY_FILE
        with gzip.open(directory / _RECORD_FILE) as file:
            self.exchanges = [Exchange(**json.loads(line)) for line in file]

    def select_exchanges(
        self, method: str, prefix: str, *statuses: int
    ) -> list[Exchange]:
        """Filters by method, path prefix and, if any are given, status."""
        return [
            exchange
            for exchange in self.exchanges
            if exchange.method == method
            and exchange.path.startswith(prefix)
            and (not statuses or exchange.status in statuses)
        ]

    def get_notes(self, name: str) -> list[Any]:
        return [x.response for x in self.select_exchanges("NOTE", name)]

    def read_history(self) -> Iterator[tuple[Identity, Any, Optional[int]]]:
        """Streams the committed readings that the audit exported.

        The third item is the original time of a resend, and otherwise None.
        """
        with gzip.open(self._history_path) as file:
            for line in file:
                reading = json.loads(line)
                time = parse_time(reading["time"])
                identity = (reading["sensor"], time, reading["sequence"])
                original = reading.get("original_time")
                yield identity, reading["value"], original and parse_time(original)
