"""The work for the readings of one instant is proportional to their number."""

import time

from ingest_support import SECOND
from local_cluster import wait_until

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "1m", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "id", "object": "weld", "kind": "body_id"}],
}
READING_COUNT = 400_000
REQUEST_SIZE = 50_000


def test_many_ids_with_one_timestamp_are_committed(start_cluster):
    cluster = start_cluster("--forecast-horizon=0s", "--max-hold=5m", plant=PLANT)
    reading_time = time.time_ns() + 3 * SECOND

    def post_readings(sequences, watermark):
        readings = [
            {
                "sensor": "id",
                "time": reading_time,
                "sequence": sequence,
                "value": f"V{sequence}",
            }
            for sequence in sequences
        ]
        body = {"source": "plc", "watermark": watermark, "readings": readings}
        wait_until(
            lambda: cluster.send_request("POST", "/v1/readings", body).status == 200
        )

    post_readings([], reading_time - 1)
    for first in range(0, READING_COUNT, REQUEST_SIZE):
        post_readings(range(first, first + REQUEST_SIZE), reading_time - 1)
    post_readings([], reading_time + SECOND)
    cluster.wait_for_commit(reading_time)

    state = cluster.get_json(f"/v1/objects/weld?at={reading_time}")["state"]
    assert state["gates"][0]["sensor_count"] == 256
    assert cluster.get_json("/v1/diagnostics")["failed_objects"] == []
