"""Q3 and O5: `history_start`, and the status 410, follow the retention."""

import bisect
import math
import re
from typing import Iterator, Optional

from checker.record import Exchange, Record, Recorder, RecordingClient, parse_duration
from harness.client import SECOND, get_time
from local_cluster import parse_time

_MAX_QUERY_COUNT = 100
# `history_start` is after the deleted history by up to a quarter of the retention.
_MIN_RETAINED_SHARE = 0.75
# These need only the revisions of the plant, which never expire.
_DEFINITION_PATHS = ("/v1/layout", "/v1/plant", "/v1/sensors")


def shorten_retention(
    client: RecordingClient, recorder: Recorder, floor: int, paths: list[str]
) -> None:
    """Expires history until about `floor`, and then sets a long retention.

    After each change, it reads every node's status and repeats some of `paths`.
    """
    commit_point = client.get_commit_point()
    seconds = math.ceil((commit_point - floor) / SECOND)
    for retention in (f"{seconds}s", "100000h"):
        client.send_until_decided("PATCH", "/v1/settings", {"retention": retention})
        client.wait_for_commit(get_time())
        recorder.add_note("expired_before", commit_point - seconds * SECOND)
        for _ in client.urls:
            client.select_next_node()
            client.get_commit_point()
            client.get_json("/v1/status")
        for path in paths[:: len(paths) // _MAX_QUERY_COUNT + 1]:
            client.select_next_node()
            client.send_until_decided("GET", path)


def _parse_retention(poll: Exchange) -> float:
    return parse_duration(poll.response["retention"]) or math.inf


def _get_earliest_time(exchange: Exchange) -> Optional[int]:
    match = re.search(r"[?&](?:from|at)=(\d+)", exchange.path)
    return int(match[1]) if match else None


def check_retention(record: Record) -> Iterator[str]:
    """Nothing expires early, and a longer retention brings nothing back."""
    polls = record.select_exchanges("GET", "/v1/status", 200)
    polls = sorted((x for x in polls if x.response.get("history_start")), key=_get_end)
    expiries = record.select_exchanges("NOTE", "expired_before")

    def get_min_start(exchange: Exchange) -> int:
        return max((x.response for x in expiries if x.end < exchange.start), default=0)

    # The upper bound of `history_start` at the end of each poll.
    max_starts = [parse_time(x.response["history_start"]) for x in polls[:1]] or [0]
    for earlier, poll in zip(polls, polls[1:]):
        retention = min(_parse_retention(earlier), _parse_retention(poll))
        max_start = max(max_starts[-1], poll.end - _MIN_RETAINED_SHARE * retention)
        max_starts.append(int(max_start))
        bounds = [get_min_start(poll), max_starts[-1]]
        if not bounds[0] <= parse_time(poll.response["history_start"]) <= bounds[1]:
            yield f"{poll} has history_start outside {bounds}: {poll.response}"
    for exchange in record.select_exchanges("GET", "/v1/", 200, 410):
        time = _get_earliest_time(exchange)
        index = min(bisect.bisect(polls, exchange.end, key=_get_end), len(polls) - 1)
        if exchange.status == 410 and (time is None or time >= max_starts[index]):
            yield f"{exchange} has status=410 within the retention"
        if exchange.path.startswith(_DEFINITION_PATHS):
            continue
        if exchange.status == 200 and time and time < get_min_start(exchange):
            yield f"{exchange} has status=200 before the retained history"


def _get_end(exchange: Exchange) -> int:
    return exchange.end
