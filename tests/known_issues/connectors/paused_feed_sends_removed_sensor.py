"""After a short pause, `twinwarp feed` sends a sensor that an edit has removed.

--control leaves the pause out.
"""

import json
import signal
import time

from connector_support import IS_CONTROL, run_check

from end_to_end.connectors.test_feed_faults import remove_sensor, start_feed
from support.api_contract import LINE_PLANT


def check_refusals(environment):
    cluster = environment.start_cluster(plant=LINE_PLANT)
    feed = environment.enter_context(start_feed(cluster, "--rate=2000"))
    assert any("feed: sending" in line for line in feed.stderr)
    cluster.wait_for_commit(time.time_ns())
    if not IS_CONTROL:
        feed.send_signal(signal.SIGSTOP)
    removal_time = remove_sensor(cluster)
    time.sleep(max(0, removal_time / 1e9 + 0.1 - time.time()))
    feed.send_signal(signal.SIGCONT)
    cluster.wait_for_commit(time.time_ns())
    feed.terminate()
    refusals = json.loads(feed.communicate(timeout=120)[0])["refused_by_code"]
    actual = refusals.get("unknown_sensor", 0)
    return actual == 0, f"expected unknown_sensor=0; actual {actual}"


run_check(check_refusals)
