"""Runs main_job.py with several programs alternately, each on a new local cluster.

Passes on the options that it does not know. Each repeat has another seed, which all
programs share. Prints a JSON line for each run, and one with each program's figures
in the order of its runs. The exit status is 1 if any run failed.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path
from typing import Any

_FIGURE_PATHS = (
    "commit_lag_ms.p50",
    "commit_lag_ms.p99",
    "commit_lag_ms.max",
    "feed.refused_share",
    "new_epoch_count",
    "fault_summary.stall_ms.max",
    "fault_summary.rejoin_stall_ms.max",
    "what_ifs.wait_s.p95",
    "feed_delay_ms.p99",
    "client_steal_share",
    "is_correct",
)


def run_main_job(program: Path, arguments: list[str]) -> dict[str, Any]:
    result = subprocess.run(
        [sys.executable, str(Path(__file__).with_name("main_job.py")), *arguments],
        env=os.environ | {"TWINWARP_BINARY": str(program.resolve())},
        stdout=subprocess.PIPE,
    )
    return json.loads(result.stdout or "{}") | {"is_correct": result.returncode == 0}


def summarize_runs(reports: list[dict[str, Any]]) -> dict[str, Any]:
    """A figure that a run lacks is None."""
    summary: dict[str, Any] = {}
    for report in reports:
        figures = summary.setdefault(report["program"], {})
        for path in _FIGURE_PATHS:
            value: Any = report
            for key in path.split("."):
                value = (value or {}).get(key)
            figures.setdefault(path, []).append(value)
    return summary


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--programs", type=Path, nargs="+", required=True)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--output", type=Path, help="keeps each run's logs here")
    options, shared_arguments = parser.parse_known_args()
    reports: list[dict[str, Any]] = []
    for seed in range(1, options.repeats + 1):
        for program in options.programs:
            arguments = [f"--schedule-seed={seed}", *shared_arguments]
            if options.output:
                arguments.append(f"--output={options.output}/run-{len(reports)}")
            report = {"program": str(program)} | run_main_job(program, arguments)
            print(json.dumps(report), flush=True)
            reports.append(report)
    print(json.dumps(summarize_runs(reports)))
    return 0 if all(report["is_correct"] for report in reports) else 1


if __name__ == "__main__":
    sys.exit(main())
