"""No what-if stops a node, exhausts its memory or delays its readings."""

import copy
import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from end_to_end.api.test_api_limits import (
    MEBIBYTE,
    check_peak_memory,
    get_peak_memory_bytes,
)
from local_cluster import REPOSITORY, parse_time, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario, submit_scenario, wait_for_scenario

pytestmark = pytest.mark.idle_cores

CAR_PLANT = REPOSITORY / "examples" / "car-plant.json"


def create_lines(line_count):
    objects = []
    for line in range(line_count):
        names = [f"{name}-{line}" for name in ("in", "rack", "cell", "out")]
        fields = [
            {"type": "source", "next": [names[1]]},
            {"type": "buffer", "capacity": 5, "next": [names[2]]},
            {"type": "station", "cycle_time": "55s", "next": [names[3]]},
            {"type": "sink"},
        ]
        for name, entry in zip(names, fields):
            objects.append({"name": name, "area": f"line-{line}", **entry})
    return {"format": 1, "objects": objects}


@pytest.fixture
def start_api(start_cluster, tmp_path):
    def start_with_plant(plant, *options):
        path = tmp_path / "plant.json"
        path.write_text(json.dumps(plant))
        return ApiClient(
            start_cluster("--forecast-horizon", "0s", *options, plant=path)
        )

    return start_with_plant


def test_watch_with_a_sink_that_only_the_edited_plant_has(start_api):
    weld = {"name": "weld", "type": "station", "cycle_time": "50s", "next": ["queue"]}
    queue = {"name": "queue", "type": "buffer", "capacity": 5, "next": ["weld"]}
    plant = {"format": 1, "objects": [weld, {**queue, "initial_parts": 2}]}
    edited = copy.deepcopy(plant)
    edited["objects"][0]["next"] = ["out", "queue"]
    edited["objects"].append({"name": "out", "type": "sink"})

    scenario = run_scenario(
        start_api(plant),
        horizon="1h",
        baseline=True,
        plant=edited,
        changes=[{"watch": "P1-0"}],
    )

    [departure] = scenario["result"]["departures"]
    assert (departure["probability"], departure["baseline"]["probability"]) == (1, 0)


def test_run_that_outgrows_the_memory_budget_fails(start_api):
    plant = create_lines(4)
    for index, entry in enumerate(plant["objects"]):
        entry["lp"] = index // 8
    api = start_api(plant, "--memory-budget", "128MiB")

    def set_capacity(capacity):
        return [
            {"type": "source", "set": {"interval": "20ms"}},
            {"type": "buffer", "set": {"capacity": capacity}},
        ]

    for engine in ("sequential", "time_warp"):
        path = submit_scenario(
            api, horizon="8h", engine=engine, changes=set_capacity(1_000_000)
        )
        wait_until(
            lambda: api.cluster.get_json(path)["status"] not in ("queued", "running"),
            timeout=300,
        )
        assert api.get_json(path).get("error", {}).get("code") == "too_large"
    run_scenario(api, horizon="10m", changes=set_capacity(10_000))


def test_run_that_outgrows_one_node_continues_on_several(start_api):
    plant = create_lines(4)
    for index, entry in enumerate(plant["objects"]):
        entry["lp"] = index // 4
    api = start_api(plant, "--memory-budget", "128MiB")
    changes = [
        {"type": "source", "set": {"interval": "100ms"}},
        {"type": "buffer", "set": {"capacity": 90_000}},
    ]

    scenario = run_scenario(api, horizon="24h", replications=2, changes=changes)

    assert scenario["execution"]["worker_count"] > 1


def test_results_of_one_planner_leave_memory_for_another(start_api):
    # Each result takes 29 MiB of the 64 MiB for results.
    api = start_api(create_lines(80), "--memory-budget", "128MiB")
    request = {
        "horizon": "16h",
        "sample_interval": "8m",
        "replications": 200,
        "changes": [{"type": "station", "set": {"cycle_time": "1s"}}],
    }
    paths = [submit_scenario(api, planner="a", **request) for _ in range(2)]

    def list_statuses():
        return [api.cluster.get_json(path)["status"] for path in paths]

    wait_until(lambda: list_statuses() == ["running"] * 2)
    run_scenario(api, planner="b", horizon="2m", sample_interval="1s", replications=2)

    assert list_statuses() == ["running"] * 2


def test_area_that_only_the_edited_plant_has_can_be_selected(start_api):
    api = start_api(create_lines(1))
    path = submit_scenario(api, horizon="1h", plant=create_lines(2))
    wait_for_scenario(api, path)

    series = api.get_json(path + "?area=line-1")["result"]["series"]

    assert series["area"] == "line-1"
    assert api.send_request("GET", path + "?area=line-2").status == 400


def test_result_beyond_the_memory_budget_is_refused(start_api):
    api = start_api(create_lines(200))
    sweep = {"type": "buffer", "parameter": "capacity", "values": [*range(1, 17)]}
    request = {"horizon": "1m", "extension": "1m", "replications": 200, "sweep": sweep}

    response = api.send_request("POST", "/v1/scenarios", request)

    assert response.status == 429
    assert "the result needs" in response.json["error"]["message"]


def test_long_extension_records_no_finely_sampled_baseline(start_api):
    api = start_api(create_lines(1), "--baseline-threshold", "0s")
    request = {"at": "now", "horizon": "1m", "sample_interval": "1s", "baseline": True}

    shared_run_counts = [
        run_scenario(api, extension=extension, **request)["execution"][
            "shared_run_count"
        ]
        for extension in ("1m", "1h")
    ]

    assert shared_run_counts == [2, 0]


