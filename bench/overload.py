"""Offers readings at multiples of the cluster's capacity, and prints JSON.

For each multiple, holding gateways produce `--duration` seconds of readings. They
buffer what the cluster does not take, and send it until all is committed or
`--drain-duration` has passed. The committed rate is the offered rate times the
advance of the commit point per second. bench/ingest_rate.py finds the capacity.
"""

import argparse
import contextlib
import json
import subprocess
import sys
import time
from collections import Counter
from typing import Any

from harness.client import SECOND, Client, Endpoints, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import list_feed_arguments
from local_cluster import BINARY, parse_time, read_peak_memory_mib, wait_until

_WINDOW_SECONDS = 10
_LOST_STATES = ("expired", "wrong_clock")
_MEMORY = "process_resident_memory_bytes"


class StepMonitor:
    """Samples the status and the nodes' memory during one multiple."""

    def __init__(self, endpoints: Endpoints) -> None:
        self._client = Client(endpoints)
        self.epochs: set[int] = set()
        self.inactive_nodes: set[int] = set()
        self.lost_sources: set[str] = set()
        self.flow_reasons: Counter[str] = Counter()
        self.peak_metrics = {_MEMORY: 0.0}

    def take_sample(self) -> tuple[int, int]:
        """Returns the cluster's time and its commit point."""
        for node in range(min(len(self._client.urls), 8)):
            metrics = self._client.get_metrics(node)
            if metrics.get(_MEMORY, 0) > self.peak_metrics[_MEMORY]:
                self.peak_metrics = metrics
        status = self._client.get_json("/v1/status")
        self.epochs.add(status["epoch"])
        self.inactive_nodes.update(
            node["index"] for node in status["nodes"] if node["state"] != "active"
        )
        self.lost_sources.update(
            x["name"] for x in status["sources"] if x["state"] in _LOST_STATES
        )
        if limit := status.get("flow_limit"):
            self.flow_reasons[limit["reason"]] += 1
        return parse_time(status["now"]), parse_time(status["commit_point"])

    def measure_speeds(self, end_time: int, last_reading_time: int) -> list[float]:
        """Returns the commit point's advance per second, for each whole window."""
        speeds = []
        start_time, start_commit = now, commit_point = self.take_sample()
        while now < end_time and commit_point < last_reading_time:
            if now >= start_time + _WINDOW_SECONDS * SECOND:
                speeds.append((commit_point - start_commit) / (now - start_time))
                start_time, start_commit = now, commit_point
            time.sleep(1)
            now, commit_point = self.take_sample()
        return speeds


def count_refusals(client: Client) -> int:
    counts = client.get_json("/v1/refusals")["counts"]
    return sum(sum(by_code.values()) for by_code in counts.values())


def run_step(endpoints: Endpoints, rate: int, options: argparse.Namespace) -> Any:
    client = Client(endpoints)
    client.wait_for_commit(get_time(), timeout=300)
    # Without a sensor delay, every refusal as late is the cluster's fault.
    arguments = list_feed_arguments(
        endpoints,
        rate,
        *("--delay=0s", "--lag-interval=0s", "--drain-timeout=1h"),
        f"--duration={options.duration}s",
        f"--shards={options.shards}",
        f"--skew={options.skew}",
    )
    monitor = StepMonitor(endpoints)
    initial_refused_count = count_refusals(client)
    with contextlib.ExitStack() as stack:
        feeds = []
        for shard in range(options.shards):
            command = [str(BINARY), *arguments, f"--shard={shard}"]
            feeds.append(subprocess.Popen(command, stdout=subprocess.DEVNULL))
            stack.enter_context(feeds[-1])
            stack.callback(feeds[-1].kill)
        wait_until(
            lambda: any(x["holding"] for x in client.get_json("/v1/status")["sources"]),
            300,
        )
        load_end = get_time() + options.duration * SECOND
        drain_end = load_end + options.drain_duration * SECOND
        load_speeds = monitor.measure_speeds(load_end, load_end)
        drain_speeds = monitor.measure_speeds(drain_end, load_end - SECOND)
    # Sending the rest of a backlog would take `multiple` times the duration.
    for source in client.get_json("/v1/status")["sources"]:
        client.send_until_decided("DELETE", f"/v1/sources/{source['name']}")
    step = {
        "offered_per_s": rate,
        "committed_per_s": [round(rate * speed) for speed in load_speeds],
        "draining_per_s": [round(rate * speed) for speed in drain_speeds],
        "epoch_count": len(monitor.epochs),
        "inactive_nodes": sorted(monitor.inactive_nodes),
        "lost_source_count": len(monitor.lost_sources),
        "flow_reasons": monitor.flow_reasons,
        "peak_memory_mib": round(monitor.peak_metrics[_MEMORY] / 2**20),
        "free_heap_at_peak_mib": round(
            monitor.peak_metrics["twinwarp_free_heap_bytes"] / 2**20
        ),
        "consumers_at_peak_mib": {
            name.split('"')[1]: round(value / 2**20)
            for name, value in monitor.peak_metrics.items()
            if name.startswith("twinwarp_memory_used_bytes{")
        },
        "refused": count_refusals(client) - initial_refused_count,
    }
    print(json.dumps(step), file=sys.stderr)
    return step


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument("--capacity", type=int, required=True, help="readings/s")
    parser.add_argument("--multiples", type=float, nargs="+", default=[1.5, 3, 10])
    parser.add_argument("--duration", type=int, default=120, help="seconds")
    parser.add_argument("--drain-duration", type=int, default=45, help="seconds")
    parser.add_argument("--shards", type=int, default=4, help="feed processes")
    parser.add_argument("--skew", type=float, default=0.25, help="as for `feed`")
    options = parser.parse_args()
    with open_deployment(options) as deployment:
        endpoints = deployment.endpoints
        metrics = Client(endpoints).get_metrics(0)
        report = {
            "idle_memory_mib": round(metrics[_MEMORY] / 2**20),
            "memory_budget_mib": round(metrics["twinwarp_memory_budget_bytes"] / 2**20),
            "steps": [
                run_step(endpoints, round(multiple * options.capacity), options)
                for multiple in options.multiples
            ],
        }
        if deployment.cluster:
            # The samples miss short peaks.
            report["high_water_mib"] = [
                read_peak_memory_mib(node["process_group"])
                for node in deployment.cluster.nodes
            ]
    print(json.dumps(report))


if __name__ == "__main__":
    main()
