"""No request aborts a node, exceeds its memory or takes what ingest needs."""

import concurrent.futures
import contextlib
import gzip
import json
import resource
import time

import pytest

from end_to_end.api.test_api_limits import (
    MAX_CONNECTION_COUNT,
    MEBIBYTE,
    check_peak_memory,
    open_connection,
)
from ingest_support import export_readings, get_future_time
from local_cluster import parse_time, wait_until
from support.api_contract import LINE_PLANT, SECOND, check_error

CALENDAR = {
    "name": "day",
    "time_zone": "Europe/Berlin",
    "shifts": [{"start": "06:00", "end": "22:00"}],
}


@pytest.fixture
def node(start_cluster):
    return start_cluster(plant=LINE_PLANT, node_count=1)


def post_readings(cluster):
    """Sends a batch that counts against the quota of bodies."""
    start_time = get_future_time(20 * SECOND)
    readings = [
        {"sensor": "weld.current", "time": start_time + index, "value": 9}
        for index in range(5000)
    ]
    return cluster.send_request("POST", "/v1/readings", {"readings": readings})


def test_series_of_sensors_with_the_longest_names_are_claimed(start_cluster):
    names = ["m" * 198 + suffix for suffix in (".a", ".b")]
    sensors = [{"name": name, "object": "weld", "kind": "analog"} for name in names]
    cluster = start_cluster(plant=LINE_PLANT | {"sensors": sensors}, node_count=1)
    time_ns = get_future_time(4 * SECOND)

    def write_line(device):
        line = f"{'m' * 198},device={device} a=1,b=2 {time_ns}"
        return cluster.send_until_decided("POST", "/api/v2/write", line.encode())

    assert write_line("first").status == 204
    assert b"would merge" in write_line("second").body
    assert export_readings(cluster, time_ns, time_ns) == [
        (names[0], time_ns, 1),
        (names[1], time_ns, 2),
    ]


def test_repeated_null_field_counts_as_absent(start_cluster, tmp_path):
    text = json.dumps(LINE_PLANT | {"calendars": [CALENDAR]})
    variants = [
        text[:-1] + ', "calendars": null}',
        text[:-1] + ', "objects": null, "sensors": null}',
        text.replace('"name": "day"', '"name": "day", "name": null'),
        text.replace('"name": "weld"', '"name": null, "name": "weld"'),
        text.replace('"100ms"', '"100ms", "cycle_time": null'),
    ]
    (tmp_path / "plant.json").write_text(variants[0])
    cluster = start_cluster(plant=tmp_path / "plant.json", node_count=1)
    for variant in [text, *variants]:
        response = cluster.send_until_decided("POST", "/v1/plant", variant.encode())
        assert response.json["differences"] == [], variant


@pytest.mark.parametrize("target", ["GET /healthz", "POST /v1/changes"])
def test_unfinished_bodies_of_other_routes_leave_ingest_its_quota(node, target):
    body_bytes = MEBIBYTE // 4
    header = f"{target} HTTP/1.1\r\nContent-Length: {body_bytes}\r\n\r\n".encode()
    with contextlib.ExitStack() as connections:
        for _ in range(192):
            connection = connections.enter_context(open_connection(node))
            connection.sendall(header + b" " * (body_bytes - 1))
        # The node reads from each connection between two of these requests.
        for _ in range(20):
            assert node.send_request("GET", "/healthz").status == 200
        wait_until(lambda: post_readings(node).status == 200, timeout=15)


def test_ingest_displaces_the_oldest_idle_connection(node):
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(open_connection(node))
            for _ in range(MAX_CONNECTION_COUNT + 200)
        ]
        wait_until(lambda: post_readings(node).status == 200, timeout=15)
        assert connections[0].recv(1) == b""
        with pytest.raises(BlockingIOError):
            connections[1000].setblocking(False)
            connections[1000].recv(1)


@pytest.mark.parametrize("field_count, status", [(260_000, 413), (200_000, 422)])
def test_line_with_many_fields_takes_bounded_memory(node, field_count, status):
    line = b"m" * 1000 + b",k=v " + b",".join([b"a=1"] * field_count)
    response = node.send_until_decided(
        "POST",
        "/api/v2/write",
        gzip.compress(line),
        headers={"Content-Encoding": "gzip"},
    )
    assert response.status == status
    check_peak_memory(node, 256 * MEBIBYTE)


