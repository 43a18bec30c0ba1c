"""Measures the reference plant: hand-offs, and the effect of stopping each area."""

import argparse
import json
import tempfile
from pathlib import Path
from typing import Any

from local_cluster import run_twinwarp, run_twinwarp_json


def simulate_shift(plant: Path, *options: object) -> Any:
    return run_twinwarp_json("simulate", plant, "--duration", "8h", *options)


def measure_stop(plant: Path, area: str, thread_count: int) -> int:
    """Returns the jobs that a shift ships if `area` stops for its first half."""
    changes = plant.with_name(f"{area}.json")
    changes.write_text(json.dumps([{"area": area, "stop_for": "4h"}]))
    report = simulate_shift(plant, "--changes", changes, "--threads", thread_count)
    return int(report["kpis"]["plant"]["job_count"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--threads", type=int, default=8)
    thread_count = parser.parse_args().threads
    with tempfile.TemporaryDirectory() as directory:
        plant = Path(directory) / "plant.json"
        run_twinwarp("generate", "--objects", 60000, "--lps", 400, "--output", plant)
        baseline = simulate_shift(plant, "--threads", thread_count)
        job_count = baseline["kpis"]["plant"]["job_count"]
        losses = {
            area: job_count - measure_stop(plant, area, thread_count)
            for area in baseline["kpis"]["areas"]
        }
    print(
        json.dumps(
            {
                "handoff_count": baseline["handoff_count"],
                "job_count": job_count,
                "jobs_lost_by_area": losses,
            }
        )
    )


if __name__ == "__main__":
    main()
