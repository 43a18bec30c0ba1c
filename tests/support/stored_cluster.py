"""Records a cluster and its answers, which all later releases must reproduce.

Usage: TWINWARP_BINARY=PROGRAM PYTHONPATH=tests \\
    python3 tests/support/stored_cluster.py ARCHIVE

Run it with the last release of a format version or model version, and keep the
archive in tests/data. The cluster is killed with acknowledged readings after its
commit point.
"""

import contextlib
import hashlib
import json
import random
import re
import shutil
import socket
import sys
import tarfile
import tempfile
import time
from pathlib import Path
from typing import Any, Iterator

import pytest

from local_cluster import (
    REPOSITORY,
    LocalCluster,
    parse_time,
    run_twinwarp_json,
    wait_until,
)

MILLISECOND = 10**6
SECOND = 10**9
# Holds the commit point, also after a restart.
SOURCE = "gateway"
SPEEDUP = 100
LP_COUNT = 6
HISTORY_LENGTH = 24 * SECOND
# The instant, in the recorded history, through which the backup extends.
BACKUP_OFFSET = 7 * SECOND + 321
# The plant is edited between the backup and this instant.
EDIT_OFFSET = 12 * SECOND
KILLED_CLUSTER = REPOSITORY / "tests/data/killed-cluster-0.1.0.tar.xz"
KILLED_CLUSTER_2 = REPOSITORY / "tests/data/killed-cluster-format-2.tar.xz"
KILLED_CLUSTER_3 = REPOSITORY / "tests/data/killed-cluster-format-3.tar.xz"
KILLED_CLUSTER_4 = REPOSITORY / "tests/data/killed-cluster-format-4.tar.xz"
KILLED_CLUSTER_5 = REPOSITORY / "tests/data/killed-cluster-format-5.tar.xz"
# Covers the readings that were acknowledged ahead of the commit point.
CONTINUATION = 60 * SECOND
CHANGES = [
    {"object": "respot-b", "after": "2s", "remove": True},
    {"sensor": "booth.humidity", "after": "4s", "remove": True},
    {"object": "closures", "after": "1s", "stop_for": "1s"},
    {"object": "body-store", "set": {"capacity": 20}},
    {"object": "floors", "set": {"color_mix": {"red": 50}}},
    {"watch": "P0-3"},
]
ORDERS = [
    {"id": f"VIN{number}", "sequence": number, "color": "red", "source": "floors"}
    for number in range(100)
]


def read_answer(cluster: LocalCluster, path: str, node: int = 0) -> Any:
    """Returns a JSON response whole, and the digest of any other."""
    response = cluster.send_until_decided("GET", path, node=node)
    if response.status != 200:
        return {"status": response.status}
    if response.headers["Content-Type"] != "application/json":
        return {"sha256": hashlib.sha256(response.body).hexdigest()}
    return response.json


def write_readings(
    cluster: LocalCluster, readings: list[dict[str, Any]], watermark: int
) -> None:
    body = {"source": SOURCE, "watermark": watermark, "readings": readings}
    response = cluster.send_until_decided("POST", "/v1/readings", body)
    assert response.status == 200, response.body


def run_what_if(cluster: LocalCluster, **request: Any) -> str:
    """Returns the path of the scenario once it is done."""
    response = cluster.send_until_decided("POST", "/v1/scenarios", request)
    assert response.status == 202, response.body
    path = f"/v1/scenarios/{response.json['id']}"
    wait_until(lambda: cluster.get_json(path)["status"] not in ("queued", "running"))
    assert cluster.get_json(path)["status"] == "done", cluster.get_json(path)
    return path


def extract_cluster(archive_path: Path, root: Path) -> Any:
    """Extracts an archive, gives its nodes free ports, and returns its record."""
    with tarfile.open(archive_path) as archive:
        archive.extractall(root)
    config_path = root / "cluster/node-config.json"
    config = json.loads(config_path.read_text())
    ports = _find_free_ports()
    for node in config["nodes"]:
        node["address"] = f"127.0.0.1:{next(ports)}"
        node["url"] = f"http://127.0.0.1:{next(ports)}"
    config_path.write_text(json.dumps(config))
    return {"model_version": 1} | json.loads((root / "expected.json").read_text())


