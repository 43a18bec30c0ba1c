"""Measures the commit lag through drains, a repair, edits, settings or restarts.

Prints one JSON line for each phase. For `repair`, erase the data directory of a
node and restart it while this runs. Each needs a feed; see --rate.
"""

import argparse
import contextlib
import json
import signal
import time
from typing import Any, Callable

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, Client, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.faulty_cluster import FaultyCluster
from harness.feed import run_feed
from local_cluster import is_process_running, parse_time, run_twinwarp, wait_until
from percentiles import compute_percentiles

Status = dict[str, Any]


def wait_for_status(client: Client, is_expected: Callable[[Status], bool]) -> None:
    while True:
        reply = client.send_request("GET", "/v1/status")
        if reply.status == 200 and is_expected(reply.json):
            return
        time.sleep(0.25)


def report_phase(sampler: CommitSampler, name: str, start: int, **fields: Any) -> None:
    end = get_time()
    time.sleep(0.2)
    report = {
        "phase": name,
        "seconds": round((end - start) / SECOND, 1),
        "stall_ms": sampler.list_stalls(start, end)[0][0] // MILLISECOND,
        "lag_ms": compute_percentiles(sampler.list_lags(start, end), MILLISECOND),
        **fields,
    }
    print(json.dumps(report), flush=True)


def measure_drain(client: Client, sampler: CommitSampler, node: int) -> None:
    for name, method in (("drain", "PUT"), ("undrain", "DELETE")):
        start = get_time()
        reply = client.send_request(method, f"/v1/nodes/{node}/drain")
        assert 200 <= reply.status < 300, reply
        wait_for_status(
            client,
            lambda status: any(node in lp["replicas"] for lp in status["lps"])
            == (name == "undrain"),
        )
        time.sleep(1)
        report_phase(sampler, f"{name} {node}", start)
        wait_for_status(client, lambda status: status["missing_segment_count"] == 0)
        time.sleep(2)


def measure_repair(client: Client, sampler: CommitSampler) -> None:
    def get_stored_megabytes(node: int) -> float:
        return client.get_metrics(node)["twinwarp_storage_bytes"] / 10**6

    # During a recovery, status counts one missing segment for each LP.
    wait_for_status(
        client, lambda status: status["missing_segment_count"] > len(status["lps"])
    )
    start = get_time()
    # The lag of the failover and the rejoin is not that of the repair.
    time.sleep(3)
    copy_start = get_time()
    nodes = range(len(client.get_json("/v1/status")["nodes"]))
    node = min(nodes, key=get_stored_megabytes)
    wait_for_status(client, lambda status: status["missing_segment_count"] == 0)
    seconds = (get_time() - start) / SECOND
    report_phase(sampler, "repair", copy_start, node=node)
    start = get_time()
    # The metric can be minutes old. Its next value includes what the feed added.
    stale_megabytes = get_stored_megabytes(node)
    time.sleep(15)
    while (megabytes := get_stored_megabytes(node)) == stale_megabytes:
        time.sleep(1)
    report_phase(
        sampler,
        "after",
        start,
        stored_mb=round(megabytes),
        stored_mb_per_repair_second=round(megabytes / seconds, 1),
    )


def measure_edits(client: Client, sampler: CommitSampler) -> None:
    """Each edit adds a buffer after one station, and removes a sensor."""
    plant = client.send_request("GET", "/v1/plant").json
    headers = {"Content-Type": "application/json"}
    stations = [entry for entry in plant["objects"] if entry["type"] == "station"]
    for station in stations[:: len(stations) // 5][:5]:
        name = f"buffer-{get_time()}"
        buffer = {"name": name, "type": "buffer", "next": station["next"]}
        plant["objects"].append(buffer | {"capacity": 2, "area": station["area"]})
        station["next"] = [name]
        plant["sensors"].pop()
        body = json.dumps(plant).encode()
        start = get_time()
        reply = client.send_bytes("POST", "/v1/plant", body, headers, timeout=300)
        assert reply.status == 200, reply
        client.wait_for_commit(parse_time(reply.json["after"]) + 1)
        commit_ms = (get_time() - start) // MILLISECOND
        time.sleep(2)
        phase = f"revision {reply.json['revision']}"
        report_phase(sampler, phase, start, commit_ms=commit_ms)
        # A switch empties the tails, which the next one would find too short.
        time.sleep(8)


def measure_settings(client: Client, sampler: CommitSampler) -> None:
    """Each change starts an epoch in which nothing else differs."""
    stalls, lags = [], []
    for index in range(30):
        start = get_time()
        change = {"max_hold": f"{60 + index}s"}
        reply = client.send_request("PATCH", "/v1/settings", change)
        assert reply.status == 200, reply
        # Not a multiple of the feed's flush interval.
        time.sleep(0.717)
        end = start + 600 * MILLISECOND
        stalls.append(sampler.list_stalls(start, end)[0][0])
        lags.append(max(lag for _, lag in sampler.list_known_lags(start, end)))
    report = {
        "phase": "settings",
        "stall_ms": compute_percentiles(stalls, MILLISECOND),
        "max_lag_ms": compute_percentiles(lags, MILLISECOND),
    }
    print(json.dumps(report), flush=True)


def measure_restarts(cluster: FaultyCluster, sampler: CommitSampler) -> None:
    """Restarts all nodes in turn, as docs/operations.md describes."""
    start = get_time()
    for node in cluster.indices:
        process_id = cluster.nodes[node]["process_group"]
        cluster.signal_node(node, signal.SIGTERM)
        wait_until(lambda: not is_process_running(process_id))
        cluster.start_node(node)
        run_twinwarp("cluster", "wait", *cluster.list_url_options(node))
    report_phase(sampler, "restarts", start)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    changes = ["drain", "repair", "edit", "settings", "restart"]
    parser.add_argument("change", choices=changes)
    parser.add_argument("--rate", type=int, help="starts a feed with these readings/s")
    parser.add_argument("--drained-nodes", type=int, nargs="+", default=[1, 2, 3])
    add_deployment_options(parser, remote=True)
    options = parser.parse_args()
    with open_deployment(options) as deployment, contextlib.ExitStack() as stack:
        if options.rate:
            stack.enter_context(run_feed(deployment.endpoints, options.rate))
        client = Client(deployment.endpoints)
        with CommitSampler(deployment.endpoints) as sampler:
            start = get_time()
            time.sleep(15)
            report_phase(sampler, "before", start)
            if options.change == "repair":
                return measure_repair(client, sampler)
            if options.change == "edit":
                return measure_edits(client, sampler)
            if options.change == "settings":
                return measure_settings(client, sampler)
            if options.change == "restart":
                assert deployment.cluster, "restart needs a local cluster"
                return measure_restarts(deployment.cluster, sampler)
            for node in options.drained_nodes:
                measure_drain(client, sampler, node)


if __name__ == "__main__":
    main()
