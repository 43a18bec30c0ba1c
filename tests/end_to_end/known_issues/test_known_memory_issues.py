"""Requests that take a node beyond its memory_budget."""

import contextlib
import os

import pytest

from end_to_end.known_issues.plants import commit_request, create_parallel_lines
from local_cluster import read_peak_memory_mib
from support.known_issues import check_promise, timing_dependent_failure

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
        check_promise(growth_mib <= BUDGET_MIB, f"{growth_mib=}")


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
