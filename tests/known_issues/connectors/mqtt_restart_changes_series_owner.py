"""After a restart the bridge gives a sensor to the series that it had refused.

It then refuses the former owner. --two-bridges instead runs one bridge for each topic;
both series are stored. --control runs one bridge without a restart.
"""

import sys
import time

from connector_support import IS_CONTROL, PLANT, Bridge, run_check

SENSOR = {"name": "Temperature", "object": "weld", "kind": "analog"}
HAS_TWO_BRIDGES = "--two-bridges" in sys.argv and not IS_CONTROL


def check_owner(environment):
    cluster = environment.start_cluster(plant=PLANT | {"sensors": [SENSOR]})
    environment.start_broker()
    bridge = environment.start_bridge(
        topics=["plant/oven-1/#" if HAS_TWO_BRIDGES else "plant/#"]
    )
    if HAS_TWO_BRIDGES:
        directory = environment.directory / "second"
        directory.mkdir()
        second = Bridge(
            directory, cluster.urls, ["--source=second"], ["plant/oven-2/#"], 1883
        )
        environment.callback(second.kill)
        second.wait_for_subscription()
    device = environment.connect_device("ovens")

    def publish_values(*ovens):
        for oven in ovens:
            payload = {"time": time.time_ns(), "value": oven}
            device.publish(f"plant/oven-{oven}/Temperature", payload)
            time.sleep(0.2)

    start_time = time.time_ns()
    publish_values(1, 2)
    if not IS_CONTROL and not HAS_TWO_BRIDGES:
        bridge.stop()
        bridge.start()
        bridge.wait_for_subscription()
    publish_values(2, 1)
    values = [reading["value"] for reading in environment.export_readings(start_time)]
    return values == [1, 1], f"expected values=[1, 1]; actual {values}"


run_check(check_owner)
