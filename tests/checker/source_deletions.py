"""I7 and I10: short-lived sources, whose holds begin and end during faults."""

import itertools
from typing import Any, Iterator

from checker.record import HOLDING_PREFIX, Record
from checker.writers import HoldingWriter
from harness.client import MILLISECOND, SECOND, get_time

_NAME_PREFIX = "transient-"
_WATERMARK_LEAD = 400 * MILLISECOND
# G7: the commit point may be this far ahead of true time.
_MAX_COMMIT_LEAD = 100 * MILLISECOND


class TransientWriter(HoldingWriter):
    """Each source holds, sends delayed readings, is deleted and repeats a request."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self._source_indices = itertools.count()

    def run_source(self) -> None:
        source = f"{_NAME_PREFIX}{next(self._source_indices)}"
        watermark = get_time() + _WATERMARK_LEAD
        batches = [{"source": source, "watermark": watermark, "readings": []}]
        self.client.name = source
        self.client.select_next_node()
        is_acknowledged = self.send_batch(batches[0]) is not None
        if is_acknowledged and get_time() < watermark - _MAX_COMMIT_LEAD:
            # check_late_refusals applies to clients with this prefix.
            self.client.name = HOLDING_PREFIX + source
        delay = self.generator.uniform(0, 0.7)
        self.stop_event.wait(_WATERMARK_LEAD / SECOND + delay)
        interval = (watermark, watermark + _WATERMARK_LEAD)
        readings = self.factory.draw_readings(self.generator, 10, *interval)
        batches.append({**batches[0], "watermark": interval[1], "readings": readings})
        self.client.select_next_node()
        if self.send_batch(batches[1]) is None:
            batches.pop()
        self.client.name = source
        self.client.select_next_node()
        self.client.send_until_decided("DELETE", f"/v1/sources/{source}")
        if is_acknowledged:
            self.client.node = self.generator.randrange(len(self.client.urls))
            self.send_batch(self.generator.choice(batches), retries=False)
        self.client.send_request("GET", "/v1/status", timeout=1)


def check_source_deletions(record: Record) -> Iterator[str]:
    """A deleted source does not hold again by a delayed or repeated request."""
    deletions = record.select_exchanges("DELETE", f"/v1/sources/{_NAME_PREFIX}", 204)
    deletion_times = {x.path.rpartition("/")[2]: x.end for x in deletions}
    for poll in record.select_exchanges("GET", "/v1/status", 200):
        for source in poll.response.get("holding_sources", []):
            is_deleted = deletion_times.get(source, poll.start) < poll.start
            if is_deleted and poll.response["confirmed"]:
                yield f"{poll} lists the deleted source={source} as holding"