def test_readings_do_not_wait_for_the_validation_of_what_ifs(start_cluster):
    cluster = start_cluster("--forecast-horizon", "0s", plant=CAR_PLANT)
    request = {
        "horizon": "1h",
        "changes": [{"type": "robot", "stop_for": "1m"}] * 1500,
        "alternatives": [{"name": str(index)} for index in range(16)],
    }
    latencies = []
    with ThreadPoolExecutor() as executor:
        submissions = [
            executor.submit(
                cluster.send_request, "POST", "/v1/scenarios", request, timeout=300
            )
            for _ in range(2)
        ]
        while not any(submission.done() for submission in submissions):
            start_time = time.monotonic()
            cluster.send_request(
                "POST", "/api/v2/write", b"floor-1.fault value=0", timeout=300
            )
            latencies.append(time.monotonic() - start_time)

    # A write that waits for a validation thread takes nearly the whole time.
    assert max(latencies) < 0.9 * sum(latencies)


def test_scheduler_that_missed_an_edit_stores_no_result(start_api):
    api = start_api(create_lines(1), "--scenario-threads", 1)
    cluster = api.cluster
    for line_count in (2, 3):
        wait_until(lambda: cluster.get_json("/v1/status")["healthy"], timeout=120)
        scheduler = 3 if cluster.get_json("/v1/status")["coordinator"] == 4 else 4
        cluster.signal_node(scheduler, signal.SIGSTOP)
        edit = cluster.send_until_decided("POST", "/v1/plant", create_lines(line_count))
        cluster.wait_for_commit(parse_time(edit.json["after"]) + 1)
        request = {
            "at": cluster.get_commit_point(),
            "horizon": "8h",
            "replications": 20,
            "plant": create_lines(8),
        }
        responses = [
            cluster.send_until_decided("POST", "/v1/scenarios", request)
            for _ in range(30)
        ]
        cluster.signal_node(scheduler, signal.SIGCONT)

        results = [
            wait_for_scenario(api, f"/v1/scenarios/{response.json['id']}")["result"]
            for response in responses
        ]
        assert all(result == results[0] for result in results)


def test_forecast_is_renewed_after_a_short_catch_up(start_cluster, tmp_path):
    path = tmp_path / "plant.json"
    path.write_text(json.dumps(create_lines(1)))
    start_time = time.time_ns()
    cluster = start_cluster("--initial-downtime", "10h", plant=path)

    # The regular renewal is due after 50 s.
    wait_until(
        lambda: parse_time(cluster.get_json("/v1/forecast")["commit_point"])
        > start_time - 60 * SECOND,
        timeout=35,
    )


def test_forecast_does_not_answer_for_the_time_after_a_pending_edit(
    start_cluster, tmp_path
):
    plant = create_lines(1)
    plant["sensors"] = [{"name": "current", "object": "cell-0", "kind": "analog"}]
    path = tmp_path / "plant.json"
    path.write_text(json.dumps(plant))
    cluster = start_cluster(plant=path)
    cluster.get_json("/v1/forecast")
    # The edit takes effect after this reading.
    reading = {"sensor": "current", "time": time.time_ns() + 5 * SECOND, "value": 1}
    cluster.send_until_decided("POST", "/v1/readings", {"readings": [reading]})
    plant["objects"][2]["cycle_time"] = "6m"
    edit = cluster.send_until_decided("POST", "/v1/plant", plant)

    def count_shipped(hours):
        at = parse_time(edit.json["after"]) + hours * 3600 * SECOND
        return cluster.get_json(f"/v1/summary?consistency=speculative&at={at}")[
            "parts"
        ]["shipped"]

    assert count_shipped(2) - count_shipped(1) == 10


def test_changeovers_of_an_edited_plant_take_little_memory(start_api):
    api = start_api(create_lines(1))
    plant = {**create_lines(1500), "variants": {f"v{index}": 1 for index in range(200)}}
    for entry in plant["objects"][2::4]:
        entry["changeover"] = {"by": "variant", "time": "1s"}
    for entry in plant["objects"]:
        entry["area"] = "line-0"
    initial_bytes = get_peak_memory_bytes(api.cluster)
    run_scenario(api, horizon="1m", plant=plant)

    # A full matrix for each station would take 460 MiB.
    check_peak_memory(api.cluster, initial_bytes + 400 * MEBIBYTE)


def test_distributed_runs_leave_memory_for_the_forecast(start_cluster):
    # Two Time Warp runs reserve all but 0.2 MiB of the 64.5 MiB for runs.
    options = ("--memory-budget", "172MiB", "--scenario-threads", 1)
    api = ApiClient(start_cluster(*options, "--forecast-horizon", "1m"))
    cluster = api.cluster
    cluster.get_json("/v1/forecast")
    request = {"horizon": "168h", "engine": "time_warp", "workers": 5}
    paths = [submit_scenario(api, planner=name, **request) for name in "ab"]
    wait_until(lambda: all(cluster.get_json(path)["progress"] > 0 for path in paths))

    change = {
        "object": api.get_json("/v1/sensors")["sensors"][0]["object"],
        "stop_for": "1m",
    }
    response = cluster.send_until_decided("POST", "/v1/changes", {"changes": [change]})
    change_time = parse_time(response.json["time"])
    wait_until(
        lambda: parse_time(cluster.get_json("/v1/forecast")["commit_point"])
        >= change_time,
        timeout=300,
    )

    assert [cluster.get_json(path)["status"] for path in paths] == ["running"] * 2


def test_forecast_record_and_csv_are_labeled_speculative(start_api):
    api = start_api(create_lines(1))
    scenario = run_scenario(api, horizon="1m")

    response = api.send_request("GET", f"/v1/scenarios/{scenario['id']}/csv")

    assert response.headers["Twinwarp-Consistency"] == "speculative"
    assert api.get_json("/v1/forecast/record")["consistency"] == "speculative"
