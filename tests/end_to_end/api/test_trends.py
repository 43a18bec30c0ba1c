"""Trends and long reads of history that a catch-up has stored in spans."""

import csv
import json
import random
import statistics
import subprocess
import time

import pandas
import pytest

import twinwarp
from local_cluster import parse_time, run_twinwarp
from support.api_contract import (
    LINE_PLANT,
    MILLISECOND,
    SECOND,
    ApiClient,
    check_error,
    create_reading,
)
from twinwarp import frames

pytestmark = pytest.mark.quick

MINUTE = 60 * SECOND
TREND_PATH = "/v1/sensors/weld.current/trend"


@pytest.fixture(scope="module")
def api(start_module_cluster):
    options = ("--initial-downtime=1h", "--lateness=2h")
    return ApiClient(start_module_cluster(*options, plant=LINE_PLANT))


@pytest.fixture(scope="module")
def start_time(api):
    return parse_time(api.get_json("/v1/status")["start_time"])


@pytest.fixture(scope="module")
def readings(api, start_time):
    """Times and values of `weld.current`: a gap, and a burst that exceeds a window."""
    generator = random.Random(1)
    offsets = [
        *range(SECOND, 20 * MINUTE + 1, SECOND),
        *range(40 * MINUTE, 40 * MINUTE + 25 * SECOND, MILLISECOND),
        *range(41 * MINUTE, 59 * MINUTE, 7 * SECOND),
    ]
    result = [(start_time + offset, generator.uniform(-9, 9)) for offset in offsets]
    result[599:629] = [(time_ns, None) for time_ns, _ in result[599:629]]
    batch = [create_reading("weld.current", *reading) for reading in result]
    batch += [create_reading("weld.fault", t, 0) for t, _ in result[::100]]
    response = api.cluster.send_until_decided(
        "POST", "/v1/readings", {"readings": batch}
    )
    assert response.status == 200, response.body
    run_twinwarp("cluster", "set", "--url", api.cluster.url, "--lateness", "0s")
    api.cluster.wait_for_commit(time.time_ns())
    return result


def aggregate_values(values):
    if not values:
        return {"count": 0, "min": None, "max": None, "mean": None, "last": None}
    return {
        "count": len(values),
        "min": min(values),
        "max": max(values),
        "mean": pytest.approx(statistics.fmean(values), abs=1e-12),
        "last": values[-1],
    }


@pytest.mark.parametrize("offset, length", [(0, 60), (-100, 161), (7, 34)])
def test_trend_aggregates_the_readings(api, start_time, readings, offset, length):
    begin = start_time + offset * MINUTE
    end = min(begin + length * MINUTE, start_time + 60 * MINUTE)

    trend = api.get_json(TREND_PATH, from_=begin, to=end, step="3m")

    expected = []
    for step_begin in range(begin, end, 3 * MINUTE):
        step_end = step_begin + 3 * MINUTE
        values = [v for t, v in readings if step_begin < t <= min(step_end, end)]
        if step_end > start_time:
            good_values = [value for value in values if value is not None]
            expected.append({"time": step_end, **aggregate_values(good_values)})
    assert [x | {"time": parse_time(x["time"])} for x in trend["points"]] == expected
    assert [[*map(parse_time, x.values())] for x in trend["unobserved"]] == [
        [start_time + 600 * SECOND, start_time + 630 * SECOND]
    ]


def test_trend_that_begins_in_an_outage_lists_it(api, start_time, readings):
    begin = start_time + 610 * SECOND
    trend = api.get_json(TREND_PATH, from_=begin, to=begin + MINUTE, step="10s")
    assert [[*map(parse_time, x.values())] for x in trend["unobserved"]] == [
        [begin, start_time + 630 * SECOND]
    ]


def test_trend_refuses_invalid_parameters(api, readings):
    for step, text in (("0s", "step must be positive"), ("1ms", "at most 10000")):
        response = api.send_request("GET", TREND_PATH, step=step)
        check_error(response, 400, "invalid", text)
    response = api.send_request("GET", "/v1/sensors/absent/trend", step="1d")
    check_error(response, 404, "not_found", "absent")


