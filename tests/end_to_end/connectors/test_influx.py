"""POST /api/v2/write, with the requests that Telegraf sends."""

import gzip
import signal
import time
import tomllib
from urllib.parse import urlsplit

import pytest

from ingest_support import (
    INGEST_PLANT,
    MILLISECOND,
    SECOND,
    export_readings,
    get_future_time,
    list_holding_sources,
)
from local_cluster import REPOSITORY, wait_until

GZIP = {"Content-Encoding": "gzip"}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--lateness", "0s", plant=INGEST_PLANT)


def write_lines(cluster, body, query="", headers=None):
    return cluster.send_until_decided(
        "POST",
        f"/api/v2/write?org=plant&bucket=twin&{query}",
        body.encode() if isinstance(body, str) else body,
        headers={"Content-Type": "text/plain; charset=utf-8", **(headers or {})},
    )


def test_stores_typed_fields_once(cluster):
    t = get_future_time()
    text = (
        f"weld,line=1 current=7.25,fault=f {t}\r\n"
        "# a comment\n\n"
        f"seal.flow value=-3i {t + 1}\n"
        f"m,sensor=seal\\ flow\\,\\ left\\=1 value=4u {t + 2}\n"
        f'opcua,id=ns\\=3 weld.body="B\\"1",Quality="OK (0x0)" {t + 3}\n'
        f'seal flow=9,Quality="Timed out. StatusBadTimeout (0x800A0000)" {t + 4}'
    ).encode()
    members = gzip.compress(text[:20]) + gzip.compress(text[20:])

    assert write_lines(cluster, members, headers=GZIP).status == 204
    assert write_lines(cluster, text).status == 204

    assert export_readings(cluster, t, t + 4) == [
        ("weld.fault", t, False),
        ("weld.current", t, 7.25),
        ("seal.flow", t + 1, -3),
        ("seal flow, left=1", t + 2, 4),
        ("weld.body", t + 3, 'B"1'),
        ("seal.flow", t + 4, None),
    ]


def test_tag_map_separates_series_and_counts_what_it_ignores(start_cluster, tmp_path):
    path = tmp_path / "tags.csv"
    path.write_text('tag,sensor\n"plc,name=b I",seal.flow\nplc.spare,\n')
    cluster = start_cluster(f"--tag-map={path}", plant=INGEST_PLANT, node_count=1)
    t = get_future_time()
    lines = [
        f"plc,host=h,name=b I=1,spare=2 {t}",
        f"plc,name=a weld.fault=t {t}",
        f"plc,name=b weld.fault=f {t + 1}",
    ]

    response = write_lines(cluster, "\n".join(lines))

    assert [item["index"] for item in response.json["refused"]] == [2]
    assert "would merge" in response.json["message"]
    assert export_readings(cluster, t, t + 1) == [
        ("weld.fault", t, True),
        ("seal.flow", t, 1),
    ]
    metrics = cluster.send_request("GET", "/metrics").body
    assert b'ignored_fields_total{rule="tag map row plc.spare"} 1' in metrics


def test_sensor_keeps_its_series_on_every_node_and_after_a_restart(start_cluster):
    cluster = start_cluster(plant=INGEST_PLANT)

    def write_device(name, node):
        line = f"plc,device={name} seal.flow=1 {get_future_time(30 * SECOND)}"
        path = "/api/v2/write"
        return cluster.send_until_decided("POST", path, line.encode(), node=node)

    assert write_device("oven", 0).status == 204
    assert "would merge" in write_device("booth", 1).json["message"]
    for index in range(5):
        cluster.kill_node(index)
    cluster.start()
    for index in (0, 1):
        cluster.kill_node(index)

    assert "would merge" in write_device("booth", 2).json["message"]
    assert write_device("oven", 3).status == 204


def test_bad_quality_may_repeat_the_last_timestamp(cluster):
    t = get_future_time()
    for status in ("StatusGood (0x0)", "StatusBadNoCommunication (0x80310000)"):
        line = f'weld current=7.5,Quality="{status}" {t}'
        assert write_lines(cluster, line).status == 204

    assert export_readings(cluster, t, t) == [
        ("weld.current", t, 7.5),
        ("weld.current", t, None),
    ]


