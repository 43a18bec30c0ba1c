"""Reads the commit point at a fixed rate through all nodes, and prints JSON.

Run it beside main_job.py to see what such reads cost the commit lag.
"""

import argparse
import json
import random
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from functools import partial

from harness.client import MILLISECOND, Client, Endpoints
from harness.deployment import add_deployment_options, open_deployment
from percentiles import compute_percentiles

_PROCESS_COUNT = 4


def read_from_node(
    endpoints: Endpoints, options: argparse.Namespace, node: int
) -> list[int]:
    """Returns the latency of each successful read. Arrivals are a Poisson process."""
    client = Client(endpoints, node)
    generator = random.Random(f"{options.seed}-{node}")
    rate = options.rate / len(endpoints.urls)
    latencies = []
    arrival_time = time.monotonic()
    end_time = arrival_time + options.duration
    while max(arrival_time, time.monotonic()) < end_time:
        time.sleep(max(0, arrival_time - time.monotonic()))
        reply = client.send_request("GET", "/v1/commit")
        if reply.status == 200:
            latencies.append(reply.end - reply.start)
        arrival_time += generator.expovariate(rate)
    return latencies


def read_from_nodes(
    endpoints: Endpoints, options: argparse.Namespace, first_node: int
) -> list[int]:
    nodes = range(first_node, len(endpoints.urls), _PROCESS_COUNT)
    with ThreadPoolExecutor(max(1, len(nodes))) as pool:
        return sum(pool.map(partial(read_from_node, endpoints, options), nodes), [])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument("--duration", type=float, default=60, help="in seconds")
    parser.add_argument("--rate", type=int, default=2000, help="reads/s in total")
    options = parser.parse_args()
    with open_deployment(options) as deployment:
        read_share = partial(read_from_nodes, deployment.endpoints, options)
        with ProcessPoolExecutor(_PROCESS_COUNT) as pool:
            latencies = sum(pool.map(read_share, range(_PROCESS_COUNT)), list[int]())
    report = {
        "successful_reads_per_s": round(len(latencies) / options.duration),
        "latency_ms": compute_percentiles(latencies, MILLISECOND),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
