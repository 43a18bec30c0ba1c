"""A node that is short of memory neither stops commit nor ends a source's hold."""

import itertools
import json
import re
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from end_to_end.ingest.test_ingest_memory import (
    PLANT,
    create_partitioned_plant,
    encode_burst,
)
from ingest_support import SECOND, list_holding_sources
from local_cluster import wait_until


def start_small_node(start_cluster, max_hold="5m", plant=PLANT):
    options = ("--memory-budget=64MiB", "--forecast-horizon=0s")
    return start_cluster(*options, f"--max-hold={max_hold}", plant=plant, node_count=1)


def post_readings(cluster, body):
    response = cluster.send_until_decided("POST", "/v1/readings", body)
    assert response.status == 200, response.body[:300]


def start_hold(cluster, source):
    """Returns the watermark of `source`, which the commit point has not passed."""

    def send_heartbeat():
        watermark = time.time_ns() + SECOND
        body = {"source": source, "watermark": watermark, "readings": []}
        post_readings(cluster, body)
        is_holding = source in list_holding_sources(cluster)
        return is_holding and time.time_ns() < watermark and watermark

    return wait_until(send_heartbeat)


def read_body_bytes(cluster):
    metrics = cluster.send_until_decided("GET", "/metrics").body
    return float(re.search(rb'"http_bodies"} (\S+)', metrics)[1])


def encode_readings(times):
    return b'"readings":[%s]' % b",".join(
        b'{"sensor":"weld.current","time":%d,"value":1}' % x for x in times
    )


def test_backlog_whose_watermark_follows_it_is_committed(start_cluster):
    cluster = start_small_node(start_cluster)
    start_time = start_hold(cluster, "gateway") + 1
    end_time = start_time + 6 * SECOND
    wait_until(lambda: time.time_ns() > end_time)
    for part_time in range(start_time, end_time, SECOND // 5):
        readings = encode_readings(range(part_time, part_time + SECOND // 5, 8000))
        post_readings(cluster, b'{"source":"gateway",%s}' % readings)
    post_readings(cluster, {"source": "gateway", "watermark": end_time, "readings": []})
    cluster.wait_for_commit(end_time)


@pytest.mark.parametrize("repeats_watermarks", [True, False])
def test_second_holder_is_admitted_without_a_watermark(
    start_cluster, repeats_watermarks
):
    plant = create_partitioned_plant(lp_count=8)
    options = ("--forecast-horizon=0s", "--max-hold=5m")
    cluster = start_cluster(*options, plant=plant, node_count=1)
    start_time = max(start_hold(cluster, source) for source in ("first", "second"))

    def send_watermarks():
        for source, watermark in (("first", start_time), ("second", start_time + 1)):
            body = {"source": source, "watermark": watermark, "readings": []}
            post_readings(cluster, body)

    send_watermarks()
    cluster.wait_for_commit(start_time)
    # Other readings are spilled, but the engine loads all of one timestamp. Only
    # a larger budget admits enough of them to exhaust the small one.
    burst_time = time.time_ns() + 15 * SECOND
    for sensor in plant["sensors"]:
        post_readings(cluster, encode_burst("first", sensor["name"], burst_time))
    cluster.kill_node(0)
    path = cluster.directory / "node-config.json"
    config = json.loads(path.read_text()) | {"memory_budget": "64MiB"}
    path.write_text(json.dumps(config))
    cluster.start_node(0)
    if repeats_watermarks:
        send_watermarks()
    times = itertools.count(start_time + 2)

    def send_reading(source):
        body = b'{"source":"%s",%s}' % (source, encode_readings([next(times)]))
        return cluster.send_request("POST", "/v1/readings", body)

    def is_memory_exhausted():
        return b"short of memory_budget" in send_reading(b"non-holder").body

    wait_until(is_memory_exhausted)
    assert send_reading(b"second").status == 200
    assert is_memory_exhausted()


def test_large_requests_of_several_sources_are_committed(start_cluster):
    cluster = start_small_node(start_cluster)
    sources = [f"gateway-{index}" for index in range(8)]
    start_time = max(start_hold(cluster, source) for source in sources)
    end_time = start_time + 3 * SECOND
    wait_until(lambda: time.time_ns() > end_time)

    def send_backlog(index):
        for part_time in range(start_time, end_time, SECOND):
            watermark = part_time + SECOND
            readings = encode_readings(range(part_time + 1 + index, watermark, 20_000))
            fields = (sources[index].encode(), watermark, readings)
            post_readings(cluster, b'{"source":"%s","watermark":%d,%s}' % fields)

    with ThreadPoolExecutor(len(sources)) as pool:
        list(pool.map(send_backlog, range(len(sources))))
    cluster.wait_for_commit(end_time)


@pytest.mark.parametrize(
    "layout",
    [b'{"source":"gateway",%s}', b'{%s,"source":"gateway"}'],
    ids=["source_first", "source_last"],
)
def test_source_keeps_its_hold_while_its_body_is_refused(start_cluster, layout):
    cluster = start_small_node(start_cluster, max_hold="5s")
    body = layout % (b'"readings":[%s]' % (b" " * 8_000_000))
    address = urlsplit(cluster.url)
    with socket.create_connection((address.hostname, address.port)) as slow_upload:
        slow_upload.sendall(
            b"POST /v1/readings HTTP/1.1\r\nHost: %s\r\n" % address.netloc.encode()
            + b"Content-Length: 16000000\r\n\r\n"
            + b" " * 15_000_000
        )
        wait_until(lambda: read_body_bytes(cluster) >= 15_000_000)
        end_time = start_hold(cluster, "gateway") + 9 * SECOND
        while time.time_ns() < end_time:
            slow_upload.sendall(b" ")
            assert cluster.send_request("POST", "/v1/readings", body).status == 503
            time.sleep(0.2)
        assert "gateway" in list_holding_sources(cluster)
