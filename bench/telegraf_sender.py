"""Sends readings as agents with examples/telegraf.conf would."""

import contextlib
import gzip
import itertools
import multiprocessing
import random
from collections import Counter
from multiprocessing.connection import Connection
from typing import Any, Iterator

from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.workers import Workers
from local_cluster import wait_until

FLUSH_INTERVAL = 100 * MILLISECOND
BATCH_SIZE = 5000
TIMEOUT_SECONDS = 0.75
MAX_DISORDER = "500ms"
URL_COUNT = 5
SENSORS_PER_AGENT = 6000


class Agent:
    """Buffers its lines until a request for them is decided.

    Each flush writes the buffer in batches, each to the URLs in a random order until
    one answers. If none does, the rest waits for the next flush.
    """

    def __init__(
        self, endpoints: Endpoints, source: str, sensors: list[Any], rate: float
    ) -> None:
        self.source = source
        self.counts: Counter[str] = Counter()
        self._client = Client(endpoints)
        self._nodes = endpoints.select_nodes(URL_COUNT)
        self._random = random.Random(source)
        self._sensors = itertools.cycle(self._random.sample(sensors, len(sensors)))
        self._line_count = round(rate * FLUSH_INTERVAL / SECOND)
        self._gather_time = get_time()
        self._lines: list[str] = []

    def start_hold(self) -> bool:
        """Sends a heartbeat, and returns whether the source holds."""
        self._gather_time = get_time()
        self._write_batch([self._format_heartbeat()])
        sources = self._client.get_json("/v1/status")["sources"]
        # The commit point may have passed the heartbeat before the hold began.
        self._gather_time = get_time()
        return any(row["name"] == self.source and row["holding"] for row in sources)

    def flush_buffer(self) -> None:
        while self._gather_time + FLUSH_INTERVAL <= get_time():
            self._gather_lines()
        while self._lines and self._write_batch(self._lines[:BATCH_SIZE]):
            del self._lines[:BATCH_SIZE]

    def get_flush_delay(self) -> float:
        """Returns the seconds until just after the next lines are gathered."""
        return ((self._gather_time - get_time()) % FLUSH_INTERVAL) / SECOND + 0.001

    def close_source(self) -> None:
        self.counts["unacknowledged"] = len(self._lines)
        self._client.send_until_decided("DELETE", f"/v1/sources/{self.source}")

    def _format_heartbeat(self) -> str:
        return f"twinwarp_heartbeat alive=1i {self._gather_time}\n"

    def _gather_lines(self) -> None:
        self._gather_time += FLUSH_INTERVAL
        for sensor in itertools.islice(self._sensors, self._line_count):
            name = sensor["name"]
            value = self._random.uniform(sensor["min"], sensor["max"])
            time = self._gather_time - int(self._random.random() * FLUSH_INTERVAL)
            self._lines.append(
                f"opcua,id=ns\\=3;s\\={name},sensor={name} value={value},"
                f'Quality="The operation succeeded. StatusGood (0x0)" {time}\n'
            )
        self._lines.append(self._format_heartbeat())
        self.counts["sent"] += self._line_count

    def _write_batch(self, lines: list[str]) -> bool:
        path = f"/api/v2/write?source={self.source}&max_disorder={MAX_DISORDER}"
        body = gzip.compress("".join(lines).encode(), compresslevel=1)
        headers = {"Content-Encoding": "gzip", "User-Agent": "Telegraf/1.42.0"}
        for node in self._random.sample(self._nodes, len(self._nodes)):
            self._client.node = node
            reply = self._client.send_bytes(
                "POST", path, body, headers, TIMEOUT_SECONDS
            )
            if reply.status == 422:
                for refusal in reply.json["refused"]:
                    self.counts.update(["refused", refusal["code"]])
            if reply.status in (204, 422):
                return True
            self.counts["retries"] += 1
        return False


def _run_agents(endpoints: Endpoints, rate: int, connection: Connection) -> None:
    """Reports its start, and its counts once it has received a message."""
    catalog = Client(endpoints).get_json("/v1/sensors")["sensors"]
    sensors = [x for x in catalog if x["kind"] == "analog" and {"min", "max"} <= set(x)]
    agent_count = max(1, round(len(sensors) / SENSORS_PER_AGENT))
    agents = [
        Agent(endpoints, f"telegraf-{x}", sensors[x::agent_count], rate / agent_count)
        for x in range(agent_count)
    ]
    with Workers() as workers:
        for agent in agents:
            wait_until(agent.start_hold)
            interval = FLUSH_INTERVAL / SECOND
            workers.start_periodic(
                agent.flush_buffer, interval, agent.get_flush_delay()
            )
        connection.send(None)
        connection.recv()
    counts = Counter(gateways=agent_count, refused=0, retries=0)
    for agent in agents:
        agent.close_source()
        counts.update(agent.counts)
    connection.send({**counts, "refused_share": counts["refused"] / counts["sent"]})


@contextlib.contextmanager
def run_telegraf(endpoints: Endpoints, rate: int) -> Iterator[dict[str, Any]]:
    """Like harness.feed.run_feed, for the analog sensors with a range."""
    context = multiprocessing.get_context("spawn")
    connection, child_connection = context.Pipe()
    arguments = (endpoints, rate, child_connection)
    process = context.Process(target=_run_agents, args=arguments, daemon=True)
    process.start()
    child_connection.close()
    report: dict[str, Any] = {}
    connection.recv()
    yield report
    connection.send(None)
    report |= connection.recv()
    process.join()
