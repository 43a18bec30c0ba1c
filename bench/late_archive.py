"""Measures the commit lag under the feed while late readings are archived.

Phases without late readings alternate with one gateway's backlog and with a flood
from several. Each late reading must then be in the export exactly once.
"""

import argparse
import json
import multiprocessing
import time
from collections import Counter
from typing import Any

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed
from percentiles import compute_percentiles

_BATCH_SIZE = 4000
# Each gateway has its own sequence, above those of the feed.
_FIRST_SEQUENCE = 100


def send_backlog(
    endpoints: Endpoints, sensors: list[str], times: range, sequence: int
) -> None:
    client = Client(endpoints)
    client.node = sequence % len(endpoints.urls)
    for start in range(0, len(times), _BATCH_SIZE):
        readings: list[Any] = [
            {
                "sensor": sensors[index % len(sensors)],
                "time": instant,
                "value": index % 997 / 8,
                "sequence": sequence,
            }
            for index, instant in enumerate(times[start : start + _BATCH_SIZE], start)
        ]
        while readings:
            body = {"readings": readings}
            reply = client.send_until_decided("POST", "/v1/readings", body)
            refusals = reply.json["refused"]
            readings = [readings[x["index"]] for x in refusals if not x["archived"]]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=30000)
    # An hour of one of 80 gateways.
    parser.add_argument("--backlog", type=int, default=1_350_000)
    parser.add_argument("--flood-gateways", type=int, default=6)
    parser.add_argument("--idle-seconds", type=int, default=30)
    add_deployment_options(parser, remote=True)
    options = parser.parse_args()
    with (
        open_deployment(options) as deployment,
        run_feed(endpoints := deployment.endpoints, options.rate),
        CommitSampler(endpoints) as sampler,
        multiprocessing.get_context("spawn").Pool(options.flood_gateways) as pool,
    ):
        client = Client(endpoints)
        catalog = client.get_json("/v1/sensors")["sensors"]
        sensors = [entry["name"] for entry in catalog if entry["kind"] == "analog"]
        group_size = len(sensors) // 80
        begin = get_time()
        expected: Counter[int] = Counter()
        for gateway_count in (0, 1, 0, options.flood_gateways, 0):
            start = get_time()
            backlogs = []
            for _ in range(gateway_count):
                group = sensors[len(expected) * group_size :][:group_size]
                step = (start - 5 * SECOND - begin) * gateway_count // options.backlog
                times = range(begin, start - 5 * SECOND, step)
                sequence = _FIRST_SEQUENCE + len(expected)
                expected[sequence] = len(times)
                backlogs.append((endpoints, group, times, sequence))
            pool.starmap(send_backlog, backlogs)
            time.sleep(0 if backlogs else options.idle_seconds)
            lags = sampler.list_lags(start, end := get_time())
            phase = {
                "gateway_count": gateway_count,
                "seconds": round((end - start) / SECOND, 1),
                "lag_ms": compute_percentiles(lags, MILLISECOND),
            }
            print(json.dumps(phase), flush=True)
        start = get_time()
        export = client.send_request("GET", "/v1/late-readings", timeout=600).body
        print(json.dumps({"export_seconds": round((get_time() - start) / SECOND, 1)}))
        counts = Counter(json.loads(line)["sequence"] for line in export.splitlines())
        assert {sequence: counts[sequence] for sequence in expected} == expected


if __name__ == "__main__":
    main()
