"""With --no-hold, a restart of the bridge loses undecided bad quality.

With --control, the bridge holds the commit point.
"""

from connector_support import IS_CONTROL, run_check
from will_support import WillScenario


def check_will(environment):
    options = [] if IS_CONTROL else ["--no-hold"]
    scenario = WillScenario(environment, *options, value_qos=0)
    scenario.restart_with_undecided_will(qos=0)
    return scenario.check_last_value("weld.current", None)


run_check(check_will)
