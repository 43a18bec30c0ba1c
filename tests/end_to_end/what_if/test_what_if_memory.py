"""Long lists, large edited plants and many large results take bounded memory."""

import json
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from end_to_end.api.test_api_limits import MEBIBYTE, check_peak_memory
from end_to_end.what_if.test_what_if_isolation import create_lines
from local_cluster import wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario, submit_scenario, wait_for_scenario

pytestmark = pytest.mark.idle_cores


@pytest.fixture
def start_node(start_cluster):
    """Returns an ApiClient of one node with a memory_budget of 128 MiB."""
    options = ("--forecast-horizon=0s", "--memory-budget=128MiB")
    return lambda plant, *more_options: ApiClient(
        start_cluster(*options, *more_options, plant=plant, node_count=1)
    )


def read_concurrently(cluster, path):
    """Returns the bodies of those of 16 requests that are not refused."""
    with ThreadPoolExecutor(16) as pool:
        responses = list(pool.map(cluster.send_request, ["GET"] * 16, [path] * 16))
    assert {response.status for response in responses} <= {200, 503}
    return [response.body for response in responses if response.status == 200]


def test_long_list_of_orders_is_complete_or_refused(start_node):
    cluster = start_node(create_lines(1)).cluster
    for first in range(0, 100_000, 10_000):
        orders = [
            {"id": f"VIN{index}", "sequence": index}
            for index in range(first, first + 10_000)
        ]
        response = cluster.send_until_decided("POST", "/v1/orders", {"orders": orders})
        assert response.status == 200, response.body
    cluster.wait_for_commit(time.time_ns() + SECOND)
    path = f"/v1/orders?at={cluster.get_commit_point()}"

    expected = cluster.get_json(path)

    assert len(expected["orders"]) == 100_000
    for body in read_concurrently(cluster, path):
        assert json.loads(body) == expected


def test_long_list_of_what_ifs_takes_bounded_memory(start_node):
    api = start_node(create_lines(1))
    changes = [{"area": "line-0", "stop_for": "1s"}] * 1500
    for _ in range(2):
        paths = [submit_scenario(api, horizon="1s", changes=changes) for _ in range(50)]
        for path in paths:
            wait_for_scenario(api, path)
    path = "/v1/scenarios?limit=100"

    read_concurrently(api.cluster, path)

    check_peak_memory(api.cluster, 160 * MEBIBYTE)
    scenarios = api.cluster.get_json(path)["scenarios"]
    assert [entry["request"]["changes"] for entry in scenarios] == [changes] * 100


def test_edited_plant_beyond_the_memory_budget_is_refused(start_node):
    cluster = start_node(create_lines(1)).cluster
    plant = create_lines(30_000)
    for entry in plant["objects"]:
        entry["area"] = "line-0"

    response = cluster.send_until_decided(
        "POST", "/v1/scenarios", {"horizon": "1m", "plant": plant}
    )

    assert response.status == 429
    assert "plant adds 119996 objects" in response.json["error"]["message"]
    check_peak_memory(cluster, 160 * MEBIBYTE)


def test_results_of_many_finely_sampled_runs_take_bounded_memory(start_node):
    api = start_node(
        create_lines(80), "--baseline-threshold=0s", "--scenario-threads=2"
    )

    scenario = run_scenario(
        api, horizon="2m", sample_interval="1s", baseline=True, replications=150
    )

    assert scenario["result"]["replication_count"] == 150
    check_peak_memory(api.cluster, 200 * MEBIBYTE)


def test_run_that_outgrows_the_budget_names_its_largest_object(start_node):
    objects = [
        {"name": "weld", "type": "station", "cycle_time": "1m", "next": "sink"},
        {"name": "sink", "type": "sink"},
    ]
    for rack, interval in zip("abcd", ("20ms", "20ms", "15ms", "20ms")):
        objects += [
            {"name": f"{rack}-in", "type": "source", "interval": interval}
            | {"next": rack},
            {"name": rack, "type": "buffer", "capacity": 5, "next": "weld"},
        ]
    api = start_node({"format": 1, "objects": objects})
    change = {"type": "buffer", "set": {"capacity": 1_000_000}}

    path = submit_scenario(api, horizon="8h", changes=[change])

    error = wait_until(lambda: api.get_json(path).get("error"), timeout=300)
    assert error["code"] == "too_large"
    assert 'object "c" is the largest' in error["message"]
    check_peak_memory(api.cluster, 128 * MEBIBYTE)


def test_third_planner_does_not_wait_for_the_memory_of_time_warp(start_cluster):
    objects = [{"name": "in", "type": "source", "next": "s0", "lp": 0}]
    objects += [
        {"name": f"s{lp}", "type": "station", "next": f"s{lp + 1}", "lp": lp}
        | {"cycle_time": "200ms"}
        for lp in range(5)
    ]
    objects.append({"name": "s5", "type": "sink", "lp": 4})
    options = "--memory-budget=172MiB --scenario-threads=1 --forecast-horizon=0s"
    plant = {"format": 1, "objects": objects}
    api = ApiClient(start_cluster(*options.split(), plant=plant))
    request = {"engine": "time_warp", "workers": 5}
    paths = [submit_scenario(api, horizon="168h", planner=x, **request) for x in "ab"]
    wait_until(lambda: all(api.get_json(x)["progress"] > 0 for x in paths), 300)

    scenario = run_scenario(api, horizon="1m", planner="c", **request)

    assert scenario["execution"]["sequential_run_count"] == 1
    assert [api.get_json(path)["status"] for path in paths] == ["running"] * 2
