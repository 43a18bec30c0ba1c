"""A small plant and helpers for the tests of the connectors."""

import json
import time
from typing import Any

from local_cluster import LocalCluster, parse_time

MILLISECOND = 10**6
SECOND = 10**9
# The lowest sequence of the readings that record the end of a source's hold.
MIN_OUTAGE_SEQUENCE = 2**32 - 2

INGEST_PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "lp": 0, "next": ["weld"]},
        {"name": "weld", "type": "station", "lp": 1, "cycle_time": "1s"}
        | {"next": ["seal"]},
        {"name": "seal", "type": "station", "lp": 2, "cycle_time": "1s"}
        | {"next": ["out"]},
        {"name": "out", "type": "sink", "lp": 3},
    ],
    "sensors": [
        {"name": "weld.fault", "object": "weld", "kind": "fault"},
        {"name": "weld.current", "object": "weld", "kind": "analog"},
        {"name": "weld.body", "object": "weld", "kind": "body_id"},
        {"name": "seal.flow", "object": "seal", "kind": "analog"},
        {"name": "seal flow, left=1", "object": "seal", "kind": "analog"},
    ],
}


def get_future_time(delay: int = 2 * SECOND) -> int:
    """Returns a whole millisecond that a slow test still reaches in time."""
    return (time.time_ns() + delay) // MILLISECOND * MILLISECOND


def omit_close_marks(entries: list[Any]) -> list[Any]:
    """Omits each outage mark that is the last exported reading of its sensor."""
    last_entries = {entry["sensor"]: entry for entry in entries}
    return [
        entry
        for entry in entries
        if entry["sequence"] < MIN_OUTAGE_SEQUENCE
        or entry["value"] is not None
        or entry is not last_entries[entry["sensor"]]
    ]


def export_readings(
    cluster: LocalCluster,
    first_time: int,
    last_time: int,
    node: int = 0,
    is_source_closed: bool = False,
) -> list[tuple[str, int, Any]]:
    """Returns (sensor, time, value) of each reading in the closed interval.

    With `is_source_closed`, applies omit_close_marks.
    """
    cluster.wait_for_commit(last_time, node)
    response = cluster.send_until_decided(
        "GET", f"/v1/readings?from={first_time - 1}&to={last_time}", node=node
    )
    assert response.status == 200, response.body
    entries = list(map(json.loads, response.body.splitlines()))
    if is_source_closed:
        entries = omit_close_marks(entries)
    return [(e["sensor"], parse_time(e["time"]), e["value"]) for e in entries]


def list_holding_sources(cluster: LocalCluster, node: int = 0) -> set[str]:
    sources = cluster.get_json("/v1/status", node)["sources"]
    return {source["name"] for source in sources if source["holding"]}
