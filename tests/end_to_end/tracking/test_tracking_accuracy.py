"""The twin against an independent simulation, and the scoring itself."""

import json
import statistics
import subprocess
import sys

import pytest

import tracking_accuracy as accuracy
import tracking_convergence as convergence
from ground_truth.objects import Deviations
from ground_truth.readings import Sampling, list_readings
from ground_truth.simulation import GroundTruth
from local_cluster import REPOSITORY, run_twinwarp, run_twinwarp_json

HOUR = 3600
NO_DEVIATIONS = Deviations(1, 1, 0)
PLANT = json.loads(accuracy.EXAMPLE_PLANT.read_text())
# Without random times, the ground truth and the model must be identical.
CONSTANT_PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "area": "body", "next": ["weld"]},
        {"name": "weld", "type": "station", "area": "body", "next": ["belt"]}
        | {"cycle_time": "50.01s"},
        {"name": "belt", "type": "conveyor", "area": "body", "next": ["a", "b"]}
        | {"capacity": 5, "travel_time": "70s"},
        {"name": "a", "type": "station", "next": ["out"], "cycle_time": "101.3s"},
        {"name": "b", "type": "station", "next": ["out"], "cycle_time": "113.7s"},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "in.body", "object": "in", "kind": "body_id"}],
}


def score_without_sensors(deviations, directory):
    truth = GroundTruth(CONSTANT_PLANT, 1, 12 * HOUR, deviations)
    samples = truth.sample_run(accuracy.SAMPLE_INTERVAL)
    case = accuracy.Case("none")
    twin_samples = accuracy.run_twin(CONSTANT_PLANT, truth, case, directory)
    return accuracy.score_twin(CONSTANT_PLANT, truth, samples, twin_samples)


def test_example_plant_is_the_output_of_its_script():
    script = REPOSITORY / "examples/generate_car_plant.py"
    output = subprocess.check_output([sys.executable, script], text=True)
    assert output == accuracy.EXAMPLE_PLANT.read_text()


def test_samples_do_not_change_the_result(tmp_path):
    command = ("simulate", accuracy.EXAMPLE_PLANT, "--duration=150m")
    expected = run_twinwarp_json(*command)
    run_twinwarp(*command, "--samples", tmp_path / "samples", "--threads=2")
    samples = list(map(json.loads, (tmp_path / "samples").read_text().splitlines()))

    assert [x["time"][11:16] for x in samples] == ["07:00", "08:00", "08:30"]
    for key in ("digest", "event_count", "kpis"):
        assert samples[-1][key] == expected[key]
    unit_count = sum(location["unit_count"] for location in samples[-1]["locations"])
    assert unit_count == expected["parts"]["present"]
    result = run_twinwarp(*command, "--samples", tmp_path / "no/samples", check=False)
    assert result.returncode == 1 and "--samples" in result.stderr


def test_identical_plants_get_perfect_scores(tmp_path):
    scores = score_without_sensors(NO_DEVIATIONS, tmp_path)
    assert scores.pop(accuracy.AREA_OEE_ERROR) < 0.3
    assert scores == {
        accuracy.OUTPUT_ERROR: 0,
        accuracy.AREA_JOB_ERROR: 0,
        accuracy.AREA_SHARE: 100,
        accuracy.OBJECT_SHARE: 100,
        accuracy.VIOLATION_COUNT: 0,
    }


def test_scores_show_a_slower_plant(tmp_path):
    scores = score_without_sensors(Deviations(1.03, 1, 0), tmp_path)
    assert scores[accuracy.OUTPUT_ERROR] == pytest.approx(0.03 * 800, abs=2)
    assert scores[accuracy.AREA_JOB_ERROR] == pytest.approx(3, abs=0.3)
    assert scores[accuracy.AREA_OEE_ERROR] == pytest.approx(3, abs=0.3)
    assert scores[accuracy.OBJECT_SHARE] < 20


def test_ground_truth_without_deviations_has_the_output_of_the_model():
    true_counts, model_counts = [], []
    for seed in range(4):
        truth = GroundTruth(PLANT, seed, 12 * HOUR, NO_DEVIATIONS)
        true_counts.append(truth.sample_run(12 * HOUR)[-1].job_count)
        report = run_twinwarp_json(
            "simulate", accuracy.EXAMPLE_PLANT, "--duration=12h", "--seed", seed
        )
        model_counts.append(report["kpis"]["plant"]["job_count"])
    expected = pytest.approx(statistics.mean(model_counts), rel=0.025)
    assert statistics.mean(true_counts) == expected


