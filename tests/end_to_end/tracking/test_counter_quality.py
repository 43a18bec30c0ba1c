"""A counter whose quality changes at the timestamp of its last value."""

import time

import pytest

from ingest_support import INGEST_PLANT, export_readings, get_future_time
from local_cluster import wait_until

COUNTER = {"name": "seal.count", "object": "seal", "kind": "counter"}


@pytest.fixture
def cluster(start_cluster):
    plant = INGEST_PLANT | {"sensors": [COUNTER]}
    return start_cluster("--lateness", "1s", plant=plant)


def write_count(cluster, count, quality, value_time):
    line = f'seal count={count}i,Quality="{quality}" {value_time}'
    target = "/api/v2/write?resend_late=true"
    return cluster.send_until_decided("POST", target, line.encode()).status


def write_first_count(cluster):
    """Returns the timestamp of the first attempt that is not late."""
    while True:
        value_time = get_future_time()
        status = write_count(cluster, 5, "Good", value_time)
        if status == 204:
            return value_time
        assert status == 422 and time.time_ns() > value_time


def wait_for_gate_status(cluster, expected):
    def has_status():
        gates = cluster.get_json("/v1/objects/seal")["state"].get("gates", [])
        return [gate["status"] for gate in gates] == [expected]

    wait_until(has_status)


def test_gate_follows_each_change_of_quality(cluster):
    value_time = write_first_count(cluster)
    cluster.wait_for_commit(value_time)

    for _ in range(2):
        write_count(cluster, 5, "BadTimeout", value_time)
        wait_for_gate_status(cluster, "bad_quality")
        write_count(cluster, 4, "Good", value_time - 1)
        assert write_count(cluster, 5, "Good", value_time) == 204
        assert write_count(cluster, 5, "Good", value_time) == 204
        wait_for_gate_status(cluster, "closed")
    write_count(cluster, 6, "Good", value_time + 1)

    readings = export_readings(cluster, value_time - 1, time.time_ns())
    assert [value for _, _, value in readings] == [5, None, 5, None, 5]
