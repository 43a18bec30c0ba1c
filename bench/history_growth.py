"""Samples the memory, files and stored bytes of local nodes under the feed.

Prints a JSON line for each sample, and then the feed's commit lag. The bytes for
each reading and copy are those of each LP's newest block, or without a block
those of its newest segment.
"""

import argparse
import collections
import contextlib
import json
import shlex
import struct
import time
from pathlib import Path
from typing import Any

from harness.client import Client
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed

from disk_use import TABLE_FORMAT, count_disk_bytes

SEGMENT_SECONDS = 30
# The number of segments in each record, which is a file, an offset and a size.
Records = collections.Counter[tuple[int, int, int]]


def list_records(lp_directory: Path) -> Records:
    records = Records()
    # The LP may be moving to or from this node.
    with contextlib.suppress(FileNotFoundError, struct.error):
        for path in lp_directory.iterdir():
            with path.open("rb") as file:
                table = struct.unpack_from(TABLE_FORMAT, file.read(4096))
            slots = zip(table[::2], table[1::2])
            records.update((int(path.name), *slot) for slot in slots if slot[1])
    return records


def compute_segment_bytes(directory: Path, lp: int) -> float:
    copies = map(list_records, directory.glob(f"*/database/segments/{lp}"))
    records = max(copies, key=lambda copy: (copy.total(), -len(copy)))
    newest = max(records, key=lambda record: (records[record] > 1, record))
    return newest[2] / records[newest]


def take_sample(client: Client, directory: Path, rate: int) -> dict[str, Any]:
    metrics = [client.get_metrics(node) for node in range(len(client.urls))]
    lp_count = len(client.get_json("/v1/status")["lps"])
    segment_bytes = sum(compute_segment_bytes(directory, lp) for lp in range(lp_count))
    return {
        "memory_mib": [int(x["process_resident_memory_bytes"]) >> 20 for x in metrics],
        "file_count": sum(1 for _ in directory.glob("*/database/*/**/*")),
        "disk_mb": count_disk_bytes(directory, "**/*") // 10**6,
        "bytes_per_reading": round(segment_bytes / SEGMENT_SECONDS / rate, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=30000)
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--feed-options", default="")
    add_deployment_options(parser, remote=False)
    options = parser.parse_args()
    with open_deployment(options) as deployment:
        client = Client(deployment.endpoints)
        directory = deployment.directory / "cluster/data"
        feed_options = shlex.split(options.feed_options)
        with run_feed(deployment.endpoints, options.rate, *feed_options) as report:
            for minute in range(2, options.minutes + 1, 2):
                time.sleep(120)
                sample = take_sample(client, directory, options.rate)
                print(json.dumps({"minute": minute} | sample), flush=True)
    print(json.dumps({"commit_lag_ms": report["commit_lag_ms"]}))


if __name__ == "__main__":
    main()
