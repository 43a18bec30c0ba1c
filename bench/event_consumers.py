"""Consumers of the event feed, spread over the nodes."""

import json
import multiprocessing
import ssl
import time
import urllib.request
from functools import partial
from multiprocessing.connection import Connection
from typing import Any, Optional
from urllib.parse import urlencode

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.workers import Workers
from local_cluster import parse_time
from percentiles import compute_percentiles

_CONSUMERS_PER_PROCESS = 10


def _open_stream(endpoints: Endpoints, node: int, query: dict[str, Any]) -> Any:
    url = f"{endpoints.urls[node % len(endpoints.urls)]}/v1/events?{urlencode(query)}"
    request = urllib.request.Request(url)
    if endpoints.token_file:
        token = endpoints.token_file.read_text().strip()
        request.add_header("Authorization", f"Bearer {token}")
    context = ssl.create_default_context(cafile=endpoints.ca_file)
    return urllib.request.urlopen(request, context=context)


def _send_arrivals(
    endpoints: Endpoints, areas: dict[int, Optional[str]], connection: Connection
) -> None:
    """Sends all (event time, arrival time) once `connection` has a message."""
    arrivals: list[tuple[bytes, int]] = []

    def consume_events(index: int, area: Optional[str]) -> None:
        query = {"follow": "true"} | ({"area": area} if area else {})
        with _open_stream(endpoints, index, query) as response:
            for line in response:
                if workers.stop_event.is_set():
                    return
                if b'"type":"progress"' not in line:
                    arrivals.append((line, get_time()))

    with Workers() as workers:
        for entry in areas.items():
            workers.start_task(partial(consume_events, *entry))
        connection.recv()
    connection.send([(parse_time(json.loads(x)["time"]), at) for x, at in arrivals])


class EventConsumers:
    """Each follows one area, or without `follows_areas` the whole plant."""

    def __init__(self, endpoints: Endpoints, count: int, follows_areas: bool) -> None:
        self._endpoints = endpoints
        areas = [None]
        if follows_areas:
            areas = list(Client(endpoints).get_json("/v1/kpis")["areas"])
        group_size = _CONSUMERS_PER_PROCESS if follows_areas else 1
        context = multiprocessing.get_context("spawn")
        self._connections = []
        for first in range(0, count, group_size):
            indexes = range(first, min(first + group_size, count))
            group = {index: areas[index % len(areas)] for index in indexes}
            connection, child_connection = context.Pipe()
            self._connections.append(connection)
            arguments = (endpoints, group, child_connection)
            context.Process(target=_send_arrivals, args=arguments, daemon=True).start()

    def stop_consumers(
        self, commit_sampler: CommitSampler, start: int, end: int
    ) -> dict[str, Any]:
        """Returns the delays of the events in (start, end], and a catch-up's speed."""
        for connection in self._connections:
            connection.send(None)
        delays = (
            arrival_time - commit_time
            for connection in self._connections
            for event_time, arrival_time in connection.recv()
            if event_time > start
            and (commit_time := commit_sampler.find_commit_time(event_time))
        )
        report = {"delay_after_commit_ms": compute_percentiles(delays, MILLISECOND)}
        Client(self._endpoints).wait_for_commit(end)
        start_time = time.monotonic()
        with _open_stream(self._endpoints, 0, {"from": start, "to": end}) as response:
            event_count = response.read().count(b"\n")
        speed = (end - start) / SECOND / (time.monotonic() - start_time)
        return report | {"event_count": event_count, "catch_up_speed": round(speed)}
