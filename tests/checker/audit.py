"""After the faults: asks every question again and exports the history."""

import json
import random
from pathlib import Path
from typing import Any
from urllib.parse import quote

from checker.record import Recorder, RecordingClient
from checker.writers import MAX_LEAD
from harness.client import SECOND, Client, get_time
from harness.deployment import Deployment
from local_cluster import parse_time, run_twinwarp, run_twinwarp_json, wait_until

_EXPORT_INTERVAL = 5 * SECOND
# A census reads every object, so larger plants get none.
_MAX_CENSUS_OBJECT_COUNT = 2000
_COMMAND_TIMEOUT = 1800


def audit_cluster(
    deployment: Deployment,
    recorder: Recorder,
    client: RecordingClient,
    earliest_time: int,
    asked_paths: list[str],
    scenario_paths: list[str],
) -> None:
    """Without a plant file, covers only the history after `earliest_time`."""
    end_time = get_time() + MAX_LEAD
    client.wait_for_commit(end_time)
    for path in dict.fromkeys(asked_paths):
        client.select_next_node()
        client.send_until_decided("GET", path)
    for path in scenario_paths:
        _wait_for_scenario(deployment, client, path)

    status = client.get_json("/v1/status")
    start_time = parse_time(status["start_time"])
    history_start = start_time if deployment.plant else earliest_time
    _export_history(deployment, recorder.history_path, history_start, end_time)
    recorder.add_note("history", {"from": history_start, "to": end_time})
    recorder.add_note("verify", run_verify(deployment, history_start, end_time))
    for time in (random.Random(end_time).randint(earliest_time, end_time), end_time):
        client.get_json(f"/v1/summary?at={time}")
        if deployment.plant:
            result = run_twinwarp_json(
                "simulate",
                deployment.plant,
                f"--readings={recorder.history_path}",
                f"--start={start_time}",
                f"--seed={status['seed']}",
                f"--duration={time - start_time}ns",
                timeout=_COMMAND_TIMEOUT,
            )
            recorder.add_note("simulate", {**result, "time": time})
            _take_census(deployment.plant, client, time)


def _wait_for_scenario(
    deployment: Deployment, client: RecordingClient, path: str
) -> None:
    poller = Client(deployment.endpoints)

    def has_ended() -> bool:
        status = poller.send_until_decided("GET", path).json.get("status")
        return status not in ("queued", "running")

    wait_until(has_ended, 600)
    client.select_next_node()
    client.send_until_decided("GET", path)


def _export_history(deployment: Deployment, path: Path, start: int, end: int) -> None:
    client = Client(deployment.endpoints)
    with path.open("wb") as file:
        for after in range(start, end, _EXPORT_INTERVAL):
            through = min(after + _EXPORT_INTERVAL, end)
            client.select_next_node()
            file.write(client.get_body(f"/v1/readings?from={after}&to={through}"))


def run_verify(deployment: Deployment, start: int, end: int) -> dict[str, Any]:
    result = run_twinwarp(
        "verify",
        f"--url={deployment.endpoints.urls[-1]}",
        *deployment.endpoints.get_credential_options(),
        f"--from={start}",
        f"--at={end}",
        "--json",
        check=False,
        timeout=_COMMAND_TIMEOUT,
    )
    report = json.loads(result.stdout or "{}")
    return {**report, "exit_status": result.returncode, "stderr": result.stderr[-500:]}


def _take_census(plant: Path, client: RecordingClient, time: int) -> None:
    objects = json.loads(plant.read_text())["objects"]
    if len(objects) <= _MAX_CENSUS_OBJECT_COUNT:
        for name in (quote(item["name"], safe="") for item in objects):
            client.select_next_node()
            client.get_json(f"/v1/objects/{name}?at={time}")
