"""A system suspension, which CLOCK_MONOTONIC omits."""

import time

from support.suspended_clock import CLUSTER_OPTIONS, send_watermark_after_suspension


def test_a_resumed_machine_acknowledges_no_watermark_without_a_hold(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    response = send_watermark_after_suspension(cluster, [time.CLOCK_MONOTONIC])
    assert response.status == 503
