"""Runs some shards of the feed of large_job.py, and prints their reports as JSON."""

import argparse
import contextlib
import json
import signal
import subprocess
from pathlib import Path
from typing import Any, Iterable

from fault_trials import sleep_until
from harness.client import Endpoints
from harness.feed import list_feed_arguments
from large_schedule import Phase, add_schedule_options, create_phases
from local_cluster import BINARY

# In seconds; it exceeds the feed's own --drain-timeout.
_EXIT_TIMEOUT = 90


def add_feed_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rate", type=int, default=1000000, help="readings/s")
    parser.add_argument("--shards", type=int, default=1, help="on all machines")


def run_shards(
    endpoints: Endpoints,
    options: argparse.Namespace,
    phases: dict[str, Phase],
    shards: Iterable[int],
) -> list[dict[str, Any]]:
    """Suspends all gateways for the backlog, and closes all sources at once."""
    arguments = list_feed_arguments(endpoints, options.rate, "--json")
    arguments += [f"--shards={options.shards}", "--lag-interval=0s"]
    arguments += [f"--plant={options.plant}"] if options.plant else []
    with contextlib.ExitStack() as stack:
        processes = []
        for shard in shards:
            command = [str(BINARY), *arguments, f"--shard={shard}"]
            process = subprocess.Popen(command, stdout=subprocess.PIPE)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        for signal_time, signal_number in (
            (phases["backlog"].start, signal.SIGSTOP),
            (phases["backlog"].fault_end, signal.SIGCONT),
            (phases["close"].start, signal.SIGINT),
        ):
            sleep_until(signal_time)
            for process in processes:
                process.send_signal(signal_number)
        reports = [
            json.loads(process.communicate(timeout=_EXIT_TIMEOUT)[0] or "{}")
            | {"exit_status": process.returncode}
            for process in processes
        ]
    return reports


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--url", nargs="+", required=True, help="of some nodes")
    parser.add_argument("--token-file", type=Path)
    parser.add_argument("--ca-file", type=Path)
    parser.add_argument("--plant", type=Path, help="spares its download")
    parser.add_argument("--shard", type=int, nargs="+", required=True)
    add_feed_options(parser)
    add_schedule_options(parser)
    options = parser.parse_args()
    endpoints = Endpoints(options.url, options.token_file, options.ca_file)
    reports = run_shards(endpoints, options, create_phases(options), options.shard)
    print(json.dumps(reports))


if __name__ == "__main__":
    main()
