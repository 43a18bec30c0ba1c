"""Samples the nodes' memory under readings, plant edits and queries, and prints JSON.

Each row has the peaks of one window. Memory levels off if the later rows are equal.
"""

import argparse
import json
import random
import sys
import time
from typing import Any

from harness.client import SECOND, Client
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed

_MEMORY = "process_resident_memory_bytes"
_FREE_HEAP = "twinwarp_free_heap_bytes"
_ACCOUNTED = "twinwarp_memory_used_bytes"


def send_queries(client: Client, plant: Any, start_time: int) -> None:
    commit_point = client.get_commit_point()
    at = random.randint(start_time, commit_point - SECOND)
    interval = f"from={at}&to={min(commit_point, at + 60 * SECOND)}"
    name = random.choice(plant["objects"])["name"]
    for path in (
        f"/v1/summary?at={at}",
        "/v1/map",
        "/v1/alarms",
        f"/v1/objects/{name}?consistency=speculative",
        f"/v1/objects/{name}/history?{interval}",
        f"/v1/kpis?{interval}",
        f"/v1/readings?from={at}&to={at + SECOND}",
    ):
        client.get_body(path)


def edit_plant(client: Client, plant: Any) -> None:
    station = random.choice([x for x in plant["objects"] if x["type"] == "station"])
    station["cycle_time"] = f"{random.randint(35_000, 45_000)}ms"
    reply = client.send_until_decided("POST", "/v1/plant", plant)
    if reply.status != 200:
        raise RuntimeError(f"POST /v1/plant: status={reply.status} {reply.body!r}")


def run_window(
    client: Client, plant: Any, start_time: int, options: argparse.Namespace
) -> dict[str, list[int]]:
    peaks = [{_MEMORY: 0.0} for _ in client.urls]
    next_edit_time = time.monotonic()
    end_time = next_edit_time + options.window
    while time.monotonic() < end_time:
        if time.monotonic() >= next_edit_time:
            next_edit_time += options.edit_interval
            edit_plant(client, plant)
        client.node = random.randrange(len(peaks))
        send_queries(client, plant, start_time)
        for node, peak in enumerate(peaks):
            if (metrics := client.get_metrics(node))[_MEMORY] > peak[_MEMORY]:
                peaks[node] = metrics
        time.sleep(0.5)
    row = {
        column: [round(peak[metric] / 2**20) for peak in peaks]
        for column, metric in (
            ("peak_memory_mib", _MEMORY),
            ("free_heap_at_peak_mib", _FREE_HEAP),
            ("accounted_at_peak_mib", _ACCOUNTED),
        )
    }
    print(json.dumps(row), file=sys.stderr)
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=False)
    parser.set_defaults(objects=3000, lps=25)
    parser.add_argument("--rate", type=int, default=10_000, help="readings/s")
    parser.add_argument("--window", type=int, default=120, help="seconds")
    parser.add_argument("--windows", type=int, default=15)
    parser.add_argument("--edit-interval", type=int, default=30, help="seconds")
    options = parser.parse_args()
    random.seed(options.seed)
    with open_deployment(options) as deployment:
        client = Client(deployment.endpoints)
        plant = client.get_json("/v1/plant")
        start_time = client.get_commit_point()
        with run_feed(deployment.endpoints, options.rate, "--transition-share=0.1"):
            client.wait_for_commit(start_time + SECOND)
            rows = [
                run_window(client, plant, start_time, options)
                for _ in range(options.windows)
            ]
    print(json.dumps(rows))


if __name__ == "__main__":
    main()
