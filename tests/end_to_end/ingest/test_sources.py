"""When a source holds the commit point, and when it stops holding it."""

import time

import pytest

from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from local_cluster import parse_time, wait_until


class Source:
    def __init__(self, cluster, name):
        self.client = Client(Endpoints(cluster.urls))
        self.name = name
        sensors = self.client.get_json("/v1/sensors")["sensors"]
        self.sensor = next(x["name"] for x in sensors if x["kind"] == "analog")

    def send_batch(self, times=(), **fields):
        readings = [{"sensor": self.sensor, "time": x, "value": 1} for x in times]
        batch = {"source": self.name, "readings": readings, **fields}
        self.client.select_next_node()
        return self.client.send_until_decided("POST", "/v1/readings", batch).json

    def get_status(self):
        sources = self.client.get_json("/v1/status")["sources"]
        return next((x for x in sources if x["name"] == self.name), {})

    def start_holding(self):
        """Returns a watermark that the commit point has reached."""

        def is_holding():
            self.send_batch(watermark=get_time())
            return self.get_status().get("holding")

        wait_until(is_holding)
        watermark = get_time()
        self.send_batch(watermark=watermark)
        self.client.wait_for_commit(watermark)
        return watermark

    def close_source(self):
        reply = self.client.send_until_decided("DELETE", f"/v1/sources/{self.name}")
        assert reply.status == 204


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--lateness=0s", "--max-hold=10m")


@pytest.fixture
def source(cluster, request):
    source = Source(cluster, request.node.name)
    yield source
    source.close_source()


def test_silent_source_holds_until_it_closes(source):
    watermark = source.start_holding()
    wait_until(lambda: not source.client.get_json("/v1/status")["healthy"])
    assert source.name in source.client.get_json("/v1/status")["holding_commit"]
    assert source.client.get_commit_point() == watermark
    response = source.send_batch([watermark, watermark + 1])
    assert response["accepted"] == 1
    assert [(x["index"], x["code"]) for x in response["refused"]] == [(0, "too_late")]
    source.close_source()
    source.client.wait_for_commit(get_time())


def test_max_disorder_derives_watermark(source):
    source.start_holding()
    time.sleep(0.4)
    newest_time = get_time()
    # The derived watermark is capped by the cluster's time, which a node may
    # estimate slightly too low.
    time.sleep(0.2)
    assert source.send_batch([newest_time], max_disorder="300ms")["accepted"] == 1
    source.client.wait_for_commit(newest_time - 301 * MILLISECOND)
    time.sleep(0.5)
    late_time = newest_time - 299 * MILLISECOND
    assert source.send_batch([late_time], max_disorder="300ms")["accepted"] == 1


def test_source_that_is_not_current_does_not_start_to_hold(source):
    source.send_batch(watermark=get_time() - 30 * SECOND)
    source.client.wait_for_commit(get_time() + SECOND, timeout=30)
    assert not source.get_status().get("holding")


def test_delayed_retry_does_not_end_hold(source):
    watermark = source.start_holding()
    source.send_batch(watermark=watermark - 3600 * SECOND)
    time.sleep(3)
    assert source.send_batch([watermark + 1])["accepted"] == 1


def test_source_with_wrong_clock_stops_holding(source):
    watermark = source.start_holding()

    def has_stopped_holding():
        source.send_batch(watermark=get_time() - 3600 * SECOND)
        return source.client.get_commit_point() > watermark

    wait_until(has_stopped_holding)
    assert source.get_status()["state"] == "wrong_clock"


def test_restart_of_all_nodes_makes_no_reading_late(cluster, source):
    watermark = source.start_holding()
    for index in range(cluster.node_count):
        cluster.kill_node(index)
    for index in range(cluster.node_count):
        cluster.start_node(index)
    assert source.client.get_commit_point() == watermark
    time.sleep(1)
    assert source.send_batch([watermark + 1])["accepted"] == 1


def test_hold_ends_after_max_hold(start_cluster):
    source = Source(start_cluster("--lateness=0s", "--max-hold=2s"), "silent")
    watermark = source.start_holding()
    source.client.wait_for_commit(watermark + 1)
    assert get_time() - watermark >= 2 * SECOND
    response = source.send_batch([watermark + 1])
    assert [x["code"] for x in response["refused"]] == ["too_late"]
    assert parse_time(response["commit_point"]) > watermark
