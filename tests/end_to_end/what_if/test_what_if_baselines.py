"""What-ifs that share recorded baselines."""

import pytest

from local_cluster import parse_time, run_twinwarp, wait_until
from support.api_contract import SECOND, ApiClient, create_reading
from support.what_if_support import run_scenario, submit_scenario, wait_for_scenario

pytestmark = pytest.mark.idle_cores

# One for each node. Of two baselines on one node, the second may be slower to wait
# for than a full run elsewhere.
REPLICATION_COUNT = 5


@pytest.fixture(scope="module")
def plant(tmp_path_factory):
    path = tmp_path_factory.mktemp("plant") / "plant.json"
    run_twinwarp("generate", "--objects", 600, "--lps", 5, "--output", path)
    return path


@pytest.fixture
def api(start_cluster, plant):
    options = ("--forecast-horizon", "10m", "--baseline-threshold", "0s")
    return ApiClient(start_cluster(*options, plant=plant))


def list_fault_sensors(api):
    return [x for x in api.get_json("/v1/sensors")["sensors"] if x["kind"] == "fault"]


def create_request(api, station_index=0, **fields):
    station = list_fault_sensors(api)[station_index]["object"]
    return {
        "horizon": "64m",
        # Otherwise the runs are repeated until the effect has settled.
        "extension": "32m",
        # The ensemble renews only the baselines of the default seed.
        "seed": 1000,
        "replications": REPLICATION_COUNT,
        "baseline": True,
        "changes": [{"object": station, "stop_for": "10m"}],
    } | fields


def get_fork_time(scenario):
    return parse_time(scenario["request"]["at"])


def check_against_full_runs(api, scenario):
    expected = run_scenario(api, **scenario["request"] | {"engine": "sequential"})
    assert expected["execution"]["differential_run_count"] == 0
    assert expected["execution"]["shared_run_count"] == 0
    assert scenario["result"] == expected["result"]


def test_later_request_shares_baselines_and_counts_after_from_itself(api):
    first = run_scenario(api, **create_request(api))
    api.cluster.wait_for_commit(get_fork_time(first) + 2 * SECOND)
    request = create_request(api, station_index=5)
    earliest_time = api.cluster.get_commit_point()
    path = submit_scenario(api, 2, **request)
    latest_time = api.cluster.get_commit_point() + SECOND // 1000
    second = wait_for_scenario(api, path)
    assert second["request"]["at"] == first["request"]["at"] == second["result"]["from"]
    after_seconds = float(second["request"]["changes"][0]["after"].removesuffix("s"))
    change_time = get_fork_time(second) + round(after_seconds * SECOND)
    assert earliest_time <= change_time <= latest_time
    assert second["execution"]["differential_run_count"] == REPLICATION_COUNT
    assert second["execution"]["shared_run_count"] == REPLICATION_COUNT
    check_against_full_runs(api, first)
    check_against_full_runs(api, second)


def test_nodes_with_two_baselines_share_both(api):
    count = 2 * REPLICATION_COUNT
    first = run_scenario(api, **create_request(api, replications=count))
    request = create_request(api, 5, replications=count, at=first["request"]["at"])
    second = run_scenario(api, **request)
    assert second["execution"]["shared_run_count"] == count
    assert second["execution"]["differential_run_count"] >= REPLICATION_COUNT
    check_against_full_runs(api, second)


def test_alternatives_share_extended_baselines(api):
    request = create_request(api, extension="10m")
    sweep = request["changes"].pop() | {"parameter": "after", "values": ["1m", "1h"]}
    scenario = run_scenario(api, sweep=sweep, **request)
    assert scenario["execution"]["shared_run_count"] == REPLICATION_COUNT
    assert scenario["execution"]["differential_run_count"] > REPLICATION_COUNT
    check_against_full_runs(api, scenario)


def test_every_use_of_a_baseline_gives_the_result_of_full_runs(api):
    fork_time = run_scenario(api, **create_request(api))["request"]["at"]
    area = api.get_json("/v1/layout")["areas"][1]
    variations = [
        {"horizon": "128m"},
        {"horizon": "30m", "sample_interval": "4m"},
        {"sample_interval": "3m"},
        {"changes": []},
        {"changes": [{"area": area, "after": "5m", "stop_for": "30m"}]},
        {"changes": [{"watch": "unknown-body"}]},
        {"replications": 1, "baseline": False},
        {"seed": 1003},
    ]
    paths = [
        submit_scenario(api, **create_request(api, index, at=fork_time, **fields))
        for index, fields in enumerate(variations)
    ]
    scenarios = [wait_for_scenario(api, path) for path in paths]
    assert scenarios[0]["execution"]["differential_run_count"] > 0
    for scenario in scenarios:
        assert scenario["request"]["at"] == fork_time
        check_against_full_runs(api, scenario)


