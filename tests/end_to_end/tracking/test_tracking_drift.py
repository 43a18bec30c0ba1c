"""The contents of the stores around a repaint loop, on the second day."""

import tracking_accuracy as accuracy
import tracking_drift as drift

MAX_CONTENT_ERROR = 10


def compute_content_error(sensor_set):
    plant = drift.apply_layout(accuracy.load_plant("counted-line"), "repaint")
    (scores,) = drift.score_seed(plant, [drift.Case(sensor_set)], 54, None, 1)
    return scores[drift.EARLY_ERROR]


def test_levels_set_the_contents_behind_the_last_reader():
    error = compute_content_error("first-readers+line-counters+levels")

    assert error <= MAX_CONTENT_ERROR


def test_queue_stays_before_counted_lanes():
    error = compute_content_error("readers+line-counters")

    assert error <= MAX_CONTENT_ERROR
