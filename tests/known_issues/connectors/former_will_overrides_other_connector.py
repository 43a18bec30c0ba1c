"""A will gives bad quality to a sensor whose last value came from line protocol.

--control leaves the will out.
"""

from connector_support import IS_CONTROL, run_check
from will_support import WillScenario

from local_cluster import wait_until


def check_will(environment):
    scenario = WillScenario(environment)

    def write_and_find_value():
        scenario.cluster.send_until_decided("POST", "/api/v2/write", b"weld current=2")
        return scenario.get_last_values()["weld.current"] == 2

    wait_until(write_and_find_value, 60)
    if not IS_CONTROL:
        scenario.publish_will()
    return scenario.check_last_value("weld.current", 2)


run_check(check_will)
