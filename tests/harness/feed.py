"""Runs `twinwarp feed` in the background."""

import contextlib
import json
import signal
import subprocess
from typing import Any, Iterator

from harness.client import Client, Endpoints
from local_cluster import BINARY, wait_until


def list_feed_arguments(endpoints: Endpoints, rate: int, *options: str) -> list[str]:
    arguments = ["feed", f"--rate={rate}", *options]
    arguments += [f"--url={url}" for url in endpoints.urls[:5]]
    return arguments + endpoints.get_credential_options()


@contextlib.contextmanager
def run_feed(
    endpoints: Endpoints, rate: int, *options: str
) -> Iterator[dict[str, Any]]:
    """Yields, once the feed holds the commit point, a report filled on exit."""
    with run_feeds(endpoints, rate, [list(options)]) as reports:
        yield reports[0]


@contextlib.contextmanager
def run_feeds(
    endpoints: Endpoints, rate: int, option_lists: list[list[str]]
) -> Iterator[list[dict[str, Any]]]:
    """Starts and stops several feeds together. Yields once the first one holds."""
    client = Client(endpoints)

    def get_holding_watermarks() -> dict[str, str]:
        sources = client.get_json("/v1/status")["sources"]
        return {row["name"]: row["watermark"] for row in sources if row["holding"]}

    def has_started() -> bool:
        for process in processes:
            if process.poll() is not None:
                raise RuntimeError(f"{process.args!r} exited with {process.returncode}")
        watermarks = get_holding_watermarks()
        if any(option.startswith("--source-prefix") for option in option_lists[0]):
            return bool(watermarks.keys() - other_sources.keys())
        # The sources of a killed feed have the same names, and may still hold.
        return bool(watermarks.items() - other_sources.items())

    other_sources = get_holding_watermarks()
    reports: list[dict[str, Any]] = []
    processes: list[subprocess.Popen[bytes]] = []
    with contextlib.ExitStack() as stack:
        for options in option_lists:
            command = [str(BINARY), *list_feed_arguments(endpoints, rate, *options)]
            process = subprocess.Popen([*command, "--json"], stdout=subprocess.PIPE)
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
            reports.append(
                {"is_only_feed": not other_sources, "process_id": process.pid}
            )
        wait_until(has_started, 300)
        yield reports
        for process in processes:
            process.send_signal(signal.SIGINT)
        for process, report in zip(processes, reports):
            report.update(json.loads(process.communicate(timeout=180)[0]))
