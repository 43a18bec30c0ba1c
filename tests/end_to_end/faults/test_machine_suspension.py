"""A suspension that CLOCK_MONOTONIC omits, or, under a hypervisor, every clock."""

import time

import pytest

from support.suspended_clock import CLUSTER_OPTIONS, send_watermark_after_suspension

ALL_CLOCK_IDS = [time.CLOCK_REALTIME, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME]


@pytest.mark.parametrize("stopped_clock_ids", [[time.CLOCK_MONOTONIC], ALL_CLOCK_IDS])
def test_a_resumed_machine_acknowledges_no_watermark_without_a_hold(
    start_cluster, stopped_clock_ids
):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    response = send_watermark_after_suspension(cluster, stopped_clock_ids)
    assert response.status == 503