@contextlib.contextmanager
def open_cluster(archive_path: Path, root: Path) -> Iterator[tuple[LocalCluster, Any]]:
    """Yields a cluster whose nodes are not started, and its record."""
    record = extract_cluster(archive_path, root)
    cluster = LocalCluster(root / "cluster", None)
    with pytest.MonkeyPatch.context() as environment:
        # A cluster cannot commit a time that its machine's clock has not reached.
        end_time = record.get("commit_point", 0) + 2 * CONTINUATION
        if (offset := (end_time - time.time_ns()) // SECOND) > 0:
            environment.setenv("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1")
            environment.setenv("FAKETIME", f"+{offset}")
            environment.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
        try:
            yield cluster, record
        finally:
            cluster.stop()
    cluster.check_for_crashes()


def start_nodes(cluster: LocalCluster) -> None:
    # `cluster up` would wait for the commit point to reach today.
    for index in range(cluster.node_count):
        cluster.start_node(index)


def _find_free_ports() -> Iterator[int]:
    # Below the range that Linux assigns to outgoing connections.
    for port in random.sample(range(10000, 32000), 1000):
        with socket.socket() as probe:
            try:
                probe.bind(("127.0.0.1", port))
            except OSError:
                continue
        yield port


def _create_plant() -> Any:
    """Returns the example plant, sped up and spread over several LPs."""

    def scale_duration(match: "re.Match[str]") -> str:
        seconds = int(match[1]) * {"s": 1, "m": 60, "h": 3600}[match[2]]
        return f"{seconds * 1000 // SPEEDUP}ms"

    text = (REPOSITORY / "examples/body-and-paint.json").read_text()
    plant = json.loads(re.sub(r"\b(\d+)([smh])\b", scale_duration, text))
    # No break may stop the plant, whatever the time of the recording.
    del plant["calendar"]
    for index, entry in enumerate(plant["objects"]):
        entry["lp"] = index * LP_COUNT // len(plant["objects"])
        if "speed" in entry:
            entry["speed"] = SPEEDUP
        if "rework_rate" in entry:
            entry.update(rework_rate=0.3, scrap_rate=0.1)
    for sensor in plant["sensors"]:
        if sensor["kind"] in ("cycle_complete", "counter"):
            sensor["timeout"] = "500ms"
        if sensor["kind"] == "count":
            sensor["debounce"] = "100ms"
    plant["sensors"].append(
        {"name": "sealer.presence", "object": "sealer", "kind": "presence"}
    )
    return plant


def _draw_value(sensor: Any, index: int, generator: random.Random) -> Any:
    is_rare = generator.random() < 0.12
    return {
        "analog": sensor.get("max", 0) + int(is_rare),
        "fault": int(is_rare),
        "running": int(not is_rare),
        "cycle_complete": 1,
        "counter": index,
        "presence": int(not is_rare),
        "count": generator.randrange(20),
        "agv_position": generator.randrange(150),
        "verdict": generator.choice(["pass", "pass", "rework", "scrap"]),
        "body_id": generator.choice(
            [f"VIN{generator.randrange(8)}", f"P0-{generator.randrange(12)}"]
        ),
    }[sensor["kind"]]


def _draw_readings(plant: Any, begin: int, end: int) -> list[dict[str, Any]]:
    """Returns readings that often contradict the model."""
    generator = random.Random(1)
    return [
        {
            "sensor": sensor["name"],
            "time": base_time + generator.randrange(1, 600) * MILLISECOND,
            "value": _draw_value(sensor, index, generator),
        }
        for index, base_time in enumerate(range(begin, end, 600 * MILLISECOND))
        for sensor in plant["sensors"]
    ]


def _list_queries(cluster: LocalCluster, plant: Any, begin: int, end: int) -> list[str]:
    """Returns the paths of queries about the history from `begin` to `end`."""
    interval = f"from={begin}&to={end}"
    paths = [f"/v1/readings?{interval}", f"/v1/kpis?{interval}&step=2s"]
    for instant in [begin, *range(end, begin, -1500 * MILLISECOND)]:
        for name in ("summary", "map", "diagnostics"):
            paths.append(f"/v1/{name}?at={instant}")
    paths += [f"/v1/{name}?at={end}" for name in ("orders", "estimates")]
    paths.append(f"/v1/snapshot?lp=0&lp_count={LP_COUNT}&at={end}")
    part_ids = {"P0-0", "P0-3", "VIN1", "unknown"}
    for name in (entry["name"] for entry in plant["objects"]):
        paths.append(f"/v1/kpis?{interval}&object={name}")
        paths.append(f"/v1/objects/{name}/history?from={end - 2 * SECOND}&to={end}")
        paths.append(f"/v1/objects/{name}?at={end}")
        paths.append(f"/v1/objects/{name}?at={(begin + end) // 2}")
        parts = cluster.get_json(paths[-1])["state"]["parts"]
        part_ids.update(part["id"] for part in parts[:1])
    return paths + [f"/v1/parts/{part_id}?at={end}" for part_id in sorted(part_ids)]


def _edit_plant(cluster: LocalCluster) -> None:
    plant = cluster.get_json("/v1/plant")
    objects = {entry["name"]: entry for entry in plant["objects"]}
    store = {"name": "sealer-store", "type": "buffer", "area": "paint", "capacity": 3}
    plant["objects"].append(store | {"next": objects["sealer"]["next"]})
    objects["sealer"]["next"] = ["sealer-store"]
    objects["cooling"]["capacity"] = 45
    response = cluster.send_until_decided("POST", "/v1/plant", plant)
    assert response.status == 200, response.body


def _record_history(cluster: LocalCluster, plant: Any, root: Path) -> Any:
    status = cluster.get_json("/v1/status")
    start_time = parse_time(status["start_time"])
    begin = parse_time(status["now"]) // SECOND * SECOND + 2 * SECOND
    commit_point = begin + HISTORY_LENGTH
    backup_time = begin + BACKUP_OFFSET
    write_readings(cluster, _draw_readings(plant, begin, backup_time), backup_time)
    response = cluster.send_until_decided("POST", "/v1/orders", {"orders": ORDERS})
    assert response.status == 200, response.body
    changes = {"time": begin + SECOND, "changes": CHANGES}
    response = cluster.send_until_decided("POST", "/v1/changes", changes)
    assert response.status == 200, response.body
    cluster.wait_for_commit(backup_time)
    run_twinwarp_json("backup", "--url", cluster.url, "--output", root / "backup")
    write_readings(cluster, [], begin + EDIT_OFFSET)
    _edit_plant(cluster)
    readings = _draw_readings(plant, begin + EDIT_OFFSET, commit_point + 3 * SECOND)
    write_readings(cluster, readings, commit_point)
    cluster.wait_for_commit(commit_point)

    scenario = run_what_if(
        cluster,
        horizon="20s",
        sample_interval="10s",
        baseline=True,
        replications=2,
        changes=[{"object": "framing", "stop_for": "5s"}, {"watch": "P0-5"}],
    )
    backup_paths = _list_queries(cluster, plant, start_time, backup_time)
    paths = _list_queries(cluster, plant, start_time, commit_point)
    paths.append(f"{scenario}/csv")
    readings += [
        {"sensor": "underbody.current", "time": commit_point + offset, "value": 7}
        for offset in (1, 30 * SECOND, 59 * SECOND)
    ]
    # Lets the live timeline run ahead of the commit point.
    time.sleep(2)
    uncommitted = [reading for reading in readings if reading["time"] > commit_point]
    write_readings(cluster, uncommitted, commit_point)
    return {
        "model_version": status["versions"][-1]["model_version"],
        "start_time": start_time,
        "backup_time": backup_time,
        "commit_point": commit_point,
        "uncommitted_readings": uncommitted,
        "backup_answers": {path: read_answer(cluster, path) for path in backup_paths},
        "answers": {path: read_answer(cluster, path) for path in paths},
        "what_if_results": {
            path: cluster.get_json(path)["result"]
            for path in (scenario, f"{scenario}?area=paint")
        },
    }


def record_cluster(root: Path, archive_path: Path) -> None:
    plant = _create_plant()
    (root / "plant.json").write_text(json.dumps(plant))
    options = ("--segment-duration=4s", "--max-hold=30m", "--forecast-horizon=0s")
    with LocalCluster(root / "cluster", root / "plant.json", *options) as cluster:
        record = _record_history(cluster, plant, root)
        for index in range(cluster.node_count):
            cluster.kill_node(index)
    (root / "expected.json").write_text(json.dumps(record))
    shutil.rmtree(cluster.directory / "logs")
    (cluster.directory / "cluster.json").unlink()
    with tarfile.open(archive_path, "w:xz") as archive:
        archive.add(root, ".")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as directory:
        record_cluster(Path(directory), Path(sys.argv[1]))
