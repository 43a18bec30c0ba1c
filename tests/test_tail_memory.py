"""The memory of a node stays bounded while its tails grow."""

import re
import time
from pathlib import Path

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
