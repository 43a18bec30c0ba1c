"""Samples the CPU times of this machine, and of the threads of its twinwarp processes.

Prints one JSON line for each sample, for time_profile.py.
"""

import argparse
import contextlib
import json
from pathlib import Path

from fault_trials import sleep_until
from harness.client import SECOND, get_time
from steal_time import read_cpu_times

_SAMPLE_INTERVAL = 2 * SECOND


def add_interval_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--start", type=int, required=True, help="a Unix time")
    parser.add_argument("--duration", type=int, required=True, help="in seconds")


def read_thread_times() -> dict[str, list[int]]:
    """Returns the nanoseconds running and in the run queue, keyed by NAME:THREAD_ID."""
    thread_times = {}
    for process in Path("/proc").glob("[0-9]*"):
        # A process or thread may exit at any time.
        with contextlib.suppress(OSError):
            if (process / "comm").read_text().strip() != "twinwarp":
                continue
            for task in (process / "task").iterdir():
                is_main = task.name == process.name
                name = "main" if is_main else (task / "comm").read_text().strip()
                times = (task / "schedstat").read_text().split()[:2]
                thread_times[f"{name}:{task.name}"] = list(map(int, times))
    return thread_times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_interval_options(parser)
    options = parser.parse_args()
    start = options.start * SECOND
    for tick in range(start, start + options.duration * SECOND + 1, _SAMPLE_INTERVAL):
        sleep_until(tick)
        sample = {"time": get_time(), "cpu_times": read_cpu_times()}
        print(json.dumps(sample | {"threads": read_thread_times()}), flush=True)


if __name__ == "__main__":
    main()
