"""What-ifs and the rolling forecast while nodes fail."""

import signal

import pytest

from local_cluster import run_twinwarp, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario, submit_scenario, wait_for_scenario

pytestmark = [pytest.mark.idle_cores, pytest.mark.long_running]


def find_scheduler(cluster):
    return 3 if cluster.get_json("/v1/status")["coordinator"] == 4 else 4


def start_distributed_scenario(api):
    """Returns the path of a run that is in progress on every node."""
    path = submit_scenario(api, horizon="36h", engine="time_warp", workers=5)
    wait_until(lambda: api.cluster.get_json(path)["progress"] > 0)
    return path


def check_against_sequential_engine(api, scenario):
    request = scenario["request"] | {"engine": "sequential"}
    del request["workers"]
    assert run_scenario(api, **request)["result"] == scenario["result"]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.parametrize("loses_scheduler", [False, True])
def test_scenario_that_loses_nodes_has_the_same_result(
    start_cluster, signal_number, loses_scheduler
):
    api = ApiClient(start_cluster("--forecast-horizon", "0s"))
    nodes = [2, find_scheduler(api.cluster)] if loses_scheduler else [2]
    path = start_distributed_scenario(api)
    for node in nodes:
        api.cluster.signal_node(node, signal_number)
    scenario = wait_for_scenario(api, path)
    assert scenario["execution"]["worker_count"] < 5
    check_against_sequential_engine(api, scenario)
    if signal_number == signal.SIGSTOP:
        for node in nodes:
            api.cluster.signal_node(node, signal.SIGCONT)
        path = f"/v1/scenarios/{scenario['id']}"
        wait_until(lambda: api.cluster.get_json("/v1/status")["healthy"])
        assert api.get_json(path, node=nodes[-1])["result"] == scenario["result"]


def kill_scheduler_during_replications(api):
    """Returns the scenario's path, and its lowest replication count after the kill."""
    request = {"horizon": "2h", "sample_interval": "2h", "replications": 60}
    path = submit_scenario(api, engine="sequential", **request)
    counts = []

    def count_replications():
        result = api.cluster.get_json(path)["result"]
        counts.append(result["replication_count"] if result else 0)
        return counts[-1]

    wait_until(lambda: count_replications() >= 20, timeout=300)
    api.cluster.kill_node(find_scheduler(api.cluster))
    counts.clear()
    wait_until(lambda: count_replications() == 60, timeout=300)
    return path, min(counts)


def test_new_scheduler_continues_after_the_saved_replications(start_cluster):
    # If all replications finish before the kill, no fault has been injected.
    for _ in range(4):
        api = ApiClient(start_cluster("--forecast-horizon", "0s"))
        path, lowest_count = kill_scheduler_during_replications(api)
        if lowest_count < 60:
            break
    assert 0 < lowest_count < 60
    scenario = wait_for_scenario(api, path)
    assert run_scenario(api, **scenario["request"])["result"] == scenario["result"]


def test_partial_result_names_the_seeds_of_its_runs(start_cluster):
    api = ApiClient(start_cluster("--forecast-horizon", "0s"))
    path = submit_scenario(api, engine="sequential", horizon="20m", replications=60)
    api.cluster.signal_node(2, signal.SIGSTOP)
    partial_runs = []

    def is_done():
        scenario = api.cluster.get_json(path)
        if scenario["result"]:
            partial_runs.append(scenario["result"]["runs"])
        return scenario["status"] == "done"

    wait_until(is_done, timeout=300)
    api.cluster.signal_node(2, signal.SIGCONT)
    scenario = wait_for_scenario(api, path)
    expected = run_scenario(api, **scenario["request"])["result"]
    assert scenario["result"] == expected
    for runs in partial_runs:
        assert runs == [run for run in expected["runs"] if run in runs]


def test_records_survive_a_crash_of_all_nodes_and_two_lost_disks(start_cluster):
    api = ApiClient(start_cluster("--forecast-horizon", "0s"))
    finished = run_scenario(api, horizon="10m", replications=2)
    path = start_distributed_scenario(api)
    for node in range(5):
        api.cluster.kill_node(node)
    api.cluster.erase_node_disk(3)
    api.cluster.erase_node_disk(4)
    api.cluster.start()
    for node in range(5):
        assert api.get_json(f"/v1/scenarios/{finished['id']}", node=node) == finished
    check_against_sequential_engine(api, wait_for_scenario(api, path))


def test_distributed_forecast_is_recomputed_after_a_node_fails(start_cluster, tmp_path):
    plant = tmp_path / "plant.json"
    run_twinwarp("generate", "--objects", 12000, "--lps", 20, "--output", plant)
    api = ApiClient(start_cluster("--forecast-horizon", "20m", plant=plant))
    name = api.get_json("/v1/sensors")["sensors"][-1]["object"]

    def read_future_state():
        time = api.cluster.get_commit_point() + 600 * SECOND
        query = {"consistency": "speculative", "at": time}
        assert api.get_json(f"/v1/objects/{name}", **query)["state"]["name"] == name
        return api.get_json("/v1/summary", **query)

    before = read_future_state()
    # The forecast prefers the nodes with the highest indexes.
    api.cluster.kill_node(3)
    wait_until(lambda: read_future_state()["commit_point"] > before["commit_point"])
    parts = read_future_state()["parts"]
    assert parts["entered"] == sum(parts[name] for name in parts.keys() - {"entered"})
