"""Large requests of many sources for the same second exceed memory_budget.

Twelve holding sources each send a backlog of 3 s, at 80,000 readings/s and with one
request for each second. --control sends a tenth of the readings.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from memory_support import post_readings, run_memory_case
from scale_support import IS_CONTROL, SECOND

SOURCES = [f"gateway-{index}" for index in range(12)]
INTERVAL = SECOND // (8000 if IS_CONTROL else 80_000)


def send_load(cluster):
    start_time = time.time_ns() + 5 * SECOND
    end_time = start_time + 3 * SECOND

    def send_backlog(index):
        post_readings(cluster, SOURCES[index], start_time)
        time.sleep(max(0, end_time - time.time_ns()) / SECOND)
        for part_time in range(start_time, end_time, SECOND):
            watermark = part_time + SECOND
            keys = [(x, 0) for x in range(part_time + 1 + index, watermark, INTERVAL)]
            post_readings(cluster, SOURCES[index], watermark, keys)

    with ThreadPoolExecutor(len(SOURCES)) as pool:
        list(pool.map(send_backlog, range(len(SOURCES))))
    return end_time


run_memory_case(send_load)
