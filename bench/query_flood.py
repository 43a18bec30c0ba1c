"""Measures the commit lag under the sensor feed and floods of queries.

Each phase runs one workload. Its clients ignore Retry-After. Prints JSON. The exit
status is 1 if two answers to one committed query differ.
"""

import argparse
import hashlib
import json
import multiprocessing
import random
import sys
import time
from collections import Counter, defaultdict
from dataclasses import dataclass
from functools import partial
from typing import Any, NamedTuple

from commit_sampler import SAMPLE_INTERVAL, CommitSampler
from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.deployment import Deployment, add_deployment_options, open_deployment
from harness.feed import run_feed
from harness.workers import Workers
from percentiles import compute_percentiles

PROCESS_COUNT = 4
WORKLOADS = ["none", "summary", "plant", "export", "point", "hot"]


@dataclass
class Flood:
    endpoints: Endpoints
    paths: list[str]
    client_count: int
    # In seconds: the length of the flood, the time over which its clients connect,
    # and the least between two requests of a client.
    duration: float
    ramp: float
    interval: float = 1e-3


class Outcome(NamedTuple):
    path: str
    status: int
    latency: int
    size: int
    digest: bytes
    # It ended before the flood did.
    is_timely: bool


def run_clients(flood: Flood, process_index: int) -> list[Outcome]:
    outcomes: list[Outcome] = []

    def send_query(client: Client, generator: random.Random) -> None:
        path = generator.choice(flood.paths)
        reply = client.send_request("GET", path, timeout=60)
        if reply.status == 503:
            client.node = reply.node
        latency, digest = reply.end - reply.start, hashlib.sha1(reply.body).digest()
        is_timely = not workers.stop_event.is_set()
        outcomes.append(
            Outcome(path, reply.status, latency, len(reply.body), digest, is_timely)
        )

    with Workers() as workers:
        for index in range(process_index, flood.client_count, PROCESS_COUNT):
            client = Client(flood.endpoints, index)
            step = partial(send_query, client, random.Random(index))
            delay = max(flood.ramp, flood.interval) * index / flood.client_count
            workers.start_periodic(step, flood.interval, delay)
        time.sleep(flood.duration)
    return outcomes


def find_hot_object(client: Client, end: int) -> str:
    lines = client.get_body(f"/v1/readings?from={end - SECOND}&to={end}").splitlines()
    sensor = Counter(json.loads(line)["sensor"] for line in lines).most_common(1)[0][0]
    sensors = client.get_json("/v1/sensors")["sensors"]
    return next(str(entry["object"]) for entry in sensors if entry["name"] == sensor)


def create_flood(
    endpoints: Endpoints, phase: str, options: argparse.Namespace
) -> Flood:
    workload, _, count = phase.partition(":")
    client = Client(endpoints)
    end = client.get_commit_point()
    times = range(end - int(options.warm_up - 2) * SECOND, end, 701 * MILLISECOND)
    flood = Flood(endpoints, [], int(count or 200), options.duration, options.ramp)
    if workload == "none":
        flood.client_count = 0
    elif workload == "summary":
        flood.paths = [f"/v1/summary?at={at}" for at in times]
    elif workload == "plant":
        routes = "summary?at map?at alarms?at diagnostics?at kpis?to".split()
        flood.paths = [f"/v1/{route}={at}" for route in routes for at in times]
    elif workload == "export":
        flood.paths = [f"/v1/readings?from={at - SECOND}&to={at}" for at in times]
    elif workload == "point":
        objects = client.get_json("/v1/layout")["objects"]
        flood.paths = [f"/v1/objects/{entry['name']}" for entry in objects]
        flood.interval = flood.client_count / options.point_rate
    else:
        path = f"/v1/objects/{find_hot_object(client, end)}"
        flood.paths = [path, f"{path}?consistency=speculative"]
    return flood


