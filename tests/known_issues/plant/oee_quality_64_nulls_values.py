"""The OEE figure quality=64 is read as an OPC DA code, and nulls a fault's end.

The line gets 204, and the station stays down. --control sends quality=88, which is
refused as ambiguous.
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


def check_fault_end():
    with start_cluster(PLANT, node_count=1) as cluster:
        fault_time = cluster.send_reading("weld.fault", 1, delay=7)
        figures = (
            f"availability=91i,performance=95i,quality={88 if IS_CONTROL else 64}i"
        )
        line = f"weld fault=0i,{figures} {fault_time + 10**6}"
        target = "/api/v2/write?ignore_fields=availability,performance"
        response = cluster.send_until_decided("POST", target, line.encode())
        cluster.wait_for_commit(max(fault_time, time.time_ns()) + 10**8)
        status = cluster.get_state("weld")["status"]
    return (
        status != "down" or response.status in (400, 422),
        "a station that is not down, or a refusal",
        f"status={status} after HTTP {response.status}",
    )


run_check(check_fault_end)
