"""A reader's return to good quality at the same timestamp gets 204 and no effect.

Telegraf gives both changes of quality the timestamp of the last value. The gate stays
released, so the twin ships bodies that were never read. --control gives the recovery a
timestamp that is 1 ns later.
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
    "sensors": [{"name": "weld.body", "object": "weld", "kind": "body_id"}],
}
TARGET = "/api/v2/write?resend_late=true"


def check_gate():
    with start_cluster(PLANT, node_count=1) as cluster:
        value_time = time.time_ns() + 7 * 10**9
        for quality, offset in (
            ("Good", 0),
            ("BadTimeout", 0),
            ("Good", int(IS_CONTROL)),
        ):
            fields = f'value="VIN1",Quality="{quality}"'
            line = f"opcua,sensor=weld.body {fields} {value_time + offset}"
            response = cluster.send_until_decided("POST", TARGET, line.encode())
            assert response.status == 204, response.body
        cluster.wait_for_commit(value_time + 3 * 10**9)
        gate = cluster.get_state("weld")["gates"][0]
    return gate["status"] == "closed", "a gate with status=closed", gate


run_check(check_gate)
