"""Replaces each zone in turn by empty machines, under load and with limited links.

Prints one JSON line for each zone. Needs root, for a private network.
"""

import argparse
import json
import time
from typing import Any

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.disk import clear_directory
from harness.faulty_cluster import FaultyCluster
from harness.feed import run_feed
from percentiles import compute_percentiles

_BASELINE_SECONDS = 15
# The rejoin and the copies of the tails precede the repair.
_REJOIN_SECONDS = 3


def measure_history_bytes(cluster: FaultyCluster, nodes: list[int]) -> int:
    return sum(
        path.stat().st_size
        for node in nodes
        for path in cluster.get_data_directory(node).glob("*/segments/[0-9]*/*")
    )


def replace_zone(
    cluster: FaultyCluster, sampler: CommitSampler, zone: str, link_mbit_s: int
) -> dict[str, Any]:
    nodes = [node["index"] for node in cluster.nodes if node["zone"] == zone]
    baseline_time = get_time()
    time.sleep(_BASELINE_SECONDS)
    loss_time = get_time()
    cluster.kill_nodes(nodes)
    for node in nodes:
        clear_directory(cluster.get_data_directory(node))
    list_sent_bytes = cluster.network.start_counting_bytes()
    cluster.start_nodes(nodes)
    start_time = get_time()
    cluster.wait_until_repaired(timeout=1800)
    end_time = get_time()
    seconds = (end_time - start_time) / SECOND
    megabytes = measure_history_bytes(cluster, nodes) / len(nodes) / 10**6
    intervals = {
        "before": (baseline_time, loss_time),
        "loss_and_rejoin": (loss_time, start_time + _REJOIN_SECONDS * SECOND),
        "repair": (start_time + _REJOIN_SECONDS * SECOND, end_time),
    }
    return {
        "zone": zone,
        "seconds": round(seconds, 1),
        "mb_per_node": round(megabytes),
        "link_share": round(8 * megabytes / seconds / link_mbit_s, 2),
        "sent_mb": [count // 10**6 for count in list_sent_bytes()],
        "lag_ms": {
            name: compute_percentiles(sampler.list_lags(*interval), MILLISECOND)
            for name, interval in intervals.items()
        },
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=False)
    parser.add_argument("--link-mbit-s", type=int, default=100, help="inbound")
    parser.add_argument("--queue-ms", type=int, default=50, help="of each link")
    parser.add_argument("--rate", type=int, default=3000, help="readings/s")
    parser.add_argument("--fill-rate", type=int, default=400000, help="readings/s")
    parser.add_argument("--fill-seconds", type=int, default=60)
    parser.set_defaults(
        nodes=9,
        objects=6000,
        lps=45,
        cluster_options="--zones=3 --segment-duration=4s --forecast-horizon=0s",
    )
    options = parser.parse_args()
    with open_deployment(options, has_virtual_network=True) as deployment:
        cluster = deployment.cluster
        assert cluster
        with run_feed(deployment.endpoints, options.fill_rate):
            time.sleep(options.fill_seconds)
        bit_rate = options.link_mbit_s * 10**6
        cluster.network.limit_inbound_links(
            bit_rate, bit_rate * options.queue_ms // 8000
        )
        with run_feed(deployment.endpoints, options.rate):
            with CommitSampler(deployment.endpoints) as sampler:
                time.sleep(5)
                for zone in sorted({node["zone"] for node in cluster.nodes}):
                    report = replace_zone(cluster, sampler, zone, options.link_mbit_s)
                    print(json.dumps(report), flush=True)


if __name__ == "__main__":
    main()
