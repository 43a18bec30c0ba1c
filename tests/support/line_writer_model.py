"""Measures lost and repeated values of seeded line protocol writers.

Prints, for each profile, how many runs (the values of one sensor and timestamp) the
cluster of TWINWARP_BINARY stores wrongly. --output saves the error of each run, and
--baseline compares with such a file. See journal/line-protocol-identity.md.
"""

import argparse
import itertools
import json
import random
import tempfile
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ingest_support import MILLISECOND, SECOND, export_readings
from local_cluster import LocalCluster

# A retry adds the newer lines ("prefix"), and may overtake its first attempt
# ("delayed"), be sent in halves ("split"), be sorted by sensor ("sorted"), or be sorted
# and have only a new heartbeat ("regrouped").
RETRY_MODES = ("none", "prefix", "delayed", "split", "sorted", "regrouped")
PRECISIONS = {"1s": SECOND, "10ms": 10 * MILLISECOND, "unique": SECOND}
HEARTBEAT_MODES = ("absent", "rounded", "fine")
WRITERS_PER_PROFILE = 8
FLUSHES_PER_TIMESTAMP = 4
FLUSH_COUNT = 24
FAULT_FLUSH_INDEXES = (6, 18)
FAILURE_PROBABILITY = 0.25
# Of a failed request.
DELIVERY_PROBABILITY = 0.7
TIMESTAMP_LEAD_SECONDS = 40

RunErrors = dict[str, str | None]


class Writer:
    """Toggles two bits, and buffers their lines until a request is acknowledged."""

    def __init__(self, name: str, profile: tuple[str, str, str], seed: int) -> None:
        self.name = name
        self.profile = profile
        self.retry_mode, self.precision, self.heartbeat_mode = profile
        self.random = random.Random(f"{seed} {name}")
        self.values = {f"{name}.fault": 0, f"{name}.bit": 0}
        self.lines: list[str] = []
        self.delayed_lines: list[str] = []
        self.has_failed = False
        self.expected_runs: dict[tuple[str, int], list[int]] = defaultdict(list)

    def append_lines(self, flush_index: int, start_time: int) -> None:
        time_index = 1 + flush_index // FLUSHES_PER_TIMESTAMP
        rounded_time = start_time + time_index * PRECISIONS[self.precision]
        fine_time = rounded_time + 100 * flush_index
        for index in range(self.random.randint(0, 5)):
            sensor = self.random.choice(list(self.values))
            self.values[sensor] ^= 1
            time_ns = fine_time + index if self.precision == "unique" else rounded_time
            self.expected_runs[sensor, time_ns].append(self.values[sensor])
            self.lines.append(
                f"opcua,sensor={sensor} value={self.values[sensor]}i {time_ns}"
            )
        if self.has_failed and self.retry_mode == "regrouped":
            self.lines = [line for line in self.lines if line.startswith("opcua")]
        if self.has_failed and self.retry_mode in ("sorted", "regrouped"):
            self.lines.sort(key=lambda line: line.split()[0])
        if self.heartbeat_mode != "absent":
            time_ns = fine_time if self.heartbeat_mode == "fine" else rounded_time
            self.lines.append(f"twinwarp_heartbeat alive=1i {time_ns}")

    def flush_lines(self, cluster: LocalCluster, may_fail: bool = True) -> None:
        is_split = self.has_failed and self.retry_mode == "split"
        split_index = len(self.lines) // 2 if is_split else 0
        requests = [self.lines[:split_index], self.lines[split_index:]]
        delayed_lines, self.delayed_lines = self.delayed_lines, []
        may_fail &= self.retry_mode != "none"
        self.has_failed = may_fail and self.random.random() < FAILURE_PROBABILITY
        if self.has_failed and self.random.random() > DELIVERY_PROBABILITY:
            requests = []
            if self.retry_mode == "delayed":
                self.delayed_lines = list(self.lines)
        for lines in filter(None, [*requests, delayed_lines]):
            body = "\n".join(lines).encode()
            response = cluster.send_until_decided("POST", "/api/v2/write", body)
            assert response.status == 204, response.body
        if not self.has_failed:
            self.lines = []


