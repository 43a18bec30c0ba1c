"""The memory of a node stays bounded while its tails grow."""

import re
import time
from pathlib import Path

from local_cluster import run_twinwarp

SECOND = 10**9


def read_peak_mebibytes(cluster):
    status = Path(f"/proc/{cluster.nodes[0]['process_group']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024


def test_changes_of_a_large_state_stay_within_the_budget(start_cluster):
    plant = {
        "format": 1,
        "objects": [
            {"name": "in", "type": "source", "interval": "5ms", "next": ["belt"]},
            {
                "name": "belt",
                "type": "conveyor",
                "capacity": 3000,
                "travel_time": "8s",
                "next": ["out"],
            },
            {"name": "out", "type": "sink"},
        ],
    }
    options = ("--memory-budget=128MiB", "--forecast-horizon=0s")
    cluster = start_cluster(*options, plant=plant, node_count=1)
    limit = read_peak_mebibytes(cluster) + 128
    end_time = time.time_ns() + 14 * SECOND
    cluster.wait_for_commit(end_time)
    path = f"/v1/objects/belt?at={end_time - SECOND}"
    expected_state = cluster.get_json(path)["state"]
    assert read_peak_mebibytes(cluster) <= limit

    cluster.stop()
    cluster.start()
    assert cluster.get_json(path)["state"] == expected_state
    assert read_peak_mebibytes(cluster) <= limit


def test_no_operation_loads_a_whole_spilled_tail(start_cluster, tmp_path):
    plant = {
        "format": 1,
        "objects": [
            {"name": "in", "type": "source", "interval": "1s", "next": ["weld"]},
            {"name": "weld", "type": "station", "cycle_time": "1s", "next": ["out"]},
            {"name": "out", "type": "sink"},
        ],
        "sensors": [
            {"name": "current", "object": "weld", "kind": "analog"},
            {"name": "fault", "object": "weld", "kind": "fault"},
        ],
    }
    cluster = start_cluster(
        "--memory-budget=128MiB",
        "--forecast-horizon=0s",
        "--segment-duration=10m",
        "--max-hold=5m",
        plant=plant,
        node_count=1,
    )
    limit = read_peak_mebibytes(cluster) + 128
    late_time = cluster.get_commit_point()

    def post_json(path, body, expected_status=200):
        response = cluster.send_until_decided("POST", path, body)
        assert response.status == expected_status
        return response.json

    # The hold keeps the readings from being late on a slow machine.
    first_time = time.time_ns() + 2 * SECOND
    for start_time in range(first_time, first_time + 9 * SECOND, 30_000_000):
        readings = [
            {"sensor": "current", "time": start_time + offset, "value": offset % 97}
            for offset in range(0, 30_000_000, 3000)
        ]
        hold = {"source": "gateway", "watermark": start_time - 1}
        post_json("/v1/readings", {**hold, "readings": readings})
        cluster.wait_for_commit(start_time - 2 * SECOND)
    cluster.send_until_decided("DELETE", "/v1/sources/gateway")
    cluster.wait_for_commit(first_time + 9 * SECOND)

    cluster.get_json("/v1/objects/weld?consistency=speculative")
    late_reading = {"sensor": "fault", "time": late_time, "value": 0}
    batch = {"resend_late": True, "readings": [late_reading]}
    assert post_json("/v1/readings", batch, 422)["resent"]
    run_twinwarp("backup", "--url", cluster.url, "--output", tmp_path / "backup")
    plant["sensors"][0]["unit"] = "A"
    post_json("/v1/plant", plant)
    cluster.wait_for_commit(time.time_ns())
    assert read_peak_mebibytes(cluster) <= limit
