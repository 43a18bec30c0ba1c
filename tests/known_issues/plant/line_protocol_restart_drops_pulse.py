"""After a restart, a second pulse of one timestamp is taken for a retry.

With precision=s, two requests with different heartbeats each have the 0 and 1 of a
completion bit. The restarted primary has no record of the first heartbeat. --control
omits the restart.
"""

import time

from plant_support import IS_CONTROL, run_check, start_cluster

from ingest_support import INGEST_PLANT, SECOND, export_readings

SENSORS = [{"name": "weld.done", "object": "weld", "kind": "cycle_complete"}]


def check_values():
    with start_cluster(INGEST_PLANT | {"sensors": SENSORS}, node_count=1) as cluster:
        second = int(time.time()) + 25

        def write_pulse(heartbeat):
            body = "".join(f"weld done={value}i {second}\n" for value in (0, 1))
            body += f"twinwarp_heartbeat alive=1i {heartbeat}\n"
            target = "/api/v2/write?precision=s"
            response = cluster.send_until_decided("POST", target, body.encode())
            assert response.status == 204, response.body

        write_pulse(second)
        if not IS_CONTROL:
            cluster.stop()
            cluster.start()
        write_pulse(second + 1)
        assert time.time() < second, "the restart outlasted the timestamp"
        readings = export_readings(cluster, second * SECOND, second * SECOND)
    values = [value for *_, value in readings]
    assert values in ([0, 1], [0, 1, 0, 1]), values
    return len(values) == 4, "values=[0, 1, 0, 1]", f"values={values}"


run_check(check_values)
