"""Shows where the time of one run of main_job.py goes. Prints JSON.

It reads the output of watermark_sampler.py, and that of machine_sampler.py from each
node's machine.
"""

import argparse
import itertools
import json
import math
import statistics
from collections import Counter
from pathlib import Path
from typing import Any, Iterable

# For each phase, the share of the sources whose watermarks have passed an instant.
_PHASE_QUANTILES = {"half": 0.5, "90_percent": 0.9, "last": 1}
_THREAD_GROUPS = {"main": "protocol_thread", "scenario": "what_ifs"}


def read_samples(path: Path) -> list[Any]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def compute_quantile(values: Iterable[float], quantile: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(quantile * len(ordered)) - 1]


def compute_phase_ages(sample: dict[str, Any]) -> dict[str, float]:
    """Returns in milliseconds the age of the newest instant that ended each phase."""
    ages = {
        phase: compute_quantile(sample["source_ages_s"].values(), quantile)
        for phase, quantile in _PHASE_QUANTILES.items()
    } | {"commit": sample["commit_age_s"]}
    return {phase: 1000 * age for phase, age in ages.items()}


def summarize_phases(samples: list[Any]) -> dict[str, Any]:
    samples = sorted(
        (sample for sample in samples if sample["source_ages_s"]),
        key=lambda sample: -sample["commit_age_s"],
    )
    rows = list(map(compute_phase_ages, samples))
    slow_count = math.ceil(len(rows) / 100)
    source_ages = (sample["source_ages_s"] for sample in samples[:slow_count])
    last_sources = Counter(max(ages, key=ages.get) for ages in source_ages)
    return {
        "sample_count": len(rows),
        "median_age_ms": {
            phase: round(statistics.median(row[phase] for row in rows))
            for phase in rows[0]
        },
        "mean_age_in_slowest_percent_ms": {
            phase: round(statistics.mean(row[phase] for row in rows[:slow_count]))
            for phase in rows[0]
        },
        "last_sources_in_slowest_percent": dict(last_sources.most_common(5)),
    }


def compute_cpu_shares(samples: list[Any]) -> dict[str, float]:
    """Returns shares of the core of a one-core machine."""
    first, last = samples[0], samples[-1]
    ticks = [b - a for a, b in zip(first["cpu_times"], last["cpu_times"])]
    *_, idle, disk_wait, _, _, steal = (tick / sum(ticks) for tick in ticks)
    duration = last["time"] - first["time"]
    shares = dict.fromkeys([*_THREAD_GROUPS.values(), "other_threads"], 0.0)
    run_queue_share = 0.0
    for previous, current in itertools.pairwise(samples):
        for thread, times in current["threads"].items():
            # A thread without a previous sample has started since.
            pairs = zip(previous["threads"].get(thread, [0, 0]), times)
            running, runnable = ((b - a) / duration for a, b in pairs)
            name = thread.split(":")[0]
            shares[_THREAD_GROUPS.get(name, "other_threads")] += running
            run_queue_share += runnable if name == "main" else 0
    shares |= {"disk_wait": disk_wait, "steal": steal, "idle": idle}
    return shares | {
        "outside_the_node": 1 - sum(shares.values()),
        "protocol_thread_in_run_queue": run_queue_share,
    }


def summarize_machines(paths: list[Path]) -> dict[str, Any]:
    rows = [compute_cpu_shares(read_samples(path)) for path in paths]
    return {
        name: {
            label: round(compute_quantile((row[name] for row in rows), quantile), 3)
            for label, quantile in (("min", 1 / len(rows)), ("p50", 0.5), ("max", 1))
        }
        for name in rows[0]
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=Path, nargs="+", required=True)
    parser.add_argument("--watermarks", type=Path)
    options = parser.parse_args()
    report = {"cpu_shares": summarize_machines(options.machines)}
    if options.watermarks:
        report["phases"] = summarize_phases(read_samples(options.watermarks))
    print(json.dumps(report))


if __name__ == "__main__":
    main()
