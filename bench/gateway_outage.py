"""One gateway loses its hold in an outage, and then forwards its buffer.

Two nodes fail during the outage, and one of them loses its disk. Each reading that
was sent must then be in either history or the late archive, exactly once, and
`restate` must equal `simulate` on all of them.
"""

import argparse
import filecmp
import functools
import json
import os
import re
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

from commit_sampler import CommitSampler
from harness.client import MILLISECOND, SECOND, Client, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.faulty_cluster import FaultyCluster
from harness.feed import run_feeds
from local_cluster import parse_time, run_twinwarp_json, wait_until
from percentiles import compute_percentiles

# Resends and the bad quality of a lost hold have sequences from 4278190080.
_RESERVED_SEQUENCE = re.compile(rb'"sequence":\d{10}')
_OFFLINE_SOURCE = "feed-0"


def is_source_holding(cluster: FaultyCluster) -> bool:
    sources = cluster.get_status()["sources"]
    return any(row["name"] == _OFFLINE_SOURCE and row["holding"] for row in sources)


def run_outage(cluster: FaultyCluster, records: list[Path], options: Any) -> None:
    """Runs one feed process for each gateway, which writes to one of `records`."""
    count = len(records)
    shards = [
        [f"--gateways={count}", f"--shards={count}", f"--shard={index}"]
        + [f"--record={record}", "--lag-interval=0s", "--drain-timeout=120s"]
        for index, record in enumerate(records)
    ]
    shards[0] += [f"--backlog={options.outage_seconds}s", "--backlog-after=20s"]
    with (
        run_feeds(cluster.endpoints, options.rate, shards) as reports,
        CommitSampler(cluster.endpoints) as sampler,
    ):
        wait_until(lambda: is_source_holding(cluster), 120)
        start = get_time()
        wait_until(lambda: not is_source_holding(cluster), options.outage_seconds + 20)
        cluster.kill_nodes((0, 1))
        cluster.erase_node_disk(0)
        time.sleep(options.outage_seconds / 4)
        cluster.start_nodes((0, 1))
        wait_until(lambda: is_source_holding(cluster), options.outage_seconds + 120)
        time.sleep(10)
        lags = compute_percentiles(sampler.list_lags(start, get_time()), MILLISECOND)
    totals = {
        name: sum(report[name] for report in reports)
        for name in ("sent", "refused", "unacknowledged")
    }
    print(json.dumps(totals | {"lag_ms": lags}), flush=True)
    assert totals["unacknowledged"] == 0
    assert reports[0]["refused"] > 0


@functools.cache
def parse_second(text: bytes) -> int:
    return parse_time(text.decode() + ".000000000Z") // SECOND


def convert_to_record_line(line: bytes) -> bytes:
    """Returns a line of an export as `feed --record` writes it."""
    sensor, separator, rest = line.partition(b',"time":"')
    if not separator:
        return line
    fields = rest[31:].replace(b',"sequence":0}', b"}")
    return b'%s,"time":%d%s%s' % (sensor, parse_second(rest[:19]), rest[20:29], fields)


def sort_readings(urls: list[str], output_path: Path) -> list[int]:
    """Returns the number of readings at each of `urls`."""
    counts = [0] * len(urls)
    with output_path.open("wb") as output:
        for index, url in enumerate(urls):
            with urllib.request.urlopen(url) as response:
                while chunk := response.read(1 << 20) + response.readline():
                    lines = chunk.splitlines(keepends=True)
                    if _RESERVED_SEQUENCE.search(chunk):
                        lines = [x for x in lines if not _RESERVED_SEQUENCE.search(x)]
                    output.writelines(map(convert_to_record_line, lines))
                    counts[index] += len(lines)
    command = ["sort", "--buffer-size=2G", f"--output={output_path}", str(output_path)]
    subprocess.run(command, env=os.environ | {"LC_ALL": "C"}, check=True)
    return counts


def check_restatement(cluster: FaultyCluster, sent_path: Path, end: int) -> None:
    status = cluster.get_status()
    begin = parse_time(status["start_time"])
    restated = run_twinwarp_json(
        "restate", "--url", cluster.url, "--from", begin, "--to", end, timeout=3600
    )
    simulated = run_twinwarp_json(
        *("simulate", cluster.plant, "--seed", status["seed"], "--start", begin),
        *("--readings", sent_path, "--duration", f"{end - begin}ns"),
        timeout=3600,
    )
    digests = {"restate": restated["digest"], "simulate": simulated["digest"]}
    print(json.dumps(digests), flush=True)
    assert restated["digest"] == simulated["digest"]
    assert restated["plant"] == simulated["kpis"]["plant"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=30000)
    parser.add_argument("--gateways", type=int, default=80)
    parser.add_argument("--outage-seconds", type=int, default=600)
    add_deployment_options(parser, remote=False)
    options = parser.parse_args()
    with open_deployment(options) as deployment:
        cluster, directory = deployment.cluster, deployment.directory
        assert cluster
        records = [directory / f"feed-{i}.jsonl" for i in range(options.gateways)]
        run_outage(cluster, records, options)
        # A stopped feed ends its analog excursions with readings in the future.
        Client(cluster.endpoints).wait_for_commit(end := get_time() + 10 * SECOND)

        sent_path, stored_path = directory / "sent.jsonl", directory / "stored.jsonl"
        sent_counts = sort_readings([x.resolve().as_uri() for x in records], sent_path)
        routes = ("readings", "late-readings")
        query = f"from={cluster.get_status()['start_time']}&to={end}"
        urls = [f"{cluster.url}/v1/{route}?{query}" for route in routes]
        counts = dict(zip(routes, sort_readings(urls, stored_path)))
        is_stored_once = filecmp.cmp(sent_path, stored_path, shallow=False)
        counts["recorded"] = sum(sent_counts)
        print(json.dumps(counts | {"is_stored_once": is_stored_once}), flush=True)
        check_restatement(cluster, sent_path, end)
        assert is_stored_once


if __name__ == "__main__":
    main()
