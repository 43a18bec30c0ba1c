"""Clients that read the commit point, query state and run what-ifs."""

import random
from urllib.parse import quote

from checker.record import PLANT_QUERY_PATHS, RecordingClient
from harness.client import MILLISECOND, SECOND
from local_cluster import parse_time

# Of most queries, so that long ones do not dominate a run with a downtime.
_MAX_INTERVAL = 600 * SECOND


class Reader:
    """Queries one node, also while that node is faulty.

    `asked_paths` is shared, so that other nodes get the same questions later.
    """

    def __init__(
        self,
        client: RecordingClient,
        generator: random.Random,
        objects: list[str],
        asked_paths: list[str],
        earliest_time: int,
        queries_plant: bool,
        queries_losses: bool,
    ) -> None:
        """`queries_plant` adds PLANT_QUERY_PATHS, which earlier releases refuse."""
        self._plant_query_weight = 2 if queries_plant else 0
        self._loss_query_weight = 0.2 if queries_losses else 0
        self._client = client
        self._node = client.node
        self._generator = generator
        self._objects = objects
        self._asked_paths = asked_paths
        self._earliest_time = earliest_time
        self._commit_point = earliest_time + 1

    def read_commit_point(self) -> None:
        self._client.node = self._node
        reply = self._client.send_request("GET", "/v1/commit")
        if reply.status == 200:
            commit_point = parse_time(reply.json["commit_point"])
            self._commit_point = max(self._commit_point, commit_point)

    def send_query(self) -> None:
        self.read_commit_point()
        path = self._draw_path()
        self._client.node = self._node
        reply = self._client.send_request("GET", path)
        if reply.status == 200 and "speculative" not in path:
            if "?" not in path:
                path += f"?at={parse_time(reply.json['time'])}"
            self._asked_paths.append(path)

    def _draw_path(self) -> str:
        generator, commit_point = self._generator, self._commit_point
        past_time = generator.randrange(self._earliest_time, commit_point)
        time = generator.choice([past_time + 1, commit_point])
        near_future = commit_point + generator.randint(1, 200 * MILLISECOND)
        name = quote(generator.choice(self._objects), safe="")
        resource = f"/v1/objects/{name}"
        interval_start = max(self._earliest_time, time - 50 * MILLISECOND)
        interval_end = min(commit_point, past_time + _MAX_INTERVAL)
        if generator.random() < 0.1:
            interval_end = commit_point
        interval = f"from={past_time}&to={interval_end}"
        weighted_paths = [
            (4, resource),
            (8, f"{resource}?at={time}"),
            (4, f"{resource}?at={near_future}"),
            (4, f"{resource}?consistency=speculative"),
            (0.5, "/v1/summary"),
            (0.5, f"/v1/summary?at={time}"),
            (1, f"/v1/readings?from={interval_start}&to={time}"),
            (1, f"{resource}/history?{interval}"),
            (1, f"/v1/kpis?{interval}&object={name}"),
            (self._plant_query_weight / 8, f"/v1/kpis?{interval}"),
            (self._plant_query_weight, f"{generator.choice(PLANT_QUERY_PATHS)}{time}"),
            (self._loss_query_weight, f"/v1/losses?{interval}"),
            (20, generator.choice(self._asked_paths or [resource])),
        ]
        weights, paths = zip(*weighted_paths)
        return generator.choices(paths, weights)[0]


def submit_scenario_pair(
    client: RecordingClient, generator: random.Random, station: str, horizon: str
) -> list[str]:
    """Submits the same what-if to two nodes; returns the accepted ones' paths."""
    commit_reply = client.send_request("GET", "/v1/commit")
    if commit_reply.status != 200:
        return []
    request = {
        "horizon": horizon,
        "at": parse_time(commit_reply.json["commit_point"]),
        "seed": generator.randrange(SECOND),
        "changes": [{"object": station, "stop_for": "5m"}],
    }
    paths = []
    for _ in range(2):
        client.select_next_node()
        reply = client.send_request("POST", "/v1/scenarios", request)
        if reply.status == 202:
            paths.append(f"/v1/scenarios/{reply.json['id']}")
    return paths
