"""A second pulse of one timestamp that is not rounded is taken for a retry.

With a precision of 10 ms, two requests each have the 0 and 1 of a completion bit. They
differ in their heartbeat, or in their first line. --control uses a whole second.
"""

import time

from plant_support import IS_CONTROL, run_check, start_cluster

from ingest_support import INGEST_PLANT, MILLISECOND, SECOND, export_readings

SENSORS = [
    {"name": f"{name}.done", "object": name, "kind": "cycle_complete"}
    for name in ("weld", "seal")
] + [{"name": "other", "object": "weld", "kind": "analog"}]


def check_values():
    with start_cluster(INGEST_PLANT | {"sensors": SENSORS}, node_count=1) as cluster:
        value_time = (int(time.time()) + 12) * SECOND
        value_time += 0 if IS_CONTROL else 120 * MILLISECOND

        def format_pulse(name):
            return "".join(f"{name} done={value}i {value_time}\n" for value in (0, 1))

        for body in (
            format_pulse("weld") + f"twinwarp_heartbeat alive=1i {value_time + 1}",
            format_pulse("weld") + f"twinwarp_heartbeat alive=1i {value_time + 2}",
            format_pulse("seal"),
            f"other value=1 {value_time - 1}\n" + format_pulse("seal"),
        ):
            target = "/api/v2/write"
            response = cluster.send_until_decided("POST", target, body.encode())
            assert response.status == 204, response.body
        reading_count = len(export_readings(cluster, value_time, value_time))
    assert reading_count in (4, 8), reading_count
    return reading_count == 8, "reading_count=8", f"reading_count={reading_count}"


run_check(check_values)
