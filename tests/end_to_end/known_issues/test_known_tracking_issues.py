"""Estimates and forecasts that miss an independent simulation of the plant."""

import re
from datetime import timedelta

import pytest

import forecast_accuracy
from end_to_end.tracking.test_tracking_properties import TOLERANCE, compare_output
from ground_truth.simulation import START
from ground_truth.situations import WARM_UP_TIME
from local_cluster import run_twinwarp_json
from support.known_issues import check_promise, expected_failure


def run_with_line_counters(plant_name, seed, *arguments):
    parser = forecast_accuracy.create_parser()
    options = parser.parse_args([*arguments, "--sensors", "line-counters"])
    return list(forecast_accuracy.run_backtest(options, plant_name, seed).values())


def parse_hours(duration):
    return int(re.match(r"(\d+)h", duration)[1])


# Known issue: In a few layouts, the output is 1 to 4% off despite faultless sensors.
@expected_failure
@pytest.mark.parametrize("seed", [391, 418])
def test_random_plant_ships_its_true_output(seed, tmp_path):
    _, output_error, _ = compare_output(seed, tmp_path)

    check_promise(abs(output_error) <= TOLERANCE, f"{output_error=}")


# Known issue: With sparse sensors, a forecast's P10 to P90 is too narrow.
@expected_failure
def test_percentiles_cover_the_shifts_of_a_counted_paint_shop():
    arguments = ("--replications=10", "--shifts=20")
    runs = run_with_line_counters("paint-shop-2", 8000, *arguments)

    coverage = forecast_accuracy.compute_coverage(runs)

    check_promise(coverage >= forecast_accuracy.COVERAGE_RANGE[0], f"{coverage=}")


# Known issue: With counters alone, a feeder line takes blocking for failures.
@expected_failure
def test_blocked_feeder_gets_its_true_failure_rate(tmp_path):
    arguments = ("--replications=1", "--shifts=4", f"--output={tmp_path}")
    run_with_line_counters("car", 1000, *arguments)
    (directory,) = tmp_path.iterdir()
    start = START + timedelta(seconds=WARM_UP_TIME)

    estimates = run_twinwarp_json(
        *("simulate", directory / "plant.json", "--duration=72h"),
        *("--readings", directory / "readings.jsonl", "--start", start.isoformat()),
    )["estimates"]

    # The ground truth has 0.77 of each modeled value.
    mtbf = estimates["left-side-1"]["mtbf"]
    ratio = parse_hours(mtbf["estimated"]) / parse_hours(mtbf["modeled"])
    check_promise(ratio >= 0.65, mtbf)
