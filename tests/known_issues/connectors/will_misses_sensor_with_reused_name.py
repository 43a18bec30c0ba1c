"""A will misses a sensor that takes the name of another one in the same edit.

With --control, its new name was unused.
"""

from connector_support import IS_CONTROL, run_check
from will_support import WillScenario


def check_will(environment):
    scenario = WillScenario(environment)
    name = "weld.amps" if IS_CONTROL else "seal.flow"
    scenario.rename_sensors({"weld.current": name, "seal.flow": "seal.rate"})
    scenario.publish_will()
    return scenario.check_last_value(name, None)


run_check(check_will)
