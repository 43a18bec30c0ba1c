"""A request reserves its memory first, or is refused."""

import contextlib
import http.client
import os
from urllib.parse import urlsplit

import pytest

from end_to_end.known_issues.conftest import start_api
from end_to_end.known_issues.plants import (
    commit_request,
    create_line,
    create_parallel_lines,
    create_plant,
    create_station,
    get_start_time,
)
from local_cluster import read_peak_memory_mib, wait_until
from support.api_contract import LINE_PLANT, MILLISECOND, SECOND, check_error
from support.what_if_support import run_scenario

__all__ = ["start_api"]
pytestmark = pytest.mark.idle_cores

BUDGET_MIB = 64
BUDGET_OPTION = f"--memory-budget={BUDGET_MIB}MiB"


@contextlib.contextmanager
def check_memory_growth(api):
    process_id = api.cluster.nodes[0]["process_group"]
    initial_mib = read_peak_memory_mib(process_id)
    yield
    growth_mib = read_peak_memory_mib(process_id) - initial_mib
    # A sanitizer's own memory exceeds any budget.
    if "TWINWARP_IS_SANITIZED" not in os.environ:
        assert growth_mib <= BUDGET_MIB


@pytest.mark.parametrize("path", ["/v1/kpis", "/v1/losses"])
def test_query_across_edits_stays_within_the_budget(start_api, path):
    plant = create_parallel_lines(5000)
    for index, entry in enumerate(plant["objects"]):
        entry["lp"] = index // 3 % 4
    api = start_api(plant, BUDGET_OPTION, "--lateness=0s")
    for index in range(20):
        plant["sensors"].append({"name": f"a{index}", "kind": "analog", "object": "s0"})
        commit_request(api, "/v1/plant", plant)
    api.cluster.stop()
    api.cluster.start()
    with check_memory_growth(api):
        api.cluster.get_json(path)


@pytest.mark.parametrize(
    "path, fields", [("/v1/scenarios", {"horizon": "1m"}), ("/v1/changes", {})]
)
def test_too_many_change_values_are_refused_at_once(start_api, path, fields):
    api = start_api(create_parallel_lines(2000), BUDGET_OPTION)
    request = {"changes": [{"type": "station", "stop_for": "1s"}] * 950, **fields}
    with check_memory_growth(api):
        response = api.send_request("POST", path, request)
    check_error(response, 429, "limit_exceeded", "1900000 single values")


def test_what_if_with_many_wide_changes_stays_within_the_budget(start_api):
    api = start_api(create_parallel_lines(1000), BUDGET_OPTION)
    changes = [{"type": "station", "stop_for": "1s"}] * 900
    with check_memory_growth(api):
        request = {"horizon": "1m", "changes": changes}
        response = api.send_request("POST", "/v1/scenarios", request)
        check_error(response, 429, "limit_exceeded", "900000 single values")
        run_scenario(api, horizon="1m", changes=changes[:5])


def test_runs_whose_changes_fit_only_one_at_a_time_stay_within_the_budget(start_api):
    api = start_api(create_parallel_lines(1000), BUDGET_OPTION, "--scenario-threads=8")
    changes = [{"type": "station", "stop_for": "1s"}] * 50
    with check_memory_growth(api):
        run_scenario(api, horizon="1m", changes=changes, replications=8)


def test_concurrent_trends_stay_within_the_budget(start_api):
    api = start_api(LINE_PLANT, BUDGET_OPTION)
    start = get_start_time(api)
    api.cluster.wait_for_commit(start + SECOND)
    path = f"/v1/sensors/seal.flow/trend?from={start}&to={start + SECOND}&step=100us"
    address = urlsplit(api.cluster.url).netloc
    with check_memory_growth(api), contextlib.ExitStack() as cleanup:
        connections = [
            http.client.HTTPConnection(address, timeout=120) for _ in range(400)
        ]
        for connection in connections:
            cleanup.callback(connection.close)
            connection.connect()
        for connection in connections:
            connection.request("GET", path)
        for connection in connections:
            assert connection.getresponse().status in (200, 503)


def test_idle_node_answers_40000_station_rows(start_api):
    stations = [create_station(f"s{index}", "60s") for index in range(1000)]
    api = start_api(create_plant(create_line(*stations)))
    start = get_start_time(api)
    end = start + 40 * MILLISECOND
    api.cluster.wait_for_commit(end)
    path = f"/v1/kpis/stations?from={start}&to={end}&step=1ms"

    def request_rows():
        response = api.cluster.send_request("GET", path)
        is_decided = response.status == 200 or b"in progress have" in response.body
        return is_decided and response

    response = wait_until(request_rows)
    assert response.status == 200, response.body
    assert len(response.json["rows"]) == 40_000
