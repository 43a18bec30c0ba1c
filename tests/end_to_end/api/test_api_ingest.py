"""POST /v1/readings, sources, parameter changes and the refusal log."""

import ctypes
import gzip
import json
import time

import pytest

from local_cluster import parse_time, run_twinwarp, wait_until
from support.api_contract import MILLISECOND, SECOND, check_error, create_reading

pytestmark = pytest.mark.quick


def get_future_time():
    """Returns a time that is not late even on a loaded machine."""
    return time.time_ns() + 2 * SECOND


def list_refusals(response):
    return [(entry["index"], entry["code"]) for entry in response.json["refused"]]


def find_source(api, name):
    sources = api.get_json("/v1/status")["sources"]
    return next((source for source in sources if source["name"] == name), None)


def start_holding(api, name):
    def send_heartbeat():
        api.post_readings([], source=name, watermark=time.time_ns())
        return (source := find_source(api, name)) and source["holding"]

    wait_until(send_heartbeat)


def compress_zstd(data, declares_size=True):
    library = ctypes.CDLL("libzstd.so.1")
    library.ZSTD_createCCtx.restype = ctypes.c_void_p
    context = ctypes.c_void_p(library.ZSTD_createCCtx())
    content_size_flag = 200
    library.ZSTD_CCtx_setParameter(context, content_size_flag, declares_size)
    output = ctypes.create_string_buffer(len(data) + 100)
    size = library.ZSTD_compress2(context, output, len(output), data, len(data))
    library.ZSTD_freeCCtx(context)
    return output.raw[:size]


@pytest.mark.parametrize(
    "encoding, compress",
    [
        ("gzip", gzip.compress),
        ("zstd", compress_zstd),
        ("zstd", lambda data: compress_zstd(data, declares_size=False)),
        ("zstd", lambda data: compress_zstd(data[:9]) + compress_zstd(data[9:])),
    ],
)
def test_compressed_body_is_decoded_up_to_the_size_limit(line_api, encoding, compress):
    def post_body(body):
        headers = {"Content-Encoding": encoding}
        return line_api.send_request("POST", "/v1/readings", body, headers=headers)

    for size in (0, 16 << 20):
        reading = create_reading("absent", get_future_time(), 1)
        text = json.dumps({"readings": [reading]}).encode().ljust(size)
        assert list_refusals(post_body(compress(text))) == [(0, "unknown_sensor")]
    check_error(post_body(compress(text + b" ")), 413, "too_large", encoding)
    check_error(post_body(compress(text)[:-1]), 400, "invalid", encoding)


def test_readings_are_stored_exactly_and_exported_in_time_order(line_api):
    start = get_future_time()
    readings = [
        create_reading("seal.flow", start + 3, 0.1 + 0.2),
        create_reading("weld.current", start + 1, 5e-324, sequence=7),
        create_reading("weld.current", start + 1, -1.7976931348623157e308),
        create_reading("weld.fault", start + 2, False),
        create_reading("weld.current", start + 4, None),
    ]
    response = line_api.post_readings(readings + readings[:1], node=1)
    assert response.status == 200
    assert (response.json["accepted"], response.json["duplicates"]) == (5, 1)

    line_api.cluster.wait_for_commit(start + 4)
    exported = line_api.export_readings(from_=start, to=start + 4, node=2)
    assert [line | {"time": parse_time(line["time"])} for line in exported] == [
        {"sequence": 0} | readings[index] for index in (2, 1, 3, 0, 4)
    ]
    assert exported[2]["value"] is False
    assert line_api.export_readings(from_=start + 1, to=start + 3) == exported[2:4]
    interval = {"from_": start, "to": start + 4}
    assert line_api.export_readings(sensor="weld.fault", **interval) == exported[2:3]
    assert line_api.export_readings(object="seal", **interval) == exported[3:4]

    retry = line_api.post_readings(readings, node=3)
    assert (retry.status, retry.json["duplicates"]) == (200, 5)


def test_each_refusal_has_its_code_and_the_rest_is_stored(line_api):
    late = line_api.cluster.get_commit_point()
    start = get_future_time()
    response = line_api.post_readings(
        [
            create_reading("weld.current", start, 1),
            create_reading("weld.current", start, 2),
            create_reading("weld.current", late, 1, sequence=99),
            create_reading("weld.current", start + 120 * SECOND, 1),
            create_reading("weld.curent", start, 1),
            create_reading("weld.fault", start, "yes"),
        ],
        source="mixed",
    )
    assert (response.status, response.json["accepted"]) == (422, 1)
    codes = ["conflict", "too_late", "too_far_ahead", "unknown_sensor", "invalid"]
    assert list_refusals(response) == list(enumerate(codes, start=1))
    assert parse_time(response.json["commit_point"]) >= late

    line_api.cluster.wait_for_commit(start)
    [stored] = line_api.export_readings(from_=start - 1, to=start)
    assert stored["value"] == 1

    log = line_api.get_json("/v1/refusals", source="mixed", node=4)
    assert log["counts"] == {"mixed": dict.fromkeys(codes, 1)}
    assert {entry["message"] for entry in log["refusals"]} == {
        entry["message"] for entry in response.json["refused"]
    }


