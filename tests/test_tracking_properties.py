"""Faultless readings of random plants give the output of an independent simulation."""

import pytest

import tracking_accuracy as accuracy
import tracking_convergence as convergence
from ground_truth.objects import Deviations
from ground_truth.random_plants import RandomPlantBuilder
from ground_truth.readings import Sampling, list_readings
from ground_truth.simulation import GroundTruth, list_reachable

DURATION = 16 * 3600
# About 1% of the bodies.
TOLERANCE = 9
# Each has a layout that needs a rule of its own.
REGRESSION_SEEDS = [214, 247, 280, 410, 454, 529, 556, 771, 783, 907, 933, 1099]
# Known issue: Sparse sensors bias the contents and the forecast.
# The sampled routing of a percentage split with one reader leaves a wrong queue.
OPEN_BUG_SEED = pytest.param(
    444, marks=pytest.mark.xfail(raises=AssertionError, strict=True)
)


def has_counter_in_loop(truth, sensors):
    """Parts that only the model has sent to repair may queue before such a counter."""
    counters = [truth.objects[x["object"]] for x in sensors if x["kind"] == "counter"]
    return any(
        counter in list_reachable(counter.successors, lambda x: x.successors)
        for counter in counters
    )


@pytest.mark.parametrize("seed", [*range(150), *REGRESSION_SEEDS, OPEN_BUG_SEED])
def test_twin_ships_the_true_output_and_invents_no_body(seed, tmp_path):
    plant = RandomPlantBuilder(seed).create_plant()
    sensors = plant["sensors"]
    truth = GroundTruth(plant, seed, DURATION, Deviations(1, 1, 0))
    (expected,) = truth.sample_run(DURATION)
    series = {x["name"]: list_readings(truth, x, Sampling.EDGES) for x in sensors}

    (twin,) = accuracy.simulate_readings(plant, truth, series, tmp_path, 0, DURATION)

    output_error = twin["kpis"]["plant"]["job_count"] - expected.job_count
    surplus_count = max(len(twin["locations"]) - len(expected.locations), 0)
    # Such bodies are late, but must still be in the twin.
    late_count = surplus_count if has_counter_in_loop(truth, sensors) else 0
    assert -TOLERANCE - late_count <= output_error <= TOLERANCE


def test_levels_give_the_work_in_progress_after_a_start_without_initial_parts():
    case = convergence.Case("line-counters+levels", situation="empty_start")
    plant = accuracy.load_plant("counted-line")

    (scores,) = convergence.score_situation(plant, 24, None, [case], 61)

    assert scores[convergence.WIP_ERROR] <= 5


# Known issue: Sparse sensors bias the contents and the forecast.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="README.md, known issues")
@pytest.mark.parametrize(
    "plant_name, sensor_set, situation",
    [
        ("counted-line", "line-counters+levels", "overtime"),
        ("inspection", "line-counters", "none"),
    ],
)
def test_sparse_sensors_meet_the_targets(plant_name, sensor_set, situation):
    case = convergence.Case(sensor_set, situation=situation)
    plant = accuracy.load_plant(plant_name)

    results = convergence.score_cases(plant, [case], [61, 62], 24, process_count=1)

    assert not accuracy.has_missed_target(results)