@pytest.mark.parametrize(
    "sampling, period", [(Sampling.POLLED, 5), (Sampling.SPARSE, 300)]
)
def test_polled_counter_has_the_value_of_its_last_edge(sampling, period):
    truth = GroundTruth(CONSTANT_PLANT, 1, HOUR)
    truth.sample_run(HOUR)
    sensor = {"name": "count", "object": "weld", "kind": "counter", "max": 9}
    edges = list_readings(truth, sensor, Sampling.EDGES)
    samples = list_readings(truth, sensor, sampling)

    assert len(samples) == HOUR / period
    for time, value in samples:
        assert value == max(edge for edge in edges if edge[0] <= time)[1]


def test_subset_comparison_reports_only_differences_beyond_noise():
    def list_regressions(*output_errors):
        scores = dict.fromkeys(accuracy.METRICS, 0)
        results = {
            accuracy.Case("line-counters"): [scores] * len(output_errors),
            accuracy.Case("station-counters"): [
                scores | {accuracy.OUTPUT_ERROR: error} for error in output_errors
            ],
        }
        return accuracy.list_subset_regressions(PLANT, results)

    assert list_regressions(0, 1, 9) == []
    (regression,) = list_regressions(8, 9, 10)
    assert regression.startswith("station-counters:edges: output_error is worse")


@pytest.fixture(scope="module")
def results():
    """A third of the run of bench/tracking_accuracy.py, with two seeds."""
    cases = accuracy.ALL_CASES
    return accuracy.score_cases(PLANT, cases, [1, 2], hours=16, process_count=2)


def test_counters_or_readers_give_the_true_output_and_oee(results):
    for case, seed_scores in results.items():
        for metric, target in case.get_targets().items():
            if metric.is_error:
                worst = max(scores[metric] for scores in seed_scores)
                assert worst <= target, f"{case}: {metric.name}"


def test_lost_reads_do_not_reduce_the_output(results):
    # The last reader loses about 47 reads.
    for scores in results[accuracy.Case("readers", Sampling.SPARSE)]:
        assert scores[accuracy.OUTPUT_ERROR] <= 15


def test_lost_reads_do_not_repeat_the_jobs_of_a_sparse_counter(results):
    for scores in results[accuracy.Case("readers+line-counters", Sampling.SPARSE)]:
        assert scores[accuracy.AREA_JOB_ERROR] <= 2


def test_unread_bodies_are_not_withdrawn_as_duplicates():
    case = accuracy.Case("readers", Sampling.SPARSE)
    results = accuracy.score_cases(PLANT, [case], [1, 4], hours=48, process_count=2)
    # Model version 2, which withdrew no duplicates, had a mean error of 7 jobs.
    assert statistics.mean(x[accuracy.OUTPUT_ERROR] for x in results[case]) <= 7


@pytest.mark.parametrize(
    "sensor_set, metric, min_share",
    [
        ("readers+line-counters", accuracy.AREA_SHARE, 98),
        # Guards the measured share, which misses its target of 90.
        ("station-counters", accuracy.OBJECT_SHARE, 83),
        ("readers+station-counters", accuracy.AREA_SHARE, 98),
        ("readers+station-counters", accuracy.OBJECT_SHARE, 90),
    ],
)
def test_sensors_locate_the_bodies(results, sensor_set, metric, min_share):
    for scores in results[accuracy.Case(sensor_set)]:
        assert scores[metric] >= min_share


@pytest.mark.parametrize("sensor_set", accuracy.TARGETS)
def test_sparse_readings_locate_the_bodies_in_their_areas(results, sensor_set):
    for scores in results[accuracy.Case(sensor_set, Sampling.SPARSE)]:
        assert scores[accuracy.AREA_SHARE] >= 90


def test_no_set_of_sensors_is_worse_than_a_subset(results):
    assert accuracy.list_subset_regressions(PLANT, results) == []


def test_twin_converges_on_a_running_plant_with_sensor_faults():
    cases = [
        convergence.Case(sensor_set, situation=situation)
        for situation in ("running_start", "empty_start", "misread_ids", "all")
        for sensor_set in convergence.SENSOR_SETS
    ]
    results = convergence.score_cases(PLANT, cases, [7], hours=28, process_count=2)
    for case, (scores,) in results.items():
        for metric, target in case.get_targets().items():
            assert scores[metric] <= target, f"{case}: {metric.name}"

    (scores,) = results[
        convergence.Case("readers+line-counters", situation="running_start")
    ]
    assert scores[accuracy.AREA_SHARE] >= 92


def test_levels_correct_the_output_behind_a_final_repair_loop():
    case = convergence.Case("line-counters+levels")
    plant = accuracy.load_plant("inspection")
    results = convergence.score_cases(plant, [case], [31, 32], 24, process_count=2)
    # The sampled rework alone is up to 1.6% off.
    assert max(x[convergence.OUTPUT_ERROR] for x in results[case]) <= 0.6
