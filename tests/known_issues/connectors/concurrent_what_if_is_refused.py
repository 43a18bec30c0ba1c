"""A repetition that is concurrent with an accepted what-if gets 400.

The time of its change is committed in between. --control repeats sequentially.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

from connector_support import IS_CONTROL, run_check


def check_statuses(environment):
    cluster = environment.start_cluster("--lateness=0s", "--forecast-horizon=0s")
    pool = environment.enter_context(ThreadPoolExecutor(1 if IS_CONTROL else 8))
    for attempt in range(100):
        at = datetime.fromtimestamp(time.time() - attempt % 25 / 1000, timezone.utc)
        change = {"object": "weld", "stop_for": "5s", "at": at.isoformat()}
        body = {"horizon": "1m", "replications": 1, "changes": [change]}
        path = f"/v1/scenarios?request_id={attempt}"
        futures = [
            pool.submit(cluster.send_until_decided, "POST", path, body)
            for _ in range(8)
        ]
        statuses = {future.result().status for future in futures}
        if statuses == {202, 400}:
            return False, f"expected one status for a request_id; actual {statuses}"
    return True, "each request_id got one status"


run_check(check_statuses)
