"""Millions of readings with one timestamp exceed memory_budget.

A source sends 2,000,000 readings of one sensor that differ only in their sequence.
--control gives each its own nanosecond instead.
"""

import time

from memory_support import post_readings, run_memory_case
from scale_support import IS_CONTROL, SECOND

BATCH_SIZE = 20_000


def send_load(cluster):
    watermark = time.time_ns() + 5 * SECOND
    post_readings(cluster, "gateway", watermark)
    # The engine does not speculate this far past the watermark.
    start_time = watermark + 7 * SECOND
    for first_index in range(0, 2_000_000, BATCH_SIZE):
        keys = [
            (start_time + index, 0) if IS_CONTROL else (start_time, index)
            for index in range(first_index, first_index + BATCH_SIZE)
        ]
        post_readings(cluster, "gateway", watermark, keys)
    post_readings(cluster, "gateway", start_time + SECOND)
    return start_time + SECOND


run_memory_case(send_load)
