"""Compares the disk use of local nodes with their retained data, under the feed.

The retained data is the size of the stored segments, scaled to exactly one
retention period. Prints the median and the maximum of the last period.
"""

import argparse
import json
import statistics
import struct
import time
from pathlib import Path

from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed

# See "Segment files" in docs/internals/formats.md.
TABLE_FORMAT = "<256Q"
_RECORD_HEADER_BYTES = 32
_SAMPLE_COUNT = 11


def count_disk_bytes(directory: Path, pattern: str) -> int:
    while True:
        try:
            return sum(512 * path.stat().st_blocks for path in directory.glob(pattern))
        except FileNotFoundError:
            continue


def compute_interval_bytes(directory: Path) -> float:
    """Returns the mean size of the segments of one interval, over all copies."""
    total_bytes = 0.0
    for lp_directory in directory.glob("*/database/segments/[0-9]*"):
        sizes: list[float] = []
        for path in lp_directory.iterdir():
            with path.open("rb") as file:
                table = file.read(struct.calcsize(TABLE_FORMAT))
            numbers = struct.unpack(TABLE_FORMAT, table)
            # The segments of a block share a record.
            sizes += [
                (size - _RECORD_HEADER_BYTES) / numbers[::2].count(offset)
                for offset, size in zip(numbers[::2], numbers[1::2])
                if size
            ]
        total_bytes += sum(sizes) / len(sizes)
    return total_bytes


def measure_disk_use(directory: Path, interval_count: float) -> dict[str, float]:
    retained_bytes = compute_interval_bytes(directory) * interval_count
    patterns = {
        "segments_ratio": "*/database/segments/**/*",
        "log_ratio": "*/database/log/**/*",
        "total_ratio": "**/*",
    }
    return {"retained_mb": retained_bytes / 10**6} | {
        name: count_disk_bytes(directory, pattern) / retained_bytes
        for name, pattern in patterns.items()
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rate", type=int, default=120000)
    parser.add_argument("--retention-seconds", type=int, default=90)
    parser.add_argument("--segment-seconds", type=int, default=3)
    parser.add_argument("--periods", type=int, default=3)
    add_deployment_options(parser, remote=False)
    options = parser.parse_args()
    options.cluster_options += (
        f" --retention={options.retention_seconds}s"
        f" --segment-duration={options.segment_seconds}s"
    )
    interval_count = options.retention_seconds / options.segment_seconds
    with open_deployment(options) as deployment:
        directory = deployment.directory / "cluster/data"
        with run_feed(deployment.endpoints, options.rate):
            time.sleep((options.periods - 1) * options.retention_seconds)
            samples = []
            for _ in range(_SAMPLE_COUNT):
                time.sleep(options.retention_seconds / _SAMPLE_COUNT)
                samples.append(measure_disk_use(directory, interval_count))
    report = {}
    for name in samples[0]:
        values = [round(sample[name], 3) for sample in samples]
        report[name] = {"median": statistics.median(values), "max": max(values)}
    print(json.dumps(report))


if __name__ == "__main__":
    main()
