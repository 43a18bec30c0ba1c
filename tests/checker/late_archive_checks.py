"""N5: compares the responses to late readings with exports of the late archive."""

import json
import random
from collections import Counter
from typing import Any, Iterator

from checker.plant_edits import get_base_name
from checker.reading_checks import UNKNOWN, Writes
from checker.record import FIRST_SEQUENCE, Record, Recorder
from harness.client import SECOND, Client, get_time
from local_cluster import parse_time

# The sensor's base name, time, sequence and value.
Entry = tuple[str, int, int, Any]


def _create_entry(sensor: str, time: int, sequence: int, value: Any) -> Entry:
    return get_base_name(sensor), time, sequence, value


def export_late_readings(
    client: Client, recorder: Recorder, after: int, through: int, retries: bool = True
) -> None:
    """Records the checker's own archived readings in (after, through]."""
    client.select_next_node()
    path = f"/v1/late-readings?from={after}&to={through}"
    send_request = client.send_until_decided if retries else client.send_request
    reply = send_request("GET", path)
    if not reply.is_decided:
        return
    if reply.status != 200:
        raise RuntimeError(f"GET {path}: status={reply.status} {reply.body!r}")
    entries = [
        _create_entry(x["sensor"], parse_time(x["time"]), x["sequence"], x["value"])
        for x in map(json.loads, reply.body.splitlines())
        if x["sequence"] >= FIRST_SEQUENCE
    ]
    note = {"node": reply.node, "start": reply.start, "from": after, "to": through}
    recorder.add_note("late_archive", note | {"entries": entries})


def sample_late_archive(
    client: Client, recorder: Recorder, generator: random.Random, earliest_time: int
) -> None:
    """Exports the last seconds, or earlier ones, through any node."""
    reply = client.send_request("GET", "/v1/commit", timeout=1)
    if reply.status != 200:
        return
    through = min(parse_time(reply.json["commit_point"]), get_time())
    if through > earliest_time:
        through = generator.choice([through, generator.randint(earliest_time, through)])
        after = max(earliest_time, through - 2 * SECOND)
        export_late_readings(client, recorder, after, through, retries=False)


def map_archive_times(record: Record) -> dict[Entry, int]:
    """Returns when each reading was first reported as archived."""
    times: dict[Entry, int] = {}
    for exchange in record.select_exchanges("POST", "/v1/readings", 422):
        for refusal in exchange.response["refused"]:
            if refusal.get("archived"):
                entry = _create_entry(**exchange.request["readings"][refusal["index"]])
                times[entry] = min(times.get(entry, exchange.end), exchange.end)
    return times


def check_late_archive(record: Record, writes: Writes) -> Iterator[str]:
    """An export has each reading that was archived before it, and only late ones."""
    archive_times = map_archive_times(record)
    possible_entries = {
        _create_entry(*identity, attempt.value)
        for identity, attempts in writes.items()
        for attempt in attempts
        if attempt.outcome in ("too_late", UNKNOWN)
    }
    for export in record.get_notes("late_archive"):
        name = f"the late archive of node {export['node']} at time={export['start']}"
        counts = Counter(_create_entry(*entry) for entry in export["entries"])
        for entry, count in counts.items():
            if count > 1:
                yield f"{name} lists {entry} {count} times"
            if entry not in possible_entries:
                yield f"{name} lists {entry}, which was never too late"
        for entry, time in archive_times.items():
            is_covered = export["from"] < entry[1] <= export["to"]
            if is_covered and time < export["start"] and entry not in counts:
                yield f"{name} lacks {entry}, which was archived at time={time}"