@pytest.mark.parametrize(
    "fields", [{"at": "now"}, {"changes": [{"watch": "1"}]}, {"engine": "sequential"}]
)
def test_request_can_start_at_the_commit_point(api, fields):
    first = run_scenario(api, **create_request(api))
    api.cluster.wait_for_commit(get_fork_time(first) + 1)
    commit_point = api.cluster.get_commit_point()
    scenario = run_scenario(api, **create_request(api, **fields))
    assert get_fork_time(scenario) >= commit_point


def test_small_plant_starts_at_the_commit_point(start_cluster, plant):
    api = ApiClient(start_cluster("--forecast-horizon", "0s", plant=plant))
    first = run_scenario(api, **create_request(api))
    api.cluster.wait_for_commit(get_fork_time(first) + 1)
    second = run_scenario(api, **create_request(api))
    assert get_fork_time(second) > get_fork_time(first)


def test_live_change_replaces_baselines_and_forecast(api):
    def get_forecast_time():
        return parse_time(api.cluster.get_json("/v1/forecast")["commit_point"])

    run_scenario(api, **create_request(api))
    forecast_time = get_forecast_time()
    body = {"changes": create_request(api, station_index=9)["changes"]}
    change_time = parse_time(api.send_request("POST", "/v1/changes", body).json["time"])
    api.cluster.wait_for_commit(change_time)
    assert get_fork_time(run_scenario(api, **create_request(api))) >= change_time
    wait_until(lambda: get_forecast_time() >= change_time)
    # The periodic refresh is due after about 50 s.
    assert get_forecast_time() < forecast_time + 40 * SECOND


def test_new_fault_concerns_only_requests_that_select_its_object(api):
    first = run_scenario(api, **create_request(api))
    fault_time = api.cluster.get_commit_point() + 5 * SECOND
    reading = create_reading(list_fault_sensors(api)[3]["name"], fault_time, 1)
    assert api.post_readings([reading]).status == 200
    api.cluster.wait_for_commit(fault_time)
    unaffected = run_scenario(api, **create_request(api, station_index=7))
    assert get_fork_time(unaffected) == get_fork_time(first)
    affected = run_scenario(api, **create_request(api, station_index=3))
    assert get_fork_time(affected) >= fault_time
    repeated = run_scenario(api, **create_request(api, station_index=3))
    assert get_fork_time(repeated) == get_fork_time(affected)


def wait_for_replicated_forecast(api):
    def get_replicated_forecast():
        result = api.cluster.get_json("/v1/forecast")["result"]
        return result["replication_count"] >= REPLICATION_COUNT and result

    return wait_until(get_replicated_forecast)


def test_ensemble_serves_single_runs_of_the_default_seed(api):
    # Its baselines are too short for the request.
    wait_for_replicated_forecast(api)
    request = create_request(api, replications=1, baseline=False)
    del request["seed"]

    def run_differential_scenario():
        scenario = run_scenario(api, **request)
        return scenario["execution"]["differential_run_count"] == 1 and scenario

    check_against_full_runs(api, wait_until(run_differential_scenario))


def test_replications_of_the_forecast_serve_as_baselines(api):
    fork_time = wait_for_replicated_forecast(api)["from"]
    api.cluster.wait_for_commit(parse_time(fork_time) + 1)
    request = create_request(api, horizon="10m")
    del request["seed"]
    scenario = run_scenario(api, **request)
    assert scenario["request"]["at"] == fork_time
    assert scenario["execution"]["differential_run_count"] == REPLICATION_COUNT
    check_against_full_runs(api, scenario)


def test_lost_node_costs_only_its_baselines(api):
    fork_time = run_scenario(api, **create_request(api))["request"]["at"]
    api.cluster.kill_node(2)
    scenario = run_scenario(api, **create_request(api, station_index=4, at=fork_time))
    assert scenario["execution"]["shared_run_count"] == REPLICATION_COUNT
    assert scenario["execution"]["differential_run_count"] >= REPLICATION_COUNT - 2
    check_against_full_runs(api, scenario)


def test_idle_nodes_copy_a_baseline_in_demand(start_cluster, plant):
    options = ("--forecast-horizon", "0s", "--baseline-threshold", "0s")
    api = ApiClient(start_cluster(*options, plant=plant))
    empty_cache_line = b"twinwarp_scenario_baselines 0\n"

    def count_nodes_with_baselines():
        return sum(
            empty_cache_line not in api.send_request("GET", "/metrics", None, node).body
            for node in range(5)
        )

    request = create_request(api, horizon="8h", replications=2, extension="0s")
    station = request.pop("changes")[0]["object"]
    request["at"] = run_scenario(api, **request)["request"]["at"]
    wait_until(lambda: count_nodes_with_baselines() == 2)
    # Each request then queues 16 short runs for each baseline at once.
    values = [f"{count}m" for count in range(1, 17)]
    request["sweep"] = {"object": station, "parameter": "stop_for", "values": values}
    scenarios = []

    def has_copy_after_request():
        scenarios.append(run_scenario(api, **request))
        return count_nodes_with_baselines() > 2

    wait_until(has_copy_after_request)
    check_against_full_runs(api, scenarios[-1])
