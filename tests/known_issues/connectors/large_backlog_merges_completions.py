"""Completions without a time merge if they wait behind 10,000 messages.

--control leaves those messages out.
"""

import signal
import time

from connector_support import IS_CONTROL, run_check

from local_cluster import wait_until


def check_completions(environment):
    cluster = environment.start_cluster("--max-hold=60s")
    environment.start_broker()
    bridge = environment.start_bridge("--use-arrival-time", topics=["p/#"])
    device = environment.connect_device("weld")
    start_time = time.time_ns()
    cluster.wait_for_commit(start_time)

    bridge.process.send_signal(signal.SIGSTOP)
    for index in range(0 if IS_CONTROL else 10000):
        device.publish("p/seal/flow", index, waits=index % 1000 == 999)
    for _ in range(3):
        device.publish("p/weld/done", 1)
        time.sleep(1)
    device.publish("p/seal/flow", -1)
    bridge.process.send_signal(signal.SIGCONT)

    def export_field(name):
        return [reading[name] for reading in environment.export_readings(start_time)]

    wait_until(lambda: -1 in export_field("value"), 120)
    assert export_field("sensor").count("weld.done") == 3
    actual = cluster.get_json("/v1/objects/weld")["state"]["gates"][0]["sensor_count"]
    return actual == 3, f"expected sensor_count=3; actual {actual}"


run_check(check_completions)
