"""A delayed duplicate of a line with bad quality is stored a second time.

A counter loses and regains its quality at the timestamp of its last value, as Telegraf
reports it. After both are committed, a duplicate of the bad line arrives and releases
the gate, so the twin produces while the counter is constant. --control omits the
duplicate.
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
    "sensors": [{"name": "weld.count", "object": "weld", "kind": "counter"}],
}
TARGET = "/api/v2/write?resend_late=true"


def check_gate():
    with start_cluster(PLANT, node_count=1) as cluster:
        value_time = time.time_ns() + 7 * 10**9

        def send_quality(quality):
            line = f'opcua,sensor=weld.count value=5i,Quality="{quality}" {value_time}'
            return cluster.send_until_decided("POST", TARGET, line.encode())

        for quality in ("Good", "BadTimeout", "Good"):
            response = send_quality(quality)
            assert response.status == 204, response.body
        cluster.wait_for_commit(value_time + 10**9)
        if not IS_CONTROL:
            send_quality("BadTimeout")
        cluster.wait_for_commit(time.time_ns() + 2 * 10**9)
        gate = cluster.get_state("weld")["gates"][0]
    return gate["status"] == "closed", "a gate with status=closed", gate


run_check(check_gate)