@pytest.mark.parametrize("timestamp", [-(2**63), -1, 0, 2**63 - 1])
def test_extreme_time_is_refused(line_api, timestamp):
    response = line_api.post_readings([create_reading("seal.flow", timestamp, 1)])
    [(_, code)] = list_refusals(response)
    assert code in (("too_far_ahead",) if timestamp > 0 else ("expired", "too_late"))


def test_invalid_request_names_the_field_and_stores_nothing(line_api):
    start = get_future_time()
    readings = [create_reading("weld.current", start, 1)]
    for fields, expected in [
        ({"watermark": start}, "watermark requires the field source"),
        ({"source": "a", "watermark": "noon"}, 'watermark: "noon"'),
        ({"source": "a", "max_disorder": "-1s"}, 'max_disorder: duration "-1s"'),
        ({"source": 5}, "source=5"),
        ({"sorce": "a"}, '"sorce"'),
    ]:
        response = line_api.post_readings(readings, **fields)
        check_error(response, 400, "invalid", expected)
    truncated = line_api.send_request("POST", "/v1/readings", b'{"readings": [{')
    check_error(truncated, 400, "invalid", "line 1, column 16")

    line_api.cluster.wait_for_commit(start)
    assert line_api.export_readings(from_=start - 1, to=start) == []


def test_silent_source_holds_the_commit_point_until_it_is_closed(line_api):
    start_holding(line_api, "gateway/1")
    watermark = time.time_ns()
    line_api.post_readings([], source="gateway/1", watermark=watermark)
    wait_until(lambda: find_source(line_api, "gateway/1")["lag_seconds"] > 2.5)

    assert line_api.cluster.get_commit_point() <= watermark
    status = run_twinwarp("status", "--url", line_api.cluster.urls[2]).stdout
    assert status.startswith("UNHEALTHY") and "gateway/1" in status.splitlines()[0]
    backlog = [create_reading("weld.current", watermark + 1, 1)]
    assert line_api.post_readings(backlog, source="gateway/1").json["accepted"] == 1

    response = line_api.send_request("DELETE", "/v1/sources/gateway%2F1", node=1)
    assert response.status == 204
    wait_until(lambda: line_api.get_json("/v1/status")["healthy"])
    line_api.cluster.wait_for_commit(watermark + 1)


def test_max_disorder_derives_the_watermark(line_api):
    start_holding(line_api, "plc")
    newest = time.time_ns() + 100 * MILLISECOND
    # A node's cluster time limits the watermark, and trails by a message's delay.
    wait_until(
        lambda: parse_time(line_api.get_json("/v1/status")["now"]) > newest + SECOND
    )
    readings = [create_reading("weld.current", newest, 1)]
    line_api.post_readings(readings, source="plc", max_disorder="10ms")

    expected = newest - 10 * MILLISECOND - 1
    wait_until(
        lambda: parse_time(find_source(line_api, "plc")["watermark"]) == expected
    )
    line_api.send_request("DELETE", "/v1/sources/plc")


def test_batch_of_many_slices_is_stored_completely(line_api):
    start_holding(line_api, "backlog")
    start = get_future_time()
    count = 10_000
    readings = [create_reading("weld.current", start + i, i) for i in range(count)]
    readings[5000]["sensor"] = "unknown"
    response = line_api.post_readings(readings, source="backlog", watermark=start)
    line_api.send_request("DELETE", "/v1/sources/backlog")

    assert list_refusals(response) == [(5000, "unknown_sensor")]
    line_api.cluster.wait_for_commit(start + count)
    exported = line_api.export_readings(from_=start - 1, to=start + count)
    assert [line["value"] for line in exported] == [
        index for index in range(count) if index != 5000
    ]


def test_parameter_change_takes_effect_at_its_time(line_api):
    start = get_future_time()
    body = {"time": start, "changes": [{"object": "queue", "set": {"capacity": "+2"}}]}
    first, retry = (line_api.send_request("POST", "/v1/changes", body) for _ in "12")
    assert (first.status, retry.json["duplicates"]) == (200, 1)
    assert parse_time(first.json["time"]) == start

    line_api.cluster.wait_for_commit(start)
    for at, expected in [(start - 1, 1), (start, 3)]:
        state = line_api.get_json("/v1/objects/queue", at=at)["state"]
        assert state["parameters"]["capacity"] == expected

    body = {"changes": [{"object": "queue", "set": {"capacity": -1}}]}
    response = line_api.send_request("POST", "/v1/changes", body)
    check_error(response, 400, "invalid", "capacity=-1")
