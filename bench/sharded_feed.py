"""Runs one feed as several processes, for rates that one core cannot generate."""

import contextlib
from typing import Any, Iterator

from harness.client import Endpoints
from harness.feed import run_feeds

COUNTS = ("sent", "acknowledged", "refused", "unacknowledged", "retries", "gateways")


@contextlib.contextmanager
def run_sharded_feed(
    endpoints: Endpoints, rate: int, shard_count: int, *options: str
) -> Iterator[dict[str, Any]]:
    """Like harness.feed.run_feed. The report has the totals of all shards."""
    shards = [
        [*options, f"--shards={shard_count}", f"--shard={index}"]
        for index in range(shard_count)
    ]
    with run_feeds(endpoints, rate, shards) as reports:
        total: dict[str, Any] = {"process_ids": [x.pop("process_id") for x in reports]}
        yield total
    if shard_count == 1:
        total |= reports[0]
        return
    total |= {name: sum(report[name] for report in reports) for name in COUNTS}
    total["refused_share"] = total["refused"] / total["sent"]
    total["rate"] = round(sum(x["acknowledged"] / x["wall_seconds"] for x in reports))
    total["worst_acknowledgement_latency_ms"] = max(
        (report["acknowledgement_latency_ms"] for report in reports),
        key=lambda latency: latency["p99"],
    )
