"""Requests that take a node beyond its memory_budget."""

import contextlib
import http.client
from urllib.parse import urlsplit

import pytest

from end_to_end.known_issues.plants import commit_request, get_start_time
from end_to_end.known_issues.test_known_what_if_issues import create_parallel_lines
from local_cluster import read_peak_memory_mib
from support.api_contract import LINE_PLANT, SECOND
from support.known_issues import (
    check_promise,
    expected_failure,
    timing_dependent_failure,
)
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

BUDGET_MIB = 64
BUDGET_OPTION = f"--memory-budget={BUDGET_MIB}MiB"


@contextlib.contextmanager
def check_memory_growth(api):
    process_id = api.cluster.nodes[0]["process_group"]
    initial_mib = read_peak_memory_mib(process_id)
    yield
    growth_mib = read_peak_memory_mib(process_id) - initial_mib
    check_promise(growth_mib <= BUDGET_MIB, f"{growth_mib=}")


# Known issue: Some requests take a node beyond `memory_budget`.
@expected_failure
def test_what_if_with_many_wide_changes_stays_within_the_budget(start_api):
    api = start_api(create_parallel_lines(1000), BUDGET_OPTION)
    changes = [{"type": "station", "stop_for": "1s"}] * 900
    with check_memory_growth(api):
        run_scenario(api, horizon="1m", changes=changes)


# Known issue: Some requests take a node beyond `memory_budget`.
@timing_dependent_failure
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


# Known issue: Some requests take a node beyond `memory_budget`.
@timing_dependent_failure
def test_kpis_across_edits_stay_within_the_budget(start_api):
    plant = create_parallel_lines(5000)
    api = start_api(plant, BUDGET_OPTION, "--lateness=0s")
    for index in range(20):
        plant["sensors"].append({"name": f"a{index}", "kind": "analog", "object": "s0"})
        commit_request(api, "/v1/plant", plant)
    api.cluster.stop()
    api.cluster.start()
    with check_memory_growth(api):
        api.cluster.get_json("/v1/kpis")