@pytest.mark.parametrize(
    "template",
    [
        b'{"format":1,"objects":[%s]}',
        b'{"format":1,"sensors":[%s]}',
        b'{"format":1,"calendars":[{"shifts":[%s]}]}',
    ],
    ids=["objects", "sensors", "shifts"],
)
def test_plant_with_many_errors_takes_bounded_memory(node, template):
    body = template % b",".join([b"{}"] * 1_000_000)
    response = node.send_until_decided("POST", "/v1/plant", body)
    check_peak_memory(node, 256 * MEBIBYTE)
    check_error(response, 400, "invalid", "at least 980 more errors")


def test_history_of_large_states_is_truncated_by_size(start_cluster):
    objects = [
        {"name": "in", "type": "source", "next": ["store"]},
        {"name": "store", "type": "buffer", "capacity": 1000, "next": ["seal"]},
        {"name": "seal", "type": "station", "cycle_time": "60s", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ]
    cluster = start_cluster(
        "--initial-downtime=6h", plant={"format": 1, "objects": objects}, node_count=1
    )
    end_time = time.time_ns()
    cluster.wait_for_commit(end_time)
    path = f"/v1/objects/store/history?to={end_time}&from="
    first = cluster.get_json(path + str(end_time - 5 * 3600 * SECOND))
    check_peak_memory(cluster, 256 * MEBIBYTE)
    assert first["truncated"]
    second = cluster.get_json(f"{path}{first['to']}&limit=1")
    assert second["states"][0]["state"] == first["states"][-1]["state"]
    assert parse_time(second["states"][1]["time"]) == parse_time(first["to"]) + 1


def test_export_leaves_memory_for_the_history_of_an_object(start_cluster):
    objects = [
        {"name": "in", "type": "source", "next": ["store"]},
        {"name": "store", "type": "buffer", "capacity": 100, "next": ["seal"]},
        {"name": "seal", "type": "station", "cycle_time": "60s", "next": ["out-0"]},
    ]
    objects = [{**entry, "lp": 0} for entry in objects]
    # With this many LPs, an export reserves over a quarter of memory_budget.
    for lp in range(25):
        source = {"type": "source", "interval": "1h", "next": [f"out-{lp}"]}
        objects.append({"name": f"in-{lp}", "lp": lp, **source})
        objects.append({"name": f"out-{lp}", "lp": lp, "type": "sink"})
    sensors = [{"name": "current", "object": "seal", "kind": "analog"}]
    cluster = start_cluster(
        "--initial-downtime=2h",
        "--memory-budget=100MiB",
        "--lateness=10s",
        plant={"format": 1, "objects": objects, "sensors": sensors},
        node_count=1,
    )
    wait_until(lambda: cluster.get_commit_point() > time.time_ns() - 15 * SECOND)
    now = time.time_ns()
    readings = [
        {"sensor": "current", "time": now + index, "value": index}
        for index in range(150_000)
    ]
    cluster.send_until_decided("POST", "/v1/readings", {"readings": readings})
    cluster.wait_for_commit(now + SECOND)

    # The export exceeds the socket buffers, so it stays in progress.
    with open_connection(cluster) as export:
        export.sendall(
            b"GET /v1/readings?from=%d HTTP/1.1\r\nHost: localhost\r\n\r\n" % now
        )
        assert export.recv(12) == b"HTTP/1.1 200"
        history = cluster.send_request(
            "GET", f"/v1/objects/store/history?from={now - 3600 * SECOND}"
        )

    assert history.status == 200, history.body
    assert len(history.body) > 64 * 1024


def test_metrics_escape_a_field_name_that_is_not_utf8(node):
    line = b'weld T\xfcr=1,T\xfcr_status="open"'
    assert node.send_until_decided("POST", "/api/v2/write", line).status == 422
    assert "xfcr_status" in node.send_request("GET", "/metrics").body.decode()


def test_large_bodies_with_a_malformed_number_take_bounded_memory(node):
    fields = b",".join(b'"%d":""' % index for index in range(1_150_000))
    body = b'{"readings":[{%s},1e]}' % fields

    def post_body(_):
        return node.send_until_decided("POST", "/v1/readings", body).status

    with concurrent.futures.ThreadPoolExecutor(2) as pool:
        assert list(pool.map(post_body, range(2))) == [400, 400]
    check_peak_memory(node, 256 * MEBIBYTE)
