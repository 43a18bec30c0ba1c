"""The query and verify commands."""

import contextlib
import http.server
import json
import re
import threading
import time

import pytest

from local_cluster import parse_time, run_twinwarp, run_twinwarp_json
from support.api_contract import SECOND, ApiClient, create_reading


@pytest.fixture(scope="module")
def fed_cluster(cluster):
    run_twinwarp("feed", "--url", cluster.url, "--rate", 2000, "--duration", "3s")
    cluster.wait_for_commit(parse_time(cluster.get_json("/v1/status")["now"]))
    return cluster


def export_readings(cluster, *options):
    result = run_twinwarp("query", "--url", cluster.url, "--readings", *options)
    return [json.loads(line) for line in result.stdout.splitlines()]


@contextlib.contextmanager
def serve_history_without_a_reading(cluster):
    """Yields the URL of a proxy that omits the first exported reading."""
    first_time = parse_time(export_readings(cluster)[0]["time"])

    def answer_request(path):
        interval = re.match(r"/v1/readings\?from=(\d+)&to=(\d+)", path)
        if interval and int(interval[1]) < first_time:
            begin = min(first_time, int(interval[2]))
            path = path.replace(f"from={interval[1]}", f"from={begin}")
        return 200, cluster.send_until_decided("GET", path).body

    with serve_requests(answer_request) as url:
        yield url


@contextlib.contextmanager
def serve_requests(answer_request):
    """Yields a URL; `answer_request` maps a path to a status and a body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            status, body = answer_request(self.path)
            self.send_response(status)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            self.wfile.write(body)

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("thread_count", [1, 7])
def test_verify_replays_all_history_or_an_interval(fed_cluster, thread_count):
    whole = run_twinwarp_json(
        "verify", "--url", fed_cluster.urls[1], "--threads", thread_count
    )
    readings = export_readings(fed_cluster, "--to", whole["time"])
    times = [reading["time"] for reading in readings]
    assert len(times) > 1000 and times == sorted(times)
    assert whole["cluster_digest"] == whole["replay_digest"]
    assert whole["reading_count"] == len(times)
    assert whole["resend_count"] == sum("original_time" in x for x in readings)

    start, end = times[100], times[-100]
    part = run_twinwarp_json(
        "verify", "--url", fed_cluster.urls[2], "--from", start, "--at", end
    )
    assert part["time"] == end
    assert part["replay_digest"] == part["cluster_digest"] != whole["cluster_digest"]
    assert part["reading_count"] == sum(start < time <= end for time in times)


@pytest.mark.parametrize("thread_count", [1, 7])
def test_verify_exits_with_1_if_a_reading_is_missing(fed_cluster, thread_count):
    with serve_history_without_a_reading(fed_cluster) as url:
        result = run_twinwarp(
            "verify", "--url", url, "--json", "--threads", thread_count, check=False
        )
    report = json.loads(result.stdout)
    assert result.returncode == 1
    assert report["cluster_digest"] != report["replay_digest"]


def test_verify_repeats_each_request_after_a_503(fed_cluster):
    refused_paths = set()

    def refuse_first_attempt(path):
        if path in refused_paths:
            return 200, fed_cluster.send_until_decided("GET", path).body
        refused_paths.add(path)
        return 503, b"{}"

    start = export_readings(fed_cluster)[100]["time"]
    with serve_requests(refuse_first_attempt) as url:
        report = run_twinwarp_json("verify", "--url", url, "--from", start)
    assert report["reading_count"] > 0
    routes = {path.partition("?")[0] for path in refused_paths}
    assert routes >= {"/v1/summary", "/v1/snapshot", "/v1/readings"}


def test_query_prints_the_answer_of_each_route(fed_cluster):
    name = fed_cluster.get_json("/v1/sensors")["sensors"][0]["object"]
    at = fed_cluster.get_commit_point()
    for options, path in [
        (["--at", at], f"/v1/summary?at={at}"),
        (["--object", name, "--at", at], f"/v1/objects/{name}?at={at}"),
        (
            ["--object", name, "--history", "--to", at],
            f"/v1/objects/{name}/history?to={at}",
        ),
        (["--kpis", "--to", at], f"/v1/kpis?to={at}"),
        (["--diagnostics", "--at", at], f"/v1/diagnostics?at={at}"),
        (["--refusals"], "/v1/refusals"),
    ]:
        answer = run_twinwarp_json("query", "--url", fed_cluster.url, *options)
        assert answer == fed_cluster.get_json(path)


@pytest.mark.parametrize(
    "arguments, expected",
    [
        (["query", "--object", "no such"], 'object="no such"'),
        (["query", "--at", "2200-01-01T00:00:00Z"], "is after commit_point="),
        (["verify", "--from", "2200-01-01T00:00:00Z"], "from=2200"),
        (["verify", "--at", "noon"], '--at: "noon"'),
    ],
)
def test_error_names_the_cause(cluster, arguments, expected):
    result = run_twinwarp(*arguments, "--url", cluster.url, check=False)
    assert result.returncode != 0 and result.stdout == ""
    assert expected in result.stderr


def test_export_is_complete_if_a_few_of_many_lps_are_busy(start_cluster, tmp_path):
    plant = tmp_path / "plant.json"
    run_twinwarp("generate", "--objects", 600, "--lps", 300, "--output", plant)
    cluster = start_cluster(plant=plant, node_count=1)
    sensors = cluster.get_json("/v1/sensors")["sensors"]
    names = [sensor["name"] for sensor in sensors if sensor["kind"] == "analog"]
    start = time.time_ns() + 5 * SECOND
    # The busy sensors exceed an equal share of a window, and a segment's limit.
    readings = [
        create_reading(name, start + index // 3, index, sequence=index)
        for index, name in enumerate([names[0]] * 25_000 + [names[-1]] * 5000 + names)
    ]
    assert ApiClient(cluster).post_readings(readings).status == 200
    cluster.wait_for_commit(start + len(readings))

    exported = export_readings(cluster)
    times = [line["time"] for line in exported]
    assert times == sorted(times)
    assert sorted(line["value"] for line in exported) == list(range(len(readings)))
    run_twinwarp("verify", "--url", cluster.url, "--from", start + 1000)