@pytest.mark.parametrize("is_holding", [False, True])
def test_fault_that_cleared_during_an_outage_does_not_stay_set(
    start_cluster, is_holding
):
    cluster = start_cluster("--lateness", "0s", plant=INGEST_PLANT)
    query = "source=telegraf&max_disorder=500ms"
    late = cluster.get_commit_point()

    def send_heartbeat():
        write_lines(cluster, f"twinwarp_heartbeat alive=1i {time.time_ns()}", query)
        return "telegraf" in list_holding_sources(cluster)

    if is_holding:
        wait_until(send_heartbeat)
    first = write_lines(cluster, f'weld fault=t,body="B1" {late - 2}', query)
    lines = f"weld fault=t {late - 1}\nweld fault=f {late}"
    second = write_lines(cluster, lines, query)
    cluster.send_until_decided("DELETE", "/v1/sources/telegraf")

    assert (first.status, second.status) == (422, 422)
    assert "1 late states are stored" in second.json["message"]
    readings = export_readings(cluster, late + 1, get_future_time())
    assert [(sensor, value) for sensor, _, value in readings] == [
        ("weld.fault", True),
        ("weld.fault", False),
        # The close is the start of an outage.
        ("weld.fault", None),
    ]


def test_applies_precision(cluster):
    t = get_future_time(3 * SECOND) // SECOND * SECOND
    for index, (name, unit) in enumerate(
        [("us", 1000), ("ms", 10**6), ("s", SECOND)]
    ):
        line = f"weld current={index} {t // unit - 1}"
        assert write_lines(cluster, line, f"precision={name}").status == 204

    assert export_readings(cluster, t - SECOND, t) == [
        ("weld.current", t - SECOND, 2),
        ("weld.current", t - MILLISECOND, 1),
        ("weld.current", t - 1000, 0),
    ]


def test_invalid_lines_do_not_fail_the_batch(cluster):
    t = get_future_time()
    late = cluster.get_commit_point()
    lines = [
        f'weld current="unclosed {t}',
        f"weld current=1,voltage=2 {t}",
        f"weld current=2 {late}",
        f"seal flow=9007199254740993i {t}",
        f"seal flow=5 {t + 1}",
    ]

    response = write_lines(cluster, "\n".join(lines))

    assert response.status == 422
    assert [(item["index"], item["code"]) for item in response.json["refused"]] == [
        (0, "invalid"),
        (1, "unknown_sensor"),
        (2, "too_late"),
        (3, "invalid"),
    ]
    assert "2 readings are stored and 4 are refused; line 1" in response.json["message"]
    assert export_readings(cluster, t, t + 1) == [
        ("weld.current", t, 1),
        ("seal.flow", t + 1, 5),
    ]


@pytest.mark.parametrize(
    "body, query, headers, status, message",
    [
        (b"weld current=1", "precision=h", {}, 400, 'precision="h"'),
        (b"weld current=1", "", GZIP, 400, "not valid gzip"),
        (gzip.compress(b"weld current=1")[:-4], "", GZIP, 400, "not valid gzip"),
        (b"weld current=1", "", {"Content-Encoding": "br"}, 400, '"br"'),
        (b"weld current=1 1", "max_disorder=1s", {}, 400, "source"),
        (gzip.compress(b"\n" * (17 << 20)), "", GZIP, 413, "bytes after gzip"),
        (b"weld current=1 1\n" * 200_001, "", {}, 413, "200000 readings"),
    ],
    ids=["precision", "gzip", "truncated", "encoding", "source", "bytes", "count"],
)
def test_rejects_whole_request(cluster, body, query, headers, status, message):
    response = write_lines(cluster, body, query, headers)

    assert response.status == status
    assert message in response.json["message"]


def test_shipped_configuration_holds_the_commit_point(cluster):
    config = tomllib.loads((REPOSITORY / "examples/telegraf.conf").read_text())
    query = urlsplit(config["outputs"]["influxdb_v2"][0]["urls"][0]).query
    measurement = config["inputs"]["mock"][0]["metric_name"]

    def send_heartbeat():
        now = time.time_ns()
        line = f"{measurement} alive=1i {now}"
        assert write_lines(cluster, line, query).status == 204
        return now if "telegraf-1" in list_holding_sources(cluster) else None

    wait_until(send_heartbeat)
    # The commit point may have passed the heartbeats sent before the source held.
    t = wait_until(send_heartbeat)
    time.sleep(2)
    response = write_lines(cluster, f"weld current=8 {t}", query)
    cluster.send_until_decided("DELETE", "/v1/sources/telegraf-1")

    assert response.status == 204
    assert export_readings(cluster, t, t) == [("weld.current", t, 8)]


def test_answers_503_while_the_outcome_is_unknown(start_cluster):
    cluster = start_cluster(plant=INGEST_PLANT)
    t = get_future_time()
    line = f"weld current=1 {t}\nseal flow=2 {t}".encode()
    for index in range(1, 5):
        cluster.signal_node(index, signal.SIGSTOP)
    try:
        assert cluster.send_request("POST", "/api/v2/write", line).status == 503
    finally:
        for index in range(1, 5):
            cluster.signal_node(index, signal.SIGCONT)
