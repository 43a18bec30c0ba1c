"""A restart of the bridge loses a will with QoS 0 that the cluster has not decided.

With --control, the will has QoS 1.
"""

from connector_support import IS_CONTROL, run_check
from will_support import WillScenario


def check_will(environment):
    scenario = WillScenario(environment)
    scenario.restart_with_undecided_will(qos=int(IS_CONTROL))
    return scenario.check_last_value("weld.current", None)


run_check(check_will)
