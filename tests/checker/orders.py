"""A client that submits production orders."""

import random

from harness.client import Client
from local_cluster import parse_time

_MAX_CHECKED_REQUEST_COUNT = 40
_MAX_SOURCE_COUNT = 6


class OrderWriter:
    def __init__(self, client: Client, generator: random.Random) -> None:
        self._client = client
        self._generator = generator
        objects = client.get_json("/v1/plant")["objects"]
        sources = [x["name"] for x in objects if x["type"] == "source"]
        self.sources = sources[:_MAX_SOURCE_COUNT]
        self._order_count = 0
        # The time and the IDs of each acknowledged request.
        self._requests: list[tuple[int, list[str]]] = []

    def submit_orders(self) -> None:
        sequences = range(self._order_count, self._order_count + 3)
        self._order_count = sequences.stop
        ids = [f"ORDER{sequence}" for sequence in sequences]
        sources = self._generator.choices(self.sources, k=len(ids))
        orders = [
            {"id": order_id, "sequence": sequence, "source": source}
            for order_id, sequence, source in zip(ids, sequences, sources)
        ]
        self._client.select_next_node()
        reply = self._client.send_request("POST", "/v1/orders", {"orders": orders})
        if reply.status == 200:
            self._requests.append((parse_time(reply.json["time"]), ids))
        elif reply.is_decided and reply.status != 422:
            raise RuntimeError(f"POST /v1/orders: {reply.status} {reply.body!r}")

    def list_missing_orders(self) -> list[str]:
        """Returns the acknowledged orders, of a sample, that their time lacks."""
        count = min(len(self._requests), _MAX_CHECKED_REQUEST_COUNT)
        missing_ids: list[str] = []
        for time, ids in self._generator.sample(self._requests, count):
            self._client.wait_for_commit(time)
            orders = self._client.get_json(f"/v1/orders?at={time}")["orders"]
            missing_ids += set(ids) - {order["id"] for order in orders}
        return missing_ids
