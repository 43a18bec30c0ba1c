"""N4: consumers of the event feed, and the checks of what they received."""

import contextlib
import http.client
import json
import random
import threading
from collections import defaultdict
from typing import Any, Iterator

from checker.answer_checks import list_object_answers
from checker.plant_edits import get_base_name
from checker.record import Record, Recorder
from harness.client import Client, get_time
from local_cluster import parse_time

# A follower gets a marker every second.
_READ_TIMEOUT = 3


class EventConsumer:
    """Follows the feed through changing nodes, and leaves each at any line."""

    def __init__(
        self, client: Client, recorder: Recorder, generator: random.Random, after: int
    ) -> None:
        self._client = client
        self._recorder = recorder
        self._generator = generator
        self._position = f"from={after}"
        self._name = f"consumer-{generator.getrandbits(32)}"

    def follow_events(self, stop_event: threading.Event) -> None:
        self._client.node = self._generator.randrange(len(self._client.urls))
        line_count = round(1000 ** self._generator.random())
        path = f"/v1/events?follow=true&{self._position}"
        events: list[Any] = []
        with contextlib.suppress(OSError, http.client.HTTPException):
            with self._client.open_stream(path, _READ_TIMEOUT) as response:
                if response.status not in (200, 503):
                    raise RuntimeError(f"GET {path}: {response.read()!r}")
                while len(events) < line_count and not stop_event.is_set():
                    line = response.readline()
                    if not line.endswith(b"\n") or b'"cursor"' not in line:
                        break
                    events.append(json.loads(line))
                    end = get_time()
        if events:
            self._position = f"cursor={events[-1]['cursor']}"
            note = {"consumer": self._name, "events": events, "end": end}
            self._recorder.add_note("followed_events", note)


def export_events(client: Client, recorder: Recorder, after: int, through: int) -> None:
    lines = client.get_body(f"/v1/events?from={after}&to={through}").splitlines()
    note = {"from": after, "events": list(map(json.loads, lines))}
    recorder.add_note("event_export", note)


def _remove_markers(lines: list[Any]) -> list[Any]:
    return [line for line in lines if line["type"] != "progress"]


def check_followed_events(record: Record) -> Iterator[str]:
    """Each consumer has exactly the exported events through its last cursor."""
    received: dict[str, list[Any]] = defaultdict(list)
    for note in record.get_notes("followed_events"):
        received[note["consumer"]] += note["events"]
    for export in record.get_notes("event_export"):
        for consumer, lines in received.items():
            for earlier, line in zip(lines, lines[1:]):
                is_repeat = line["cursor"] == earlier["cursor"] and "object" in line
                if is_repeat or line["cursor"] < earlier["cursor"]:
                    yield f"{consumer} received {line} after {earlier}"
            actual = {x["cursor"]: x for x in _remove_markers(lines)}
            expected = {x["cursor"]: x for x in _remove_markers(export["events"])}
            for cursor in sorted(actual.keys() | expected.keys()):
                pair = actual.get(cursor), expected.get(cursor)
                if cursor <= lines[-1]["cursor"] and pair[0] != pair[1]:
                    yield f"{consumer} received {pair[0]}, but the export has {pair[1]}"


def _apply_event(state: dict[str, Any], event: Any) -> bool:
    """Returns False if the event removes an absent part, or adds a present one."""
    state["status"] = event.get("status", state["status"])
    part = event.get("part")
    removed = part if event["type"] == "departed" else event.get("replaced_part")
    added = part if event["type"] == "entered" or "replaced_part" in event else None
    is_valid = removed in state["parts"] | {None} and added not in state["parts"]
    state["parts"] = ((state["parts"] - {removed}) | {added}) - {None}
    return is_valid


def check_event_states(record: Record) -> Iterator[str]:
    """The events lead from the objects' first states to each committed answer."""
    for export in record.get_notes("event_export"):
        events = _remove_markers(export["events"])[::-1]
        states: dict[str, Any] = {}
        for name, time, exchange in sorted(list_object_answers(record), key=_get_time):
            while events and parse_time(events[-1]["time"]) <= time:
                event = events.pop()
                state = states.get(get_base_name(event["object"]))
                if state and not _apply_event(state, event):
                    yield f"{event} contradicts the earlier events"
            answer = exchange.response["state"]
            actual = {"status": answer["status"]}
            actual["parts"] = {part["id"] for part in answer["parts"]}
            if len(answer["parts"]) < answer["part_count"]:
                continue
            if time == export["from"]:
                states[get_base_name(name)] = actual
            expected = states.get(get_base_name(name), actual)
            if actual != expected:
                yield f"{exchange} shows {actual}, but the events give {expected}"


def _get_time(answer: tuple[str, int, Any]) -> int:
    return answer[1]
