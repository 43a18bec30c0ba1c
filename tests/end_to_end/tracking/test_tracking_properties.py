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


def has_counter_in_loop(truth, sensors):
    """Parts that only the model has sent to repair may queue before such a counter."""
    counters = [truth.objects[x["object"]] for x in sensors if x["kind"] == "counter"]
    return any(
        counter in list_reachable(counter.successors, lambda x: x.successors)
        for counter in counters
    )


def compare_output(seed, directory):
    """Returns the true jobs, the twin's error in them, and its late bodies."""
    plant = RandomPlantBuilder(seed).create_plant()
    sensors = plant["sensors"]
    truth = GroundTruth(plant, seed, DURATION, Deviations(1, 1, 0))
    (expected,) = truth.sample_run(DURATION)
    series = {x["name"]: list_readings(truth, x, Sampling.EDGES) for x in sensors}

    (twin,) = accuracy.simulate_readings(plant, truth, series, directory, 0, DURATION)

    output_error = twin["kpis"]["plant"]["job_count"] - expected.job_count
    surplus_count = max(len(twin["locations"]) - len(expected.locations), 0)
    # Such bodies are late, but must still be in the twin.
    late_count = surplus_count if has_counter_in_loop(truth, sensors) else 0
    return expected.job_count, output_error, late_count


@pytest.mark.parametrize("seed", [*range(150), *REGRESSION_SEEDS])
def test_twin_ships_the_true_output_and_invents_no_body(seed, tmp_path):
    _, output_error, late_count = compare_output(seed, tmp_path)

    assert -TOLERANCE - late_count <= output_error <= TOLERANCE


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(444, id="percentage_split_with_one_reader"),
        pytest.param(1132, id="counter_in_repair_loop"),
    ],
)
def test_sampled_routing_leaves_no_wrong_queue(seed, tmp_path):
    _, output_error, _ = compare_output(seed, tmp_path)

    assert abs(output_error) <= TOLERANCE


def test_levels_give_the_work_in_progress_after_a_start_without_initial_parts():
    case = convergence.Case("line-counters+levels", situation="empty_start")
    plant = accuracy.load_plant("counted-line")

    (scores,) = convergence.score_situation(plant, 24, None, [case], 61)

    assert scores[convergence.WIP_ERROR] <= 5
