"""Outputs that miss an independent simulation of the plant."""

import pytest

from end_to_end.tracking.test_tracking_properties import TOLERANCE, compare_output
from support.known_issues import check_promise, expected_failure


# Known issue: In a few layouts, the output is 1 to 4% off despite faultless sensors.
@expected_failure
@pytest.mark.parametrize("seed", [391, 418, 575])
def test_random_plant_ships_its_true_output(seed, tmp_path):
    _, output_error, _ = compare_output(seed, tmp_path)

    check_promise(abs(output_error) <= TOLERANCE, f"{output_error=}")
