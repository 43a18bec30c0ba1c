"""Drives the twinwarp program and a loopback cluster from Python."""

import contextlib
import http.client
import json
import os
import re
import shutil
import signal
import subprocess
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any, Callable, Optional, TypeVar
from urllib.parse import urlsplit

REPOSITORY = Path(__file__).resolve().parent.parent
BINARY = Path(os.environ.get("TWINWARP_BINARY", REPOSITORY / "build/bin/twinwarp"))
CRASH_PATTERN = re.compile(
    "^.*(invariant violated|terminate called|Sanitizer|runtime error:)", re.MULTILINE
)

Result = TypeVar("Result")


def check_logs_for_crashes(log_directory: Path) -> None:
    """Raises the first abort or sanitizer report in the logs of nodes."""
    for path in log_directory.glob("*.log"):
        text = path.read_text(errors="replace")
        if match := CRASH_PATTERN.search(text):
            raise RuntimeError(f"{path}: {text[match.start():][:4000]}")


def run_twinwarp(
    *arguments: object, check: bool = True, timeout: float = 300, binary: Path = BINARY
) -> "subprocess.CompletedProcess[str]":
    """Runs a command; with `check`, a non-zero exit status is an error."""
    command = [str(binary), *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    if check and result.returncode != 0:
        raise RuntimeError(
            f"{command} exited with {result.returncode}:\n"
            f"{result.stdout}{result.stderr}"
        )
    return result


def run_twinwarp_json(*arguments: object, timeout: float = 300) -> Any:
    """Runs a command with --json and returns the object that it prints."""
    return json.loads(run_twinwarp(*arguments, "--json", timeout=timeout).stdout)


def wait_until(
    condition: Callable[[], Optional[Result]],
    timeout: float = 60,
    poll_interval: float = 0.05,
) -> Result:
    """Polls `condition` and returns its first true value."""
    deadline = time.monotonic() + timeout
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"condition still false after timeout={timeout}s")
        time.sleep(poll_interval)
    return result


def parse_time(text: str) -> int:
    """Converts a time in a response to nanoseconds since the Unix epoch."""
    seconds, fraction = text.removesuffix("Z").split(".")
    timestamp = datetime.fromisoformat(seconds + "+00:00").timestamp()
    return int(timestamp) * 10**9 + int(fraction)


@dataclass
class Response:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def json(self) -> Any:
        return json.loads(self.body)


def send_request(
    url: str,
    method: str,
    path: str,
    body: Any = None,
    headers: Optional[dict[str, str]] = None,
    timeout: float = 60,
) -> Response:
    """Sends one request; a body that is not bytes is encoded as JSON."""
    if body is not None and not isinstance(body, bytes):
        body = json.dumps(body).encode()
        headers = {"Content-Type": "application/json", **(headers or {})}
    connection = http.client.HTTPConnection(urlsplit(url).netloc, timeout=timeout)
    with contextlib.closing(connection):
        connection.request(method, path, body, headers or {})
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


def is_process_running(process_id: int) -> bool:
    """Returns whether any thread of the process has yet to exit."""
    try:
        threads = os.listdir(f"/proc/{process_id}/task")
        status = Path(f"/proc/{process_id}/status").read_text()
    except (FileNotFoundError, ProcessLookupError):
        return False
    return len(threads) > 1 or "State:\tZ" not in status


def read_peak_memory_mib(process_id: int) -> int:
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1024


def read_cpu_seconds(process_id: int) -> float:
    """Returns the user and system time of all threads."""
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


class LocalCluster:
    """A cluster under `directory`, run by `twinwarp cluster up`."""

    def __init__(
        self,
        directory: Path,
        plant: Optional[Path],
        *options: object,
        node_count: int = 5,
    ) -> None:
        self.directory = directory
        self.plant = plant
        self.options = options
        self.node_count = node_count

    def __enter__(self) -> "LocalCluster":
        self.start()
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    @property
    def nodes(self) -> list[dict[str, Any]]:
        return json.loads((self.directory / "cluster.json").read_text())["nodes"]

    @property
    def urls(self) -> list[str]:
        return [node["url"] for node in self.nodes]

    @property
    def url(self) -> str:
        return self.urls[0]

    def run_command(self, name: str, *arguments: object) -> None:
        run_twinwarp("cluster", name, "--data-dir", self.directory, *arguments)

    def start(self) -> None:
        """Creates or restarts the cluster, and waits until it commits."""
        plant = ("--plant", self.plant) if self.plant else ()
        self.run_command("up", *plant, "--nodes", self.node_count, *self.options)

    def stop(self) -> None:
        if (self.directory / "cluster.json").exists():
            self.run_command("down")

    def start_node(self, index: int) -> None:
        self.run_command("start-node", "--node", index)

    def signal_node(self, index: int, signal_number: int) -> None:
        os.killpg(self.nodes[index]["process_group"], signal_number)

    def kill_node(self, index: int) -> None:
        process_group = self.nodes[index]["process_group"]
        os.killpg(process_group, signal.SIGKILL)
        wait_until(lambda: not is_process_running(process_group))

    def erase_node_disk(self, index: int) -> None:
        shutil.rmtree(self.nodes[index]["data_dir"])

    def read_node_log(self, index: int) -> str:
        return (self.directory / "logs" / f"node-{index}.log").read_text()

    def check_for_crashes(self) -> None:
        """Fails if a node aborted, which the other nodes would mask."""
        check_logs_for_crashes(self.directory / "logs")

    def send_request(
        self, method: str, path: str, body: Any = None, node: int = 0, **options: Any
    ) -> Response:
        """Sends one request, without retries."""
        return send_request(self.urls[node], method, path, body, **options)

    def send_until_decided(
        self, method: str, path: str, body: Any = None, node: int = 0, **options: Any
    ) -> Response:
        """Repeats a request while the node is unreachable or answers 503."""

        def attempt_request() -> Optional[Response]:
            with contextlib.suppress(OSError):
                response = self.send_request(method, path, body, node, **options)
                if response.status != 503:
                    return response
            return None

        return wait_until(attempt_request)

    def get_json(self, path: str, node: int = 0) -> Any:
        """Returns the body of a GET request that must succeed."""
        response = self.send_until_decided("GET", path, node=node)
        assert response.status == 200, (path, response.status, response.body)
        return response.json

    def get_commit_point(self, node: int = 0) -> int:
        return parse_time(self.get_json("/v1/commit", node)["commit_point"])

    def wait_for_commit(self, time_ns: int, node: int = 0) -> None:
        wait_until(lambda: self.get_commit_point(node) >= time_ns)
