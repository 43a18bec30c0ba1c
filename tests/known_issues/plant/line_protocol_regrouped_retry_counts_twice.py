"""A retry of line protocol with a new heartbeat stores its pulse a second time.

With precision=s, a completion bit is 0 and 1 within one second. The retry has the
heartbeat of the next second, as the request of a second pulse would. --control repeats
the first heartbeat.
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
    "sensors": [{"name": "weld.done", "object": "weld", "kind": "cycle_complete"}],
}
TARGET = "/api/v2/write?precision=s&source=gateway&max_disorder=1s"


def check_completion_count():
    with start_cluster(PLANT, node_count=1) as cluster:
        second = int(time.time()) + 12
        for heartbeat in (second, second if IS_CONTROL else second + 1):
            body = "".join(f"weld done={value}i {second}\n" for value in (0, 1))
            body += f"twinwarp_heartbeat alive=1i {heartbeat}\n"
            response = cluster.send_until_decided("POST", TARGET, body.encode())
            assert response.status == 204, response.body
        cluster.send_until_decided("DELETE", "/v1/sources/gateway")
        cluster.wait_for_commit((second + 1) * 10**9)
        sensor_count = cluster.get_state("weld")["gates"][0]["sensor_count"]
    return sensor_count == 1, "sensor_count=1", f"sensor_count={sensor_count}"


run_check(check_completion_count)
