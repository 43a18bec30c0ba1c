"""Readings that are refused as too late are kept, once, in the late archive."""

import json
import signal
from types import SimpleNamespace

import pytest

import twinwarp
from local_cluster import parse_time, run_twinwarp, wait_until
from support.api_contract import (
    LINE_PLANT,
    SECOND,
    ApiClient,
    check_error,
    create_reading,
)


@pytest.fixture
def api(start_cluster):
    return ApiClient(start_cluster(plant=LINE_PLANT))


def create_late_readings(api, count):
    begin = api.cluster.get_commit_point() + 1
    api.cluster.wait_for_commit(begin + count)
    return [
        create_reading("weld.current", begin + index, index / 8, sequence=0)
        for index in range(count)
    ]


def archive_readings(api, readings, node=0):
    def is_archived():
        refusals = api.cluster.send_until_decided(
            "POST", "/v1/readings", {"readings": readings}, node
        ).json["refused"]
        assert [entry["code"] for entry in refusals] == ["too_late"] * len(readings)
        return all(entry["archived"] for entry in refusals)

    wait_until(is_archived)


def export_archive(cluster, query="", node=0):
    response = cluster.send_until_decided("GET", f"/v1/late-readings{query}", node=node)
    assert response.status == 200, response.body
    lines = map(json.loads, response.body.splitlines())
    return [line | {"time": parse_time(line["time"])} for line in lines]


def test_late_readings_are_listed_once_and_change_no_history(api):
    readings = create_late_readings(api, 80_000)
    summary = api.get_json("/v1/summary")
    archive_readings(api, readings[50_000:0:-1], node=1)
    archive_readings(api, readings[30_000:] + readings[:1] * 2, node=2)

    assert export_archive(api.cluster, node=3) == readings
    query = f"?from={readings[9]['time']}&to={readings[70_000]['time']}"
    assert export_archive(api.cluster, query) == readings[10:70_001]
    assert export_archive(api.cluster, "?sensor=weld.fault") == []
    assert api.export_readings() == []
    assert api.get_json("/v1/summary", at=summary["time"]) == summary


def test_only_late_readings_of_sensors_are_archived(api):
    (late,) = create_late_readings(api, 1)
    readings = [late, late | {"value": None}, late | {"sensor": "unknown"}]
    archive_readings(api, readings[:2])
    refusals = api.post_readings(readings).json["refused"]
    assert ["archived" in entry for entry in refusals] == [True, True, False]
    change = {"time": late["time"], "changes": [{"object": "weld", "stop_for": "1s"}]}
    (refusal,) = api.send_request("POST", "/v1/changes", change).json["refused"]
    assert refusal["code"] == "too_late" and "archived" not in refusal
    line = f"seal flow=4 {late['time'] + 1}".encode()
    assert api.cluster.send_until_decided("POST", "/api/v2/write", line).status == 422

    lines = api.send_request("GET", "/v1/late-readings").body.splitlines()
    assert [json.loads(line)["value"] for line in lines] == [0, None, 4]


def test_readings_before_the_start_time_are_not_archived(api):
    (late,) = create_late_readings(api, 1)
    start_time = parse_time(api.get_json("/v1/status")["start_time"])
    readings = [late | {"time": time} for time in (-3600 * SECOND, -1, 0, start_time)]
    refusals = api.post_readings(readings).json["refused"]
    assert [(x["code"], "archived" in x) for x in refusals] == 4 * [("too_late", False)]

    archive_readings(api, [late])
    assert export_archive(api.cluster) == [late]


def test_archive_survives_the_loss_of_every_disk_in_turn(api):
    cluster = api.cluster
    readings = create_late_readings(api, 40_000)
    for index in (3, 4):
        cluster.signal_node(index, signal.SIGSTOP)
    archive_readings(api, readings)
    for indexes in [(3, 4), (0, 1), (2,)]:
        for index in indexes:
            cluster.kill_node(index)
            cluster.erase_node_disk(index)
        for index in indexes:
            cluster.start_node(index)
        assert export_archive(cluster, node=indexes[0]) == readings
        run_twinwarp("cluster", "wait", "--url", cluster.url)


def test_export_ends_at_the_retention_floor(start_cluster):
    options = ("--retention=2s", "--segment-duration=1s")
    api = ApiClient(start_cluster(*options, plant=LINE_PLANT, node_count=1))
    begin = api.cluster.get_commit_point()
    api.cluster.wait_for_commit(begin + 3 * SECOND)
    response = api.send_request("GET", "/v1/late-readings", from_=begin)
    check_error(response, 410, "expired", "before the retained history")


def test_backup_follows_the_archive_and_restores_it(api, start_cluster, tmp_path):
    def back_up_pages():
        run_twinwarp("backup", "--url", api.cluster.url, "--output", tmp_path)
        return {path: path.stat().st_ino for path in tmp_path.glob("late-readings/*")}

    readings = create_late_readings(api, 40_000)
    archive_readings(api, readings[::2])
    first_pages = back_up_pages()
    archive_readings(api, readings[1::2])
    pages = back_up_pages()
    assert not first_pages.keys() & pages.keys()
    assert back_up_pages() == pages
    min(pages).write_bytes(b"damaged")
    assert back_up_pages().keys() == pages.keys()
    api.cluster.stop()

    assert export_archive(start_cluster(backup=tmp_path)) == readings


def test_restore_names_a_lost_file_of_late_readings(api, tmp_path):
    backup = tmp_path / "backup"
    archive_readings(api, create_late_readings(api, 10))
    run_twinwarp("backup", "--url", api.cluster.url, "--output", backup)
    (page,) = backup.glob("late-readings/*")
    page.unlink()
    result = run_twinwarp("backup", "--url", api.cluster.url, "--output", backup)
    assert "has lost" not in result.stderr
    page.unlink()
    api.cluster.stop()
    api.cluster.erase_node_disk(0)

    arguments = ["--config", api.cluster.directory / "node-config.json", "--node", 0]
    result = run_twinwarp("restore", *arguments, "--backup", backup, "--label", "a")

    assert "has lost 1 files of late readings" in result.stderr


def test_python_writer_repeats_a_reading_until_it_is_archived(api, monkeypatch):
    (late,) = create_late_readings(api, 1)
    client = twinwarp.Client(api.cluster.urls)
    send_until_decided = client.transport.send_until_decided
    responses = []

    def deny_first_archiving(*arguments, **options):
        response = send_until_decided(*arguments, **options)
        if arguments[0] == "POST" and b'"archived":true' in response.data:
            responses.append(response)
            if len(responses) == 1:
                data = response.data.replace(b"true", b"false")
                return SimpleNamespace(data=data, headers=response.headers)
        return response

    monkeypatch.setattr(client.transport, "send_until_decided", deny_first_archiving)
    # A hedged copy would get a response of its own.
    monkeypatch.setattr(twinwarp.hedging, "_HEDGE_DELAYS_SECONDS", ())
    refusals = []
    with twinwarp.Writer(client, "gateway", on_refusal=refusals.append) as writer:
        reading = writer.write(late["sensor"], late["value"], late["time"])

    assert len(responses) == 2
    assert [refusal.reading for refusal in refusals] == [reading]
    assert list(client.iterate_late_readings(0, late["time"])) == [reading]
