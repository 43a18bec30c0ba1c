"""A bridge with a will topic, and a device that has sent 1 for weld.current."""

import copy
import time

from connector_support import PLANT

from local_cluster import parse_time, wait_until


class WillScenario:
    def __init__(self, environment, *bridge_options, value_qos=1):
        self.environment = environment
        self.cluster = environment.start_cluster()
        environment.start_broker()
        self.bridge = environment.start_bridge(
            "--will-topic=plant/+/status", "--use-arrival-time", *bridge_options
        )
        self.device = environment.connect_device("weld")
        self.start_time = time.time_ns()
        self.publish_until_committed("weld.current", value_qos)

    def publish_until_committed(self, sensor, qos=1):
        def publish_and_find_value():
            self.device.publish("plant/" + sensor.replace(".", "/"), "1", qos=qos)
            return sensor in self.get_last_values()

        wait_until(publish_and_find_value, 60)

    def get_last_values(self):
        readings = self.environment.export_readings(self.start_time)
        return {reading["sensor"]: reading["value"] for reading in readings}

    def rename_sensors(self, new_names):
        plant = copy.deepcopy(PLANT)
        for sensor in plant["sensors"]:
            if name := new_names.get(sensor["name"]):
                sensor |= {"name": name, "renamed_from": sensor["name"]}
        response = self.cluster.send_until_decided("POST", "/v1/plant", plant)
        assert response.status < 300, response.body

        def find_switch_time():
            return self.cluster.get_json("/v1/status")["versions"][-1].get("after")

        wait_until(find_switch_time, 60)
        self.cluster.wait_for_commit(parse_time(find_switch_time()) + 1)

    def publish_will(self, qos=1):
        self.device.publish("plant/weld/status", "offline", qos=qos)

    def restart_with_undecided_will(self, qos):
        self.cluster.stop()
        self.publish_will(qos)
        # The bridge cannot report that it has read the will.
        time.sleep(0.5)
        self.bridge.process.terminate()
        self.bridge.process.wait()
        self.cluster.start()
        self.bridge.start()

    def check_last_value(self, sensor, expected):
        # The bridge has read the will when this later message is committed.
        self.publish_until_committed("seal.count")
        actual = self.get_last_values().get(sensor, "no reading")
        return actual == expected, f"{sensor}: expected {expected}; actual {actual}"
