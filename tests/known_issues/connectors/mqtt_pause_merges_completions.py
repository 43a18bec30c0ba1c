"""With --use-arrival-time, completions during a pause of the bridge count as one job.

A station with a cycle of 1 s completes 8 jobs. The bridge is paused for four of them,
within max_hold and without a reconnect. --control does not pause it.
"""

import signal
import time

from connector_support import IS_CONTROL, run_check

JOB_COUNT = 8


def check_job_count(environment):
    cluster = environment.start_cluster("--max-hold", "60s")
    environment.start_broker()
    refusals = environment.collect_refusals()
    bridge = environment.start_bridge("--use-arrival-time")
    bridge.wait_for_subscription()
    device = environment.connect_device("weld")
    for index in range(JOB_COUNT):
        if index in (2, 6) and not IS_CONTROL:
            bridge.process.send_signal(signal.SIGSTOP if index == 2 else signal.SIGCONT)
        device.publish("plant/weld/done", "1")
        time.sleep(1.1)
    cluster.wait_for_commit(time.time_ns())
    sensor_count = cluster.get_json("/v1/objects/weld")["state"]["gates"][0][
        "sensor_count"
    ]
    # The first reading only closes the gate.
    return (
        sensor_count + len(refusals) >= JOB_COUNT - 1,
        (
            f"expected sensor_count={JOB_COUNT - 1} or refusals;"
            f" actual {sensor_count}, refusals={len(refusals)}"
        ),
    )


run_check(check_job_count)
