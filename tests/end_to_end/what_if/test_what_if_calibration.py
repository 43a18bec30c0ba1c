"""The runs with which the scheduler measures its engines."""

import pytest

from local_cluster import run_twinwarp, wait_until
from support.api_contract import ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores


def test_idle_scheduler_measures_both_engines(start_cluster, tmp_path):
    plant = tmp_path / "plant.json"
    run_twinwarp(
        "generate", "--objects", 3600, "--coupling", "conveyor", "--output", plant
    )
    cluster = start_cluster("--forecast-horizon", "0s", plant=plant)

    def has_measured_both_engines() -> bool:
        logs = "".join(cluster.read_node_log(node) for node in range(5))
        sequential_count = logs.count("calibrated what-ifs: workers=1 ")
        return 0 < sequential_count < logs.count("calibrated what-ifs: ")

    wait_until(has_measured_both_engines, timeout=300)
    api = ApiClient(cluster)
    assert api.get_json("/v1/scenarios")["scenarios"] == []
    request = {"horizon": "2h", "at": api.get_json("/v1/commit")["commit_point"]}
    expected = run_scenario(api, engine="sequential", **request)
    distributed = run_scenario(api, engine="time_warp", **request)
    assert distributed["execution"]["round_count"] > 0
    assert distributed["result"] == expected["result"]
    assert run_scenario(api, **request)["result"] == expected["result"]
