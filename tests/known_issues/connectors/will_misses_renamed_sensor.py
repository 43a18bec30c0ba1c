"""The bad quality of an MQTT will is refused after its sensor has been renamed.

The bridge sends it under the former name. --control leaves the rename out.
"""

import copy
import time

from connector_support import IS_CONTROL, PLANT, run_check

from local_cluster import parse_time, wait_until


def rename_sensor(cluster):
    plant = copy.deepcopy(PLANT)
    plant["sensors"][0] |= {"name": "weld.alarm", "renamed_from": "weld.fault"}
    response = cluster.send_until_decided("POST", "/v1/plant", plant)
    assert response.status < 300, response.body

    def find_switch_time():
        return cluster.get_json("/v1/status")["versions"][-1].get("after")

    wait_until(find_switch_time, 60)
    cluster.wait_for_commit(parse_time(find_switch_time()) + 1)


def check_will(environment):
    cluster = environment.start_cluster()
    environment.start_broker()
    environment.start_bridge("--will-topic=plant/+/status", "--use-arrival-time")
    device = environment.connect_device("weld")
    start_time = time.time_ns()

    def list_values():
        return [reading["value"] for reading in environment.export_readings(start_time)]

    device.publish("plant/weld/fault", "true")
    wait_until(lambda: list_values() == [True], 60)
    if not IS_CONTROL:
        rename_sensor(cluster)
    device.publish("plant/weld/status", "offline")
    # The bridge has read the will when this later message is committed.
    device.publish("plant/seal/flow", "7")
    wait_until(lambda: 7 in list_values(), 60)
    values = list_values()
    return None in values, f"expected a value of None; actual: values={values}"


run_check(check_will)