def create_plant(writers: list[Writer]) -> dict[str, object]:
    names = [writer.name for writer in writers]
    objects = [
        {"name": name, "type": "station", "cycle_time": "60s", "next": [successor]}
        for name, successor in zip(names, [*names[1:], "out"])
    ]
    objects.append({"name": "in", "type": "source", "next": names[:1]})
    objects.append({"name": "out", "type": "sink"})
    sensors = [
        {"name": f"{name}.{field}", "object": name, "kind": kind}
        for name in names
        for field, kind in (("fault", "fault"), ("bit", "analog"))
    ]
    return {"format": 1, "objects": objects, "sensors": sensors}


def run_writers(
    cluster: LocalCluster, writers: list[Writer], fault: str | None
) -> RunErrors:
    """Returns the error of each run, by its profile, sensor and relative time."""
    start_time = (int(time.time()) + TIMESTAMP_LEAD_SECONDS) * SECOND
    with ThreadPoolExecutor(16) as executor:
        for flush_index in range(FLUSH_COUNT):
            if flush_index in FAULT_FLUSH_INDEXES and fault == "restart":
                cluster.stop()
                cluster.start()
            if flush_index in FAULT_FLUSH_INDEXES and fault == "failover":
                cluster.kill_node(4 - FAULT_FLUSH_INDEXES.index(flush_index))
            for writer in writers:
                writer.append_lines(flush_index, start_time)
            list(executor.map(lambda writer: writer.flush_lines(cluster), writers))
    for writer in writers:
        writer.flush_lines(cluster, may_fail=False)
    assert time.time_ns() < start_time, "the requests outlasted TIMESTAMP_LEAD_SECONDS"
    end_time = start_time + (FLUSH_COUNT // FLUSHES_PER_TIMESTAMP + 1) * SECOND
    stored_runs = defaultdict(list)
    for sensor, time_ns, value in export_readings(cluster, start_time, end_time):
        stored_runs[sensor, time_ns].append(value)
    errors = {}
    for writer in writers:
        for (sensor, time_ns), expected in writer.expected_runs.items():
            stored = stored_runs[sensor, time_ns]
            error = "repeated" if len(stored) > len(expected) else "lost"
            key = f"{' '.join(writer.profile)}/{sensor}/{time_ns - start_time}"
            errors[key] = None if stored == expected else error
    return errors


def print_counts(errors: RunErrors, baseline_errors: RunErrors) -> None:
    counts: dict[str, Counter[str | None]] = defaultdict(Counter)
    for key, error in errors.items():
        profile_counts = counts[key.split("/")[0]]
        profile_counts.update(["runs", error])
        profile_counts["fixed"] += bool(baseline_errors[key] and not error)
        profile_counts["regressed"] += bool(error and not baseline_errors[key])
    columns = ("runs", "lost", "repeated", "fixed", "regressed")
    for profile, profile_counts in counts.items():
        print(f"{profile:25}", *(f"{name}={profile_counts[name]}" for name in columns))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--fault", choices=("restart", "failover"))
    parser.add_argument("--output", type=Path)
    parser.add_argument("--baseline", type=Path)
    arguments = parser.parse_args()
    profiles = list(itertools.product(RETRY_MODES, PRECISIONS, HEARTBEAT_MODES))
    writers = [
        Writer(f"w{index}", profile, arguments.seed)
        for index, profile in enumerate(profiles * WRITERS_PER_PROFILE)
    ]
    with tempfile.TemporaryDirectory() as directory:
        plant_path = Path(directory) / "plant.json"
        plant_path.write_text(json.dumps(create_plant(writers)))
        node_count = 5 if arguments.fault == "failover" else 1
        with LocalCluster(
            Path(directory) / "cluster", plant_path, node_count=node_count
        ) as cluster:
            errors = run_writers(cluster, writers, arguments.fault)
    if arguments.output:
        arguments.output.write_text(json.dumps(errors))
    baseline = arguments.baseline
    print_counts(errors, json.loads(baseline.read_text()) if baseline else errors)


if __name__ == "__main__":
    main()
