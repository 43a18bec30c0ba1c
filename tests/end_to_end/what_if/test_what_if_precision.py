"""A what-if with a precision has the shortest prefix of the seeds that meets it."""

import pytest

from end_to_end.known_issues.plants import get_start_time
from local_cluster import REPOSITORY, run_twinwarp
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": "weld"},
        {"name": "weld", "type": "station", "next": "out"}
        | {"cycle_time": "exponential 60s"},
        {"name": "out", "type": "sink"},
    ],
}
STOP = [{"object": "weld", "stop_for": "30m"}]


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(
        start_module_cluster("--forecast-horizon=0s", plant=PLANT)
    )


def get_widest_half_width(result):
    estimates = []
    for alternative in result.get("alternatives", [result]):
        estimates.append(alternative["plant"]["job_count"])
        if "extension" in alternative:
            estimates.append(alternative["extension"]["overall"]["plant"]["job_count"])
    estimates = [x.get("difference", x) for x in estimates]
    return max(x["high"] - x["mean"] for x in estimates)


@pytest.mark.parametrize(
    "fields, half_width",
    [
        ({}, 6),
        ({"baseline": True, "changes": STOP, "extension": "0s"}, 3),
        ({"alternatives": [{}, {"changes": STOP}], "extension": "1h"}, 3),
    ],
)
def test_result_is_that_of_the_shortest_prefix(api, fields, half_width):
    precision = {"kpi": "job_count", "half_width": half_width}
    scenario = run_scenario(
        api, horizon="2h", seed=1, replications=100, precision=precision, **fields
    )
    count, request = scenario["result"]["replication_count"], scenario["request"]
    assert 5 < count < 100 and request.pop("precision") == precision

    def run_prefix(length):
        return run_scenario(api, **request | {"replications": length})["result"]

    assert run_prefix(count) == scenario["result"]
    assert get_widest_half_width(scenario["result"]) <= half_width
    for length in range(5, count):
        assert get_widest_half_width(run_prefix(length)) > half_width


@pytest.mark.parametrize(
    "precision, expected_count",
    [("job_count=1000", 5), ("job_count=0.01", 30), ("first_pass_yield=1", 30)],
)
def test_count_is_from_five_to_the_maximum(api, precision, expected_count):
    process = run_twinwarp(
        "what-if", "--url", api.cluster.urls[0], "--precision", precision
    )
    assert f"replications: {expected_count} of at most 30" in process.stdout


def test_default_extension_is_that_of_the_final_count(start_cluster):
    plant = REPOSITORY / "examples/repair-crews.json"
    options = "--forecast-horizon=0s", "--initial-downtime=6h", "--seed=1"
    api = ApiClient(start_cluster(*options, plant=plant, node_count=1))
    fork_time = get_start_time(api) + 5 * 3600 * SECOND
    api.cluster.wait_for_commit(fork_time)
    change = {"object": "weld", "stop_for": "60m", "after": "50m"}
    request = {"at": fork_time, "horizon": "2h", "baseline": True, "changes": [change]}
    precision = {"kpi": "job_count", "half_width": 7}
    for seed in (300, 400, 500):
        scenario = run_scenario(api, seed=seed, precision=precision, **request)

        result = scenario["result"]
        count = result["replication_count"]
        assert get_widest_half_width(result) <= 7 or count == 30
        fixed = run_scenario(api, seed=seed, replications=count, **request)
        assert result == fixed["result"], seed
        assert result == run_scenario(api, **scenario["request"])["result"]
