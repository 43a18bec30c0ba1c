"""A client that changes the settings, and the check that no change is undone."""

import bisect
import itertools
import random
from typing import Iterator

from checker.record import Record, RecordingClient, parse_duration

_FIRST_RETENTION_HOURS = 1000


class SettingsWriter:
    """Keeps raising `retention` through changing nodes, and abandons some requests."""

    def __init__(self, client: RecordingClient, generator: random.Random) -> None:
        self._client = client
        self._generator = generator
        self._retentions = itertools.count(_FIRST_RETENTION_HOURS)
        # So every later status is checked, even if faults fail all other changes.
        client.send_until_decided("PATCH", "/v1/settings", self._create_settings())

    def _create_settings(self) -> dict[str, str]:
        return {"retention": f"{next(self._retentions)}h"}

    def raise_retention(self) -> None:
        self._client.select_next_node()
        settings = self._create_settings()
        timeout = self._generator.choice([0.005, 0.3, 5])
        self._client.send_request("PATCH", "/v1/settings", settings, timeout)


def check_settings_order(record: Record) -> Iterator[str]:
    """A confirmed status shows the last acknowledged change, or a later one."""
    changes = record.select_exchanges("PATCH", "/v1/settings")
    changes = [change for change in changes if "retention" in change.request]
    send_times = {parse_duration(x.request["retention"]): x.start for x in changes}
    acknowledged = [change for change in changes if change.status in (200, 204)]
    for poll in record.select_exchanges("GET", "/v1/status", 200):
        count = bisect.bisect(acknowledged, poll.start, key=lambda change: change.end)
        if count == 0 or not poll.response["confirmed"]:
            continue
        change, retention = acknowledged[count - 1], poll.response["retention"]
        if send_times.get(parse_duration(retention), 0) < change.start:
            yield f"{poll} has retention={retention} after {change}: {change.request}"
