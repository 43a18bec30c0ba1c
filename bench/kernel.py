"""Times the engines on the reference plant and on PHOLD, and prints JSON.

The engines of a workload run alternately. Each repeat uses a new seed, and
fails unless all engines give the same digest.
"""

import argparse
import json
import secrets
import statistics
import subprocess
import sys
import tempfile
from typing import Any

# The options that select each engine.
ENGINES: dict[str, list[str]] = {
    "sequential": [],
    "1 thread": ["--threads=1"],
    "8 threads": ["--threads=8"],
    "16 threads": ["--threads=16"],
}
PHOLD_ENGINES = ENGINES | {"8 processes": ["--processes=8"]}

# Events per object, remote probability, lookahead and end time.
PHOLD_WORKLOADS = [
    (1, 0.1, 0.1, 100),
    (1, 0.5, 0.1, 100),
    (16, 0.1, 0.1, 8),
    (16, 0.5, 0.1, 8),
    (1, 0.5, 0, 100),
    (16, 0.5, 0, 8),
]


def run_command(command: list[str]) -> Any:
    return json.loads(subprocess.check_output([*command, "--json"]))


def summarize_values(values: list[float]) -> dict[str, float]:
    summary = {
        "median": statistics.median(values),
        "min": min(values),
        "max": max(values),
    }
    return {name: round(value, 3) for name, value in summary.items()}


def summarize_runs(runs: list[Any]) -> dict[str, Any]:
    return {
        "seconds": summarize_values([run["wall_seconds"] for run in runs]),
        "million_events_per_second": summarize_values(
            [run["event_count"] / run["wall_seconds"] / 1e6 for run in runs]
        ),
        "rolled_back_percent": summarize_values(
            [100 * run["rolled_back_count"] / run["event_count"] for run in runs]
        ),
    }


def measure_workload(
    command: list[str], engines: dict[str, list[str]], repeat_count: int
) -> dict[str, Any]:
    runs: dict[str, list[Any]] = {engine: [] for engine in engines}
    for _ in range(repeat_count):
        seeded_command = [*command, f"--seed={secrets.randbits(32)}"]
        print(*seeded_command, file=sys.stderr)
        for engine, options in engines.items():
            runs[engine].append(run_command(seeded_command + options))
        digests = {engine: runs[engine][-1]["digest"] for engine in engines}
        if len(set(digests.values())) > 1:
            sys.exit(f"the digests differ: {digests}")
    return {engine: summarize_runs(runs[engine]) for engine in engines}


def measure_plant(binary: str, repeat_count: int) -> dict[str, Any]:
    with tempfile.NamedTemporaryFile(suffix=".json") as plant:
        run_command([binary, "generate", f"--output={plant.name}"])
        command = [binary, "simulate", plant.name, "--duration=8h"]
        return {"plant": measure_workload(command, ENGINES, repeat_count)}


def measure_phold(binary: str, repeat_count: int) -> dict[str, Any]:
    results = {}
    for event_count, remote, lookahead, end in PHOLD_WORKLOADS:
        options = [
            f"--events-per-object={event_count}",
            f"--remote={remote}",
            f"--lookahead={lookahead}",
            f"--end={end}",
        ]
        results[" ".join(options)] = measure_workload(
            [binary, "bench", "phold", *options], PHOLD_ENGINES, repeat_count
        )
    return results


def main() -> None:
    models = {"plant": measure_plant, "phold": measure_phold}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", choices=models)
    parser.add_argument("--binary", default="build/bin/twinwarp")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    print(json.dumps(models[options.model](options.binary, options.repeats), indent=1))


if __name__ == "__main__":
    main()
