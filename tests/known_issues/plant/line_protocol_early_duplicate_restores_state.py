"""A delayed duplicate of a line protocol request sets a cleared fault again.

With precision=s and max_disorder, a fault is set and cleared within one second. The
request that sets it is delayed, and its retry has both lines. The delayed request
arrives before that second is committed, and is stored as a resend. --control never
delivers it.
"""

import time

from plant_support import IS_CONTROL, run_check, start_cluster

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "500ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "weld.fault", "object": "weld", "kind": "fault"}],
}
TARGET = "/api/v2/write?precision=s&source=telegraf&max_disorder=1s"


def check_last_state():
    with start_cluster(PLANT, node_count=1) as cluster:
        second = int(time.time()) + 8
        for values in [(1, 0)] if IS_CONTROL else [(1, 0), (1,)]:
            body = "".join(f"weld fault={value}i {second}\n" for value in values)
            body += f"twinwarp_heartbeat alive=1i {second}\n"
            response = cluster.send_until_decided("POST", TARGET, body.encode())
            assert response.status == 204, response.body
        cluster.send_until_decided("DELETE", "/v1/sources/telegraf")
        cluster.wait_for_commit((second + 1) * 10**9)
        status = cluster.get_state("weld")["status"]
    return status != "down", "a station that is not down", f"status={status}"


run_check(check_last_state)
