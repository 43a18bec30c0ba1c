"""Times the reads of a long history, and checks them against the readings sent.

Starts local nodes with a downtime of --hours, sends a reading each second for
each analog sensor, and lets the cluster catch up. Prints one JSON object with
the seconds of each read's runs. The exit status is 1 if an answer is wrong.
Each --peer gets the same readings, and is read after the cluster.
"""

import argparse
import contextlib
import json
import sys
import tempfile
import time
from pathlib import Path
from typing import Any, Callable

from harness.client import SECOND, Client, get_time
from harness.deployment import add_deployment_options, open_deployment
from local_cluster import REPOSITORY, parse_time, run_twinwarp

from history_peers import start_peer

HOUR = 3600 * SECOND
BATCH_SIZE = 20_000


def get_value(second: int) -> float:
    return 150 + second * 7919 % 101 / 10


def write_car_plant(directory: Path) -> Path:
    """Omits the reader of the source, so that the plant produces without reads."""
    plant = json.loads((REPOSITORY / "examples/car-plant.json").read_text())
    plant["sensors"] = [x for x in plant["sensors"] if x["name"] != "floors.body"]
    (directory / "plant.json").write_text(json.dumps(plant))
    return directory / "plant.json"


def send_readings(client: Client, sensor: str, start: int, count: int) -> None:
    for first in range(1, count + 1, BATCH_SIZE):
        readings = [
            {"sensor": sensor, "time": start + x * SECOND, "value": get_value(x)}
            for x in range(first, min(first + BATCH_SIZE, count + 1))
        ]
        reply = client.send_until_decided(
            "POST", "/v1/readings", {"readings": readings}
        )
        if reply.status != 200:
            sys.exit(f"status={reply.status}: {reply.body[:200]!r}")


def time_runs(read: Callable[[], Any]) -> tuple[list[float], Any]:
    """Returns the seconds of three runs, and the last result."""
    durations = []
    for _ in range(3):
        start = time.monotonic()
        result = read()
        durations.append(round(time.monotonic() - start, 3))
    return durations, result


def count_changes(client: Client, name: str, begin: int, end: int) -> int:
    path = f"/v1/objects/{name}/history?detail=status&limit=10000&to={end}"
    change_count = 0
    while begin < end:
        page = client.get_json(f"{path}&from={begin}")
        change_count += len(page["states"]) - 1
        begin = parse_time(page["to"])
    return change_count


def find_departed_body(client: Client, start: int) -> str:
    """Returns a body that was in a station an hour after the start."""
    objects = client.get_json("/v1/plant")["objects"]
    for name in [entry["name"] for entry in objects if entry["type"] == "station"]:
        state = client.get_json(f"/v1/objects/{name}?at={start + HOUR}")["state"]
        for part in state["parts"]:
            if not client.get_json(f"/v1/parts/{part['id']}?limit=1")["present"]:
                return str(part["id"])
    sys.exit("no body has left the plant; raise --hours")


def measure_commands(client: Client, start: int, directory: Path) -> dict[str, Any]:
    url = ("--url", client.urls[0])
    day = ("--from", start, "--at", min(start + 24 * HOUR, client.get_commit_point()))
    backups = (directory / f"backup-{index}" for index in range(3))
    commands = {
        "verify_day": lambda: run_twinwarp("verify", *url, *day),
        "verify_day_one_thread": lambda: run_twinwarp(
            "verify", *url, *day, "--threads=1"
        ),
        "backup": lambda: run_twinwarp("backup", *url, "--output", next(backups)),
    }
    report: dict[str, Any] = {x: time_runs(run)[0] for x, run in commands.items()}
    return report | {"backup_file_count": len(list(directory.glob("backup-0/**/*")))}


def measure_peer(
    program: Path, directory: Path, names: list[str], begin: int, count: int
) -> dict[str, Any]:
    with start_peer(program, directory / program.name) as peer:
        for name in names:
            for first in range(1, count + 1, BATCH_SIZE):
                seconds = range(first, min(first + BATCH_SIZE, count + 1))
                peer.write_values(name, [(begin + x, get_value(x)) for x in seconds])
        peer.flush_writes()
        report = {}
        for name, has_means in (("sensor_export", False), ("trend", True)):
            report[name], body = time_runs(
                lambda: peer.read_series(names[0], begin, begin + count, has_means)
            )
            report[f"{name}_bytes"] = [len(body)]
        return report


def measure_reads(
    client: Client, sensor: dict[str, Any], start: int, hours: int
) -> dict[str, Any]:
    end = start + hours * HOUR
    shift_start = max(start, end - 8 * HOUR)
    whole, shift = f"from={start}&to={end}", f"from={shift_start}&to={end}"
    paths = {
        "sensor_export": f"/v1/readings?sensor={sensor['name']}&{whole}",
        "shift_export": f"/v1/readings?{shift}",
        "shift_kpis": f"/v1/kpis?{shift}&step=10m",
        "departed_trace": f"/v1/parts/{find_departed_body(client, start)}",
    }
    if b"/trend" in client.get_body("/openapi.json"):
        paths["trend"] = f"/v1/sensors/{sensor['name']}/trend?{whole}&step=10m"
    report: dict[str, Any] = {}
    bodies = {}
    for name, path in paths.items():
        report[name], bodies[name] = time_runs(lambda: client.get_body(path, 600))
    report["shift_history"], report["change_count"] = time_runs(
        lambda: count_changes(client, sensor["object"], shift_start, end)
    )
    values = [get_value(second + 1) for second in range(hours * 3600)]
    lines = bodies["sensor_export"].splitlines()
    report["is_correct"] = [json.loads(line)["value"] for line in lines] == values
    if "trend" in bodies:
        means = [point["mean"] for point in json.loads(bodies["trend"])["points"]]
        report["is_correct"] &= len(means) == 6 * hours and all(
            abs(mean - sum(values[600 * index : 600 * index + 600]) / 600) < 1e-9
            for index, mean in enumerate(means)
        )
    return report


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hours", type=int, default=168)
    parser.add_argument(
        "--peer",
        type=Path,
        action="append",
        default=[],
        help="the program victoria-metrics or influxd",
    )
    add_deployment_options(parser, remote=False)
    options = parser.parse_args()
    options.lateness = f"{options.hours + 1}h"
    options.cluster_options += f" --initial-downtime={options.hours}h"
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        options.plant = options.plant or write_car_plant(directory)
        deployment = stack.enter_context(open_deployment(options))
        client = Client(deployment.endpoints)
        start = parse_time(client.get_json("/v1/status")["start_time"])
        sensors = client.get_json("/v1/sensors")["sensors"]
        sensors = [sensor for sensor in sensors if sensor["kind"] == "analog"]
        for sensor in sensors:
            send_readings(client, sensor["name"], start, options.hours * 3600)
        run_twinwarp("cluster", "set", "--url", client.urls[0], "--lateness", "1s")
        client.wait_for_commit(get_time(), timeout=3600)
        report = measure_reads(client, sensors[0], start, options.hours)
        names, count = [sensor["name"] for sensor in sensors], options.hours * 3600
        for program in options.peer:
            report[program.name] = measure_peer(
                program, directory, names, start // SECOND, count
            )
        print(json.dumps(report), file=sys.stderr)
        report |= measure_commands(client, start, directory)
    print(json.dumps(report))
    return 0 if report["is_correct"] else 1


if __name__ == "__main__":
    sys.exit(main())