def test_export_of_a_sensor_has_each_reading_once(api, start_time, readings):
    begin, end = start_time + 95 * SECOND, start_time + 50 * MINUTE + 1
    exported = api.cluster.send_until_decided(
        "GET", f"/v1/readings?sensor=weld.current&from={begin}&to={end}"
    )
    lines = map(json.loads, exported.body.splitlines())
    assert [(parse_time(line["time"]), line["value"]) for line in lines] == [
        reading for reading in readings if begin < reading[0] <= end
    ]


def test_long_history_equals_its_pages(api, start_time, readings):
    def read_changes(begin, end):
        path = f"/v1/objects/weld/history?detail=status&limit=10000&to={end}"
        changes = []
        while begin < end:
            page = api.cluster.get_json(f"{path}&from={begin}")
            changes += page["states"][1:]
            begin = parse_time(page["to"])
        return changes

    times = range(start_time + SECOND, start_time + 30 * MINUTE, 29 * SECOND)
    pages = [x for page in zip(times, times[1:]) for x in read_changes(*page)]
    assert len(pages) > 10_000
    assert read_changes(times[0], times[-1]) == pages


def test_compressed_export_equals_the_plain_one(api, start_time, readings):
    for end in (start_time, start_time + 50 * MINUTE):
        path = f"/v1/readings?to={end}"
        plain = api.cluster.send_until_decided("GET", path).body

        body = api.send_request("GET", "/v1/readings", to=end, compression="zstd").body

        assert subprocess.check_output(["zstd", "-d"], input=body) == plain
    assert len(body) < len(plain) / 4
    response = api.send_request("GET", "/v1/readings", compression="gzip")
    check_error(response, 400, "invalid", "must be zstd")


def test_station_kpis_equal_those_of_each_object(api, start_time, readings):
    query = {"from_": start_time, "to": start_time + 50 * MINUTE, "step": "20m"}

    rows = api.get_json("/v1/kpis/stations", **query)["rows"]
    table = api.send_request("GET", "/v1/kpis/stations", format="csv", **query).body

    assert [row | {"area": None, "bottleneck": None} for row in rows] == [
        step | step["object"] | {"object": name, "area": None, "bottleneck": None}
        for name in ("weld", "seal")
        for step in api.get_json("/v1/kpis", object=name, **query)["steps"]
    ]
    assert len(rows) == 6 and rows[0]["job_count"] > 3000
    csv_rows = list(csv.DictReader(table.decode("utf-8-sig").splitlines()))
    assert [{name: x[name] for name in rows[0]} for x in csv_rows] == [
        {name: "" if value is None else str(value) for name, value in row.items()}
        for row in rows
    ]
    response = api.send_request("GET", "/v1/kpis/stations", format="xml")
    check_error(response, 400, "invalid", "must be json or csv")


def test_data_frames_keep_times_and_values(api, start_time, readings):
    interval = (start_time, start_time + 12 * MINUTE)
    with twinwarp.Client(api.cluster.urls) as client:
        frame = frames.fetch_readings(client, *interval, sensor="weld.current")
        trend = frames.fetch_trend(client, "weld.current", *interval, "12m")
        kpis = frames.fetch_station_kpis(client, *interval)

    values = [None if pandas.isna(value) else value for value in frame["value"]]
    assert list(zip((x.value for x in frame["time"]), values)) == readings[:720]
    assert frame["original_time"].isna().all()
    assert trend.index[0].value == interval[1]
    assert list(trend["mean"]) == pytest.approx([frame["value"].mean()])
    assert list(kpis["object"]) == ["weld", "seal"]
    assert kpis["to"][0].value == interval[1]


def test_parquet_file_equals_the_data_frame(api, start_time, readings, tmp_path):
    pytest.importorskip("pyarrow")
    interval = (start_time, start_time + 50 * MINUTE)
    with twinwarp.Client(api.cluster.urls) as client:
        frames.write_parquet(client, tmp_path / "readings.parquet", *interval)
        expected = frames.fetch_readings(client, *interval)

    actual = pandas.read_parquet(tmp_path / "readings.parquet")
    pandas.testing.assert_frame_equal(actual, expected)
    assert len(actual) > 26_000
