"""A completion bit's second pulse within one timestamp gets 204 and is lost.

With precision=s and max_disorder, the bit is 0, 1, 0 and 1 within one second. The
second pulse is in a second request. --control sends all lines in one request.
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
TARGET = "/api/v2/write?precision=s&source=telegraf&max_disorder=1s"


def check_job_count():
    with start_cluster(PLANT, node_count=1) as cluster:
        second = int(time.time()) + 8
        lines = [f"weld done={value}i {second}\n".encode() for value in (0, 1, 0, 1)]
        batches = [lines] if IS_CONTROL else [lines[:2], lines[2:]]
        bodies = [
            b"".join(batch) + f"twinwarp_heartbeat alive=1i {second + index}\n".encode()
            for index, batch in enumerate(batches)
        ]
        responses = [
            cluster.send_until_decided("POST", TARGET, body) for body in bodies
        ]
        assert responses[0].status == 204, responses[0].body
        cluster.send_until_decided("DELETE", "/v1/sources/telegraf")
        cluster.wait_for_commit((second + 1) * 10**9)
        sensor_count = cluster.get_state("weld")["gates"][0]["sensor_count"]
    return (
        sensor_count == 2 or responses[-1].status == 422,
        "sensor_count=2, or HTTP 422",
        f"sensor_count={sensor_count} after HTTP {responses[-1].status}",
    )


run_check(check_job_count)
