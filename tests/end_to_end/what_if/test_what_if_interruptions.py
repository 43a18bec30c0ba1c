"""Accepted what-ifs whose plant grows, or whose scheduler is lost."""

import pytest

from end_to_end.known_issues.plants import commit_request, create_parallel_lines
from end_to_end.what_if.test_what_if_faults import find_scheduler
from local_cluster import wait_until
from support.api_contract import ApiClient
from support.what_if_support import submit_scenario

pytestmark = pytest.mark.idle_cores


def wait_until_finished(api, path):
    wait_until(
        lambda: api.cluster.get_json(path)["status"] not in ("queued", "running"), 300
    )
    return api.get_json(path)


def test_request_finishes_after_an_edit_has_enlarged_the_plant(start_cluster):
    # With this budget, two workers fit 27,962 objects.
    options = ("--forecast-horizon=0s", "--memory-budget=128MiB")
    api = ApiClient(start_cluster(*options, plant=create_parallel_lines(9300)))
    request = {"at": "now", "horizon": "16h", "engine": "time_warp", "workers": 2}
    # These take hours of CPU time, so most still wait at the edit.
    path = submit_scenario(api, replications=200, **request)

    commit_request(api, "/v1/plant", create_parallel_lines(9400))

    scenario = wait_until_finished(api, path)
    assert scenario["status"] == "failed"
    assert scenario["error"]["code"] == "too_large"
    assert "no longer fits the cluster" in scenario["error"]["message"]


def test_cancelled_study_keeps_the_result_that_a_client_has_read(start_cluster):
    # The many areas make each result too large to be saved at once.
    plant = create_parallel_lines(300, "20s")
    for index, entry in enumerate(plant["objects"]):
        entry["area"] = f"area-{index // 3}"
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=plant))
    search = {"object": "s0", "parameter": "stop_for", "min": "1m", "max": "2m"}
    search["probability"] = 0.9
    target = {"kpi": "job_count", "at_least": 1}
    path = submit_scenario(
        api, horizon="2h", replications=12, target=target, search=search
    )
    wait_until(lambda: api.cluster.get_json(path)["result"], 300, 0.02)
    api.cluster.kill_node(find_scheduler(api.cluster))

    api.send_request("DELETE", path)

    scenario = wait_until_finished(api, path)
    assert scenario["result"] is not None, scenario["status"]
