"""Shared functions of the reproductions about the plant model and its inputs."""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
import traceback
from datetime import datetime
from pathlib import Path
from typing import Any, Callable, Iterator, Optional

from local_cluster import LocalCluster, run_twinwarp, wait_until

SECOND = 10**9
IS_CONTROL = "--control" in sys.argv[1:]
# The default start of `twinwarp simulate`, a Monday.
START_TIME = (
    int(datetime.fromisoformat("2027-01-04T06:00:00+00:00").timestamp()) * SECOND
)


def format_time(time_ns: int) -> str:
    seconds = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time_ns // SECOND))
    return f"{seconds}.{time_ns % SECOND:09d}Z"


def create_object(name: str, object_type: str, *successors: str, **fields: Any) -> Any:
    links = {"next": list(successors)} if successors else {}
    return {"name": name, "type": object_type, **links, **fields}


def create_plant(*objects: Any, **fields: Any) -> Any:
    return {"format": 1, "objects": list(objects), **fields}


def create_reading(sensor: str, seconds: float, value: Any) -> Any:
    """Returns a reading at `seconds` after START_TIME."""
    return {
        "sensor": sensor,
        "time": START_TIME + round(seconds * SECOND),
        "value": value,
    }


def simulate_plant(
    plant: Any,
    duration: str,
    *options: object,
    readings: Optional[list[Any]] = None,
    changes: Optional[list[Any]] = None,
    sample_interval: Optional[str] = None,
) -> Any:
    """Returns the JSON of `twinwarp simulate`, with its samples in "samples"."""
    with tempfile.TemporaryDirectory(prefix="model-") as name:
        directory = Path(name)
        (directory / "plant.json").write_text(json.dumps(plant))
        arguments = [directory / "plant.json", "--duration", duration, *options]
        if readings is not None:
            ordered = sorted(readings, key=lambda reading: reading["time"])
            lines = "".join(json.dumps(reading) + "\n" for reading in ordered)
            (directory / "readings.jsonl").write_text(lines)
            arguments += ["--readings", directory / "readings.jsonl"]
            arguments += ["--start", format_time(START_TIME)]
        if changes is not None:
            (directory / "changes.json").write_text(json.dumps(changes))
            arguments += ["--changes", directory / "changes.json"]
        if sample_interval is not None:
            arguments += ["--samples", directory / "samples.jsonl"]
            arguments += ["--sample-interval", sample_interval]
        result = json.loads(run_twinwarp("simulate", *arguments, "--json").stdout)
        if sample_interval is not None:
            lines = (directory / "samples.jsonl").read_text()
            result["samples"] = [json.loads(line) for line in lines.splitlines()]
        return result


def create_single_station_plant(*sensor_kinds: str, **station_fields: Any) -> Any:
    """Returns source, weld and sink; weld has one sensor weld.KIND of each kind."""
    return create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "sink", **station_fields),
        create_object("sink", "sink"),
        sensors=[
            {"name": f"weld.{kind}", "object": "weld", "kind": kind}
            for kind in sensor_kinds
        ],
    )


def create_calendar(name: str, start: str, end: str, time_zone: str = "UTC") -> Any:
    """Returns a calendar with one daily shift, whose name is "main"."""
    shifts = [{"name": "main", "start": start, "end": end}]
    return {"name": name, "time_zone": time_zone, "shifts": shifts}


def forecast_next_day(
    plant: Any, readings: list[Any], day_count: int
) -> tuple[float, Any]:
    """Replays `readings`; returns the mean jobs of the next 24 h, and the estimates."""
    result = simulate_plant(
        plant,
        f"{24 * day_count}h",
        "--forecast-replications",
        30,
        readings=readings,
        sample_interval="24h",
    )
    job_counts = result["samples"][-1]["forecast_job_counts"]
    return sum(job_counts) / len(job_counts), result.get("estimates", {})


def record_counters(plant: Any, stations: list[str]) -> tuple[list[Any], int]:
    """Adds a counter to each of `stations`, and runs the plant for 24 h with another
    seed.

    Returns the counters' changes, polled every 5 s, and the plant's job count.
    """
    for entry in plant["objects"]:
        entry["area"] = entry["name"] if entry["name"] in stations else "other"
    result = simulate_plant(plant, "24h", "--seed", 7, sample_interval="5s")
    plant["sensors"] = [
        {"name": f"{name}.counter", "object": name, "kind": "counter"}
        for name in stations
    ]
    readings = []
    for name in stations:
        previous_count = None
        for index, sample in enumerate(result["samples"], 1):
            count = sample["kpis"]["areas"][name]["job_count"]
            if count != previous_count:
                readings.append(create_reading(f"{name}.counter", 5 * index, count))
            previous_count = count
    return readings, result["kpis"]["plant"]["job_count"]


def get_estimate(estimates: Any, object_name: str, parameter: str) -> Any:
    return estimates.get(object_name, {}).get(parameter, {}).get("estimated")


def validate_plant(plant: Any) -> subprocess.CompletedProcess[str]:
    """Runs `twinwarp validate` on a plant, or on the text of a plant file."""
    with tempfile.TemporaryDirectory(prefix="model-") as name:
        path = Path(name) / "plant.json"
        path.write_text(plant if isinstance(plant, str) else json.dumps(plant))
        return run_twinwarp("validate", path, check=False)


@contextlib.contextmanager
def start_cluster(
    plant: Any, *options: object, node_count: int = 5
) -> Iterator[LocalCluster]:
    """Runs a new cluster, whose commit point has reached the time of the call."""
    with tempfile.TemporaryDirectory(prefix="model-") as directory:
        plant_path = Path(directory) / "plant.json"
        plant_path.write_text(json.dumps(plant))
        cluster = LocalCluster(
            Path(directory) / "cluster", plant_path, *options, node_count=node_count
        )
        try:
            cluster.start()
            cluster.wait_for_commit(time.time_ns())
            yield cluster
        finally:
            cluster.stop()


def submit_scenario(cluster: LocalCluster, request: Any) -> str:
    """Returns the scenario's path."""
    response = cluster.send_until_decided("POST", "/v1/scenarios", request)
    assert response.status == 202, response.body
    return f"/v1/scenarios/{response.json['id']}"


def finish_scenario(cluster: LocalCluster, request: Any, query: str = "") -> Any:
    """Returns the finished scenario, which may have failed."""
    path = submit_scenario(cluster, request) + query
    wait_until(
        lambda: cluster.get_json(path)["status"] not in ("queued", "running"), 300
    )
    return cluster.get_json(path)


def run_scenario(cluster: LocalCluster, request: Any, query: str = "") -> Any:
    scenario = finish_scenario(cluster, request, query)
    assert scenario["status"] == "done", scenario
    return scenario


def run_case(check_promise: Callable[[], tuple[bool, str]]) -> None:
    """Exits with 0 if the promise holds, 1 if not, and 2 if the setup failed."""
    try:
        is_kept, summary = check_promise()
    except Exception:
        traceback.print_exc()
        print("the setup failed")
        sys.exit(2)
    print(summary)
    sys.exit(0 if is_kept else 1)
