"""A state that returns within one timestamp gets 204 and is not stored.

With precision=s and without max_disorder, a fault is 0, 1 and 0 within one second. The
last line is in a second request, and the station stays down. --control sends all three
lines in one request.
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
TARGET = "/api/v2/write?precision=s"


def check_last_state():
    with start_cluster(PLANT, node_count=1) as cluster:
        second = int(time.time()) + 8
        lines = [f"weld fault={value}i {second}\n".encode() for value in (0, 1, 0)]
        bodies = [b"".join(lines)] if IS_CONTROL else [b"".join(lines[:2]), lines[2]]
        responses = [
            cluster.send_until_decided("POST", TARGET, body) for body in bodies
        ]
        assert responses[0].status == 204, responses[0].body
        cluster.wait_for_commit((second + 1) * 10**9)
        status = cluster.get_state("weld")["status"]
    return (
        status != "down" or responses[-1].status == 422,
        "a station that is not down, or HTTP 422",
        f"status={status} after HTTP {responses[-1].status}",
    )


run_check(check_last_state)
