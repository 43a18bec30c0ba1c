"""Seeded line protocol writers, and what the cluster must store for their requests.

A run is the values of one sensor and timestamp. docs/telegraf.md has the two rules.
"""

import itertools
import random
from collections import Counter, defaultdict

from ingest_support import MILLISECOND, SECOND
from local_cluster import LocalCluster

# A retry adds the newer lines ("prefix"), and may overtake its first attempt
# ("delayed"), be sent in halves ("split"), be sorted by sensor ("sorted"), or be sorted
# and have only a new heartbeat ("regrouped").
RETRY_MODES = ("none", "prefix", "delayed", "split", "sorted", "regrouped")
PRECISIONS = {"1s": SECOND, "10ms": 10 * MILLISECOND, "unique": SECOND}
HEARTBEAT_MODES = ("absent", "rounded", "fine")
PROFILES = list(itertools.product(RETRY_MODES, PRECISIONS, HEARTBEAT_MODES))
FLUSHES_PER_TIMESTAMP = 4
FLUSH_COUNT = 12
FAILURE_PROBABILITY = 0.25
# Of a failed request.
DELIVERY_PROBABILITY = 0.7

RunKey = tuple[str, int]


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
        self.expected_counts: dict[RunKey, Counter[int]] = defaultdict(Counter)
        self.expected_states: dict[RunKey, int] = {}
        self.newest_heartbeats = dict.fromkeys(self.values, 0)

    def append_lines(self, flush_index: int, start_time: int) -> None:
        time_index = 1 + flush_index // FLUSHES_PER_TIMESTAMP
        rounded_time = start_time + time_index * PRECISIONS[self.precision]
        fine_time = rounded_time + 100 * flush_index
        for index in range(self.random.randint(0, 5)):
            sensor = self.random.choice(list(self.values))
            self.values[sensor] ^= 1
            time_ns = fine_time + index if self.precision == "unique" else rounded_time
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
            self.update_expectations(lines)
        if not self.has_failed:
            self.lines = []

    def update_expectations(self, lines: list[str]) -> None:
        runs = defaultdict(list)
        heartbeat = 0
        for series, field, timestamp in map(str.split, lines):
            if series == "twinwarp_heartbeat":
                heartbeat = max(heartbeat, int(timestamp))
            else:
                runs[series.split("=")[1], int(timestamp)].append(int(field[-2]))
        for key, values in runs.items():
            self.expected_counts[key] |= Counter(
                value for value, _ in itertools.groupby(values)
            )
            newest = max(self.newest_heartbeats[key[0]], heartbeat)
            self.newest_heartbeats[key[0]] = newest
            if heartbeat in (0, newest) or key not in self.expected_states:
                self.expected_states[key] = values[-1]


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
