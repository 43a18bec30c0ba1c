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
# An LP admits little more for one timestamp. Quadratic work for these instants would
# exceed that for one instant with 400,000 readings.
READING_COUNT = 131_072
INSTANT_COUNT = 10
REQUEST_SIZE = READING_COUNT // 2


def test_many_ids_with_one_timestamp_are_committed(start_cluster):
    cluster = start_cluster("--forecast-horizon=0s", "--max-hold=5m", plant=PLANT)
    reading_time = time.time_ns() + 3 * SECOND

    def post_readings(sequences, watermark, offset=0):
        readings = [
            {
                "sensor": "id",
                "time": reading_time + offset,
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
    for offset in range(INSTANT_COUNT):
        for first in range(0, READING_COUNT, REQUEST_SIZE):
            post_readings(range(first, first + REQUEST_SIZE), reading_time - 1, offset)
    post_readings([], reading_time + SECOND)
    cluster.wait_for_commit(reading_time + INSTANT_COUNT)

    state = cluster.get_json(f"/v1/objects/weld?at={reading_time}")["state"]
    assert state["gates"][0]["sensor_count"] == 256
    assert cluster.get_json("/v1/diagnostics")["failed_objects"] == []