def describe_nodes(endpoints: Endpoints) -> dict[str, float]:
    client = Client(endpoints)
    nodes = [client.get_metrics(node) for node in endpoints.select_nodes(16)]
    memory = max(node["process_resident_memory_bytes"] for node in nodes)
    task = max(node["twinwarp_longest_task_seconds"] for node in nodes)
    return {"max_memory_mib": memory // 2**20, "longest_task_ms": round(task * 1e3, 1)}


def count_inconsistent_paths(endpoints: Endpoints, answers: list[Outcome]) -> int:
    """Compares the answers with each other, and ten with an answer after the flood."""
    digests = defaultdict(set)
    for answer in answers:
        if "at=" in answer.path or "to=" in answer.path:
            digests[answer.path].add(answer.digest)
    client = Client(endpoints)
    for path in list(digests)[:10]:
        digests[path].add(hashlib.sha1(client.get_body(path)).digest())
    return sum(len(values) > 1 for values in digests.values())


def measure_phase(
    deployment: Deployment, sampler: CommitSampler, flood: Flood, kills_node: bool
) -> dict[str, Any]:
    with multiprocessing.get_context("spawn").Pool(PROCESS_COUNT) as pool:
        result = pool.map_async(partial(run_clients, flood), range(PROCESS_COUNT))
        start = get_time()
        time.sleep(flood.duration * 2 / 3)
        nodes = describe_nodes(flood.endpoints)
        if kills_node and deployment.cluster:
            deployment.cluster.kill_nodes([deployment.cluster.node_count - 1])
        outcomes = [outcome for part in result.get() for outcome in part]
    end = start + int(flood.duration * SECOND)
    answers = [outcome for outcome in outcomes if outcome.status == 200]
    sizes = [answer.size for answer in answers if answer.is_timely]
    lags = sampler.list_lags(start, end)
    samples_per_second = SECOND // SAMPLE_INTERVAL
    return nodes | {
        "commit_lag_ms": compute_percentiles(lags, MILLISECOND),
        "max_lag_ms_by_second": [
            max(lags[index : index + samples_per_second]) // MILLISECOND
            for index in range(0, len(lags), samples_per_second)
        ],
        "longest_stall_ms": sampler.list_stalls(start, end)[0][0] // MILLISECOND,
        "answers_per_s": round(len(sizes) / flood.duration, 1),
        "answer_mib_per_s": round(sum(sizes) / 2**20 / flood.duration, 1),
        "latency_ms": compute_percentiles((x.latency for x in answers), MILLISECOND),
        "statuses": Counter(outcome.status for outcome in outcomes),
        "inconsistent_count": count_inconsistent_paths(flood.endpoints, answers),
        "epoch": Client(flood.endpoints).get_json("/v1/status")["epoch"],
    }


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument("--rate", type=int, default=30000, help="readings/s")
    parser.add_argument("--feed-options", default="", help="for `twinwarp feed`")
    parser.add_argument("--warm-up", type=float, default=60, help="in seconds")
    parser.add_argument("--duration", type=float, default=30, help="of a phase, in s")
    parser.add_argument(
        "--ramp", type=float, default=0, help="clients connect over this many seconds"
    )
    parser.add_argument("--point-rate", type=int, default=2000, help="queries/s")
    parser.add_argument(
        "--phases",
        nargs="+",
        default=[*WORKLOADS[:-1], "hot:3", "none"],
        help=f"each WORKLOAD or WORKLOAD:CLIENT_COUNT (default 200); {WORKLOADS}",
    )
    parser.add_argument(
        "--kill", action="store_true", help="kills a local node in the last phase"
    )
    options = parser.parse_args()
    for phase in options.phases:
        if phase.partition(":")[0] not in WORKLOADS:
            parser.error(f"phase={phase} must name one of {WORKLOADS}")
    if options.kill and options.url:
        parser.error("--kill needs a local cluster, which --url excludes")
    return options


def main() -> int:
    options = parse_options()
    reports = []
    with open_deployment(options) as deployment:
        endpoints = deployment.endpoints
        feed = run_feed(endpoints, options.rate, *options.feed_options.split())
        with feed as feed_report, CommitSampler(endpoints) as sampler:
            time.sleep(options.warm_up)
            for index, phase in enumerate(options.phases, 1):
                flood = create_flood(endpoints, phase, options)
                kills_node = options.kill and index == len(options.phases)
                report = measure_phase(deployment, sampler, flood, kills_node)
                reports.append({"phase": phase} | report)
                print(json.dumps(reports[-1]), file=sys.stderr)
    print(json.dumps({"phases": reports, "feed": feed_report}))
    return 1 if any(report["inconsistent_count"] for report in reports) else 0


if __name__ == "__main__":
    sys.exit(main())
