"""Times every kind of read under the sensor feed, and prints JSON.

Each request reads a random object at a random committed time through a random
node. The measurement is repeated when the history has each of the given ages.
"""

import argparse
import contextlib
import json
import random
import subprocess
import sys
import time
from typing import Any, Callable

from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.deployment import add_deployment_options, open_deployment
from harness.feed import run_feed
from local_cluster import BINARY, parse_time
from percentiles import compute_percentiles

INTERVAL = 30 * SECOND


class QueryBenchmark:
    def __init__(self, endpoints: Endpoints, seed: int) -> None:
        self.endpoints = endpoints
        self.client = Client(endpoints)
        self.random = random.Random(seed)
        self.start_time = parse_time(self.client.get_json("/v1/status")["start_time"])
        self.commit_point = self.start_time
        objects = self.client.get_json("/v1/layout")["objects"]
        self.names = [entry["name"] for entry in objects]

    def draw_time(self) -> int:
        return self.random.randint(self.start_time, self.commit_point)

    def draw_object_path(self) -> str:
        return f"/v1/objects/{self.random.choice(self.names)}"

    def draw_body_path(self) -> str:
        while True:
            query = f"?at={self.commit_point}"
            state = self.client.get_json(self.draw_object_path() + query)["state"]
            if state["parts"]:
                return f"/v1/parts/{state['parts'][0]['id']}{query}"

    def measure_latency(self, draw_path: Callable[[], str], count: int) -> Any:
        latencies = []
        for _ in range(count):
            path = draw_path()
            self.client.node = self.random.choice(self.endpoints.select_nodes(5))
            start = get_time()
            self.client.get_body(path)
            latencies.append(get_time() - start)
        return compute_percentiles(latencies, MILLISECOND)

    def measure_commands(self) -> Any:
        """Exports and verifies the newest INTERVAL of history."""
        command = [
            f"--url={self.endpoints.urls[0]}",
            f"--from={max(self.start_time, self.commit_point - INTERVAL)}",
            *self.endpoints.get_credential_options(),
        ]
        start = get_time()
        subprocess.run(
            [BINARY, "query", "--readings", f"--to={self.commit_point}", *command],
            stdout=subprocess.DEVNULL,
            check=True,
        )
        export_end = get_time()
        verification = subprocess.check_output(
            [BINARY, "verify", "--json", f"--at={self.commit_point}", *command]
        )
        return {
            "reading_count": json.loads(verification)["reading_count"],
            "export_s": round((export_end - start) / SECOND, 3),
            "verify_s": round((get_time() - export_end) / SECOND, 3),
        }

    def measure_reads(self, count: int) -> Any:
        self.commit_point = self.client.get_commit_point()
        object_paths: dict[str, Callable[[], str]] = {
            "object_at_ms": lambda: f"{self.draw_object_path()}?at={self.draw_time()}",
            "object_newest_ms": self.draw_object_path,
        }
        other_paths: dict[str, Callable[[], str]] = {
            "summary_at_ms": lambda: f"/v1/summary?at={self.draw_time()}",
            "summary_newest_ms": lambda: "/v1/summary",
            "map_ms": lambda: "/v1/map",
            "kpis_ms": lambda: f"/v1/kpis?to={self.draw_time()}",
            "diagnostics_ms": lambda: "/v1/diagnostics",
            "history_ms": lambda: f"{self.draw_object_path()}/history",
            "body_ms": self.draw_body_path,
            "status_ms": lambda: "/v1/status",
        }
        report = {"history_s": (self.commit_point - self.start_time) // SECOND}
        for paths, path_count in ((object_paths, count), (other_paths, count // 50)):
            for name, draw_path in paths.items():
                report[name] = self.measure_latency(draw_path, path_count)
                print(name, report[name], file=sys.stderr)
        return report | self.measure_commands()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_deployment_options(parser, remote=True)
    parser.add_argument("--rate", type=int, default=30000, help="0 starts no feed")
    parser.add_argument("--ages", type=int, nargs="+", default=[60, 600], help="in s")
    parser.add_argument("--count", type=int, default=2000, help="object queries")
    options = parser.parse_args()
    reports = []
    with open_deployment(options) as deployment, contextlib.ExitStack() as stack:
        if options.rate:
            stack.enter_context(run_feed(deployment.endpoints, options.rate))
        benchmark = QueryBenchmark(deployment.endpoints, options.seed)
        for age in options.ages:
            time.sleep(max(0, age - (get_time() - benchmark.start_time) / SECOND))
            reports.append(benchmark.measure_reads(options.count))
    print(json.dumps({"measurements": reports}))


if __name__ == "__main__":
    main()
