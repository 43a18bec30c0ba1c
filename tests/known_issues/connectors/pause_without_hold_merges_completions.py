"""Completions without a time count once if they wait for a bridge without a hold.

They get nearly one arrival time. With --control the bridge holds.
"""

import signal
import time

from connector_support import IS_CONTROL, Bridge, BROKER_PORT, run_check

from local_cluster import wait_until


def check_completions(environment):
    cluster = environment.start_cluster()
    environment.start_broker()
    options = ["--use-arrival-time"] + ([] if IS_CONTROL else ["--no-hold"])
    bridge = Bridge(environment.directory, cluster.urls, options, ["p/#"], BROKER_PORT)
    environment.callback(bridge.kill)
    device = environment.connect_device("weld")
    start_time = time.time_ns()

    def commit_flow(value):
        device.publish("p/seal/flow", value)
        return value in [x["value"] for x in environment.export_readings(start_time)]

    wait_until(lambda: commit_flow(7), 120)
    bridge.process.send_signal(signal.SIGSTOP)
    for _ in range(3):
        device.publish("p/weld/done", 1)
        time.sleep(1)
    bridge.process.send_signal(signal.SIGCONT)
    wait_until(lambda: commit_flow(8), 120)
    gates = cluster.get_json("/v1/objects/weld")["state"].get("gates", [])
    actual = sum(gate["sensor_count"] for gate in gates)
    return actual == 3, f"expected sensor_count=3; actual {actual}"


run_check(check_completions)
