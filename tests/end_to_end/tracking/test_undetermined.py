"""The truth is within the bounds of each value that the sensors do not determine."""

import json
import statistics
from collections import Counter

import pytest

import tracking_accuracy as accuracy
import tracking_convergence as convergence
from ground_truth.objects import Deviations
from ground_truth.readings import Sampling, list_readings
from ground_truth.simulation import GroundTruth
from ground_truth.situations import HOUR
from local_cluster import wait_until
from support.api_contract import ApiClient
from support.what_if_support import run_scenario


def create_sensor(name, kind):
    return {"name": f"{name}.{kind}", "object": name, "kind": kind}


def create_store_plant(initial_count, seal_time="60s"):
    failures = {"mtbf": "exponential 100m", "mttr": "exponential 20m"}
    objects = [
        {"name": "source", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "next": ["store"], "cycle_time": "60s"}
        | failures,
        {"name": "store", "type": "buffer", "next": ["seal"], "capacity": 600}
        | {"initial_parts": initial_count},
        {"name": "seal", "type": "station", "next": ["sink"], "cycle_time": seal_time}
        | failures,
        {"name": "sink", "type": "sink"},
    ]
    sensors = [create_sensor(name, "counter") for name in ("weld", "seal")]
    return {"format": 1, "objects": objects, "sensors": sensors}


def replay_truth(plant, truth, directory):
    series = {
        x["name"]: list_readings(truth, x, Sampling.EDGES) for x in plant["sensors"]
    }
    arguments = (directory, 0, 4 * HOUR, ["--forecast-replications=100"])
    return list(accuracy.simulate_readings(plant, truth, series, *arguments))


def check_bounds(true_samples, twin_samples):
    """Returns the last sample's entries."""
    for sample, twin in zip(true_samples, twin_samples, strict=True):
        part_counts = Counter(sample["locations"].values())
        entries = twin["kpis"]["undetermined"]
        for entry in entries:
            count = sum(part_counts[name] for name in entry["objects"])
            if entry["quantity"] == "job_count":
                count = sample["job_count"]
            assert entry["min"] <= count <= entry["max"], entry
    return entries


def compute_forecast_mean(samples):
    return statistics.mean(x for y in samples[2:] for x in y["forecast_job_counts"])


@pytest.mark.parametrize("seal_time", ["50s", "60s", "75s"])
@pytest.mark.parametrize("initial_count", [14, 300])
def test_counters_bound_the_content_of_a_store(initial_count, seal_time, tmp_path):
    actual = create_store_plant(initial_count, seal_time)
    truth = GroundTruth(actual, 7, 24 * HOUR, Deviations(1, 1, 0))
    samples = truth.sample_run(4 * HOUR)

    twins = replay_truth(create_store_plant(0, seal_time), truth, tmp_path)

    (entry,) = check_bounds(map(vars, samples), twins)
    assert (entry["quantity"], entry["objects"]) == ("part_count", ["store"])
    net_flow = len(truth.objects["store"].parts) - initial_count
    assert entry["max"] - entry["min"] <= 600 - abs(net_flow) + 10


def test_level_determines_the_content_and_the_forecast(tmp_path):
    actual, modeled = create_store_plant(300), create_store_plant(0)
    modeled["sensors"].append(create_sensor("store", "count"))
    truth = GroundTruth(actual, 7, 24 * HOUR, Deviations(1, 1, 0))
    truth.sample_run(24 * HOUR)

    twins = replay_truth(modeled, truth, tmp_path)

    assert not any(x["kpis"]["undetermined"] for x in twins)
    expected = compute_forecast_mean(replay_truth(actual, truth, tmp_path))
    assert compute_forecast_mean(twins) == pytest.approx(expected, rel=0.02)


def score_case(plant_name, case, seed, directory):
    """Returns the errors that have targets, and the last undetermined entries."""
    plant = accuracy.load_plant(plant_name)
    (scores,) = convergence.score_situation(plant, 24, directory, [case], seed)
    # All sensors have bad quality after these.
    sample_count = 24 * HOUR // convergence.SAMPLE_INTERVAL

    def load_samples(name):
        lines = (directory / f"{case}-{seed}" / name).read_text().splitlines()
        return map(json.loads, lines[:sample_count])

    entries = check_bounds(*map(load_samples, ["true-samples.jsonl", "samples.jsonl"]))
    return {metric: abs(scores[metric]) for metric in case.get_targets()}, entries


@pytest.mark.parametrize("seed", [61, 62])
@pytest.mark.parametrize(
    "plant_name, sensor_set, situation, limit, object_name",
    [
        (
            "counted-line",
            "line-counters+levels",
            "overtime",
            {convergence.WIP_ERROR: 6},
            "paint-inspection-exit",
        ),
        # No gate follows its final repair loop.
        (
            "inspection",
            "line-counters",
            "none",
            {convergence.OUTPUT_ERROR: 2},
            "assembly-hall",
        ),
    ],
)
def test_sparse_sensors_give_bounds(
    plant_name, sensor_set, situation, limit, object_name, seed, tmp_path
):
    case = convergence.Case(sensor_set, situation=situation)

    errors, entries = score_case(plant_name, case, seed, tmp_path)

    assert any(object_name in entry["objects"] for entry in entries)
    assert all(errors[x] <= y for x, y in (case.get_targets() | limit).items()), errors


@pytest.mark.parametrize("seed", [61, 62])
@pytest.mark.parametrize(
    "plant_name, sensor_set, situation",
    [
        ("counted-line", "line-counters+levels+conveyor-levels", "overtime"),
        ("inspection", "line-counters+levels+conveyor-levels+verdicts", "none"),
    ],
)
def test_sensors_at_the_listed_objects_meet_the_targets(
    plant_name, sensor_set, situation, seed, tmp_path
):
    case = convergence.Case(sensor_set, situation=situation)

    errors, entries = score_case(plant_name, case, seed, tmp_path)

    assert entries == []
    assert all(errors[x] <= y for x, y in case.get_targets().items()), errors


@pytest.mark.idle_cores
def test_kpis_and_forecast_of_a_cluster_list_the_store(start_module_cluster):
    cluster = start_module_cluster("--forecast-horizon=3s", plant=create_store_plant(0))
    api = ApiClient(cluster)
    wait_until(lambda: api.send_request("GET", "/v1/forecast").status == 200)
    expected = {"quantity": "part_count", "objects": ["store"], "object_count": 1}
    scenario_path = f"/v1/scenarios/{run_scenario(api, horizon='1m')['id']}"
    for path in ("/v1/kpis", "/v1/forecast", scenario_path):
        answer = api.get_json(path)
        assert answer["undetermined"] == [expected | {"min": 0, "max": 600}]
        assert answer["undetermined_count"] == 1
