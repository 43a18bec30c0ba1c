"""A client that changes capacities live, and the check of G8 for them."""

import random
from typing import Any, Iterator

from checker.answer_checks import list_object_answers
from checker.history import History
from checker.record import Exchange, Record
from checker.revisions import Revisions
from harness.client import Client
from local_cluster import parse_time

_MAX_OBJECT_COUNT = 8


class CapacityWriter:
    """Switches objects between a capacity of 1 and that of the plant file."""

    def __init__(
        self, client: Client, generator: random.Random, candidates: set[str]
    ) -> None:
        self._client = client
        self._generator = generator
        entries = [
            entry
            for entry in client.get_json("/v1/plant")["objects"]
            if entry["name"] in candidates
            and entry["type"] in ("buffer", "conveyor", "oven")
            and entry["capacity"] > 1
        ]

        def count_parts(entry: Any) -> int:
            answer = client.get_json(f"/v1/objects/{entry['name']}")
            return len(answer["state"]["parts"])

        # Only an object with several parts can be above its capacity.
        entries = sorted(entries, key=count_parts, reverse=True)[:_MAX_OBJECT_COUNT]
        self.capacities: dict[str, int] = {x["name"]: x["capacity"] for x in entries}

    def change_capacities(self) -> None:
        changes: list[Any] = [
            {"object": name, "set": {"capacity": self._generator.choice([1, capacity])}}
            for name, capacity in self.capacities.items()
        ]
        self._client.select_next_node()
        reply = self._client.send_request("POST", "/v1/changes", {"changes": changes})
        # A change gets 409 while a plant edit is not committed yet.
        if reply.is_decided and reply.status not in (200, 409, 422):
            raise RuntimeError(f"POST /v1/changes: {reply.status} {reply.body!r}")


def list_answers_above_capacity(record: Record) -> Iterator[tuple[str, int, Exchange]]:
    for name, time, exchange in list_object_answers(record):
        if "target_capacity" in exchange.response["state"]:
            yield name, time, exchange


def check_admissions(
    record: Record, history: History, revisions: Revisions
) -> Iterator[str]:
    """An object above its capacity has admitted no part since that was lowered."""
    for name, time, exchange in list_answers_above_capacity(record):
        state = exchange.response["state"]
        # An edit of the capacity replaces the earlier live changes of it.
        after = revisions.find_resize_time(name, time)
        changes = [x for x in history.capacity_changes[name] if after < x[0] <= time]
        if not changes or int(changes[-1][1]) != state["target_capacity"]:
            yield f"{exchange} has a target_capacity that is not the last of {changes}"
            continue
        while len(changes) > 1 and changes[-2][1] == changes[-1][1]:
            changes.pop()
        for part in state["parts"]:
            if parse_time(part["arrival_time"]) > changes[-1][0]:
                yield f"{exchange} admitted part={part} after the change {changes[-1]}"
