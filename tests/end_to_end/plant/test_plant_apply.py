"""`twinwarp plant apply` edits the plant of a running cluster."""

import copy
import http.client
import json
import shutil
import signal
import subprocess
import time

import pytest

from ingest_support import export_readings, get_future_time, list_holding_sources
from local_cluster import (
    BINARY,
    REPOSITORY,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
    wait_until,
)
from support.api_contract import (
    LINE_PLANT,
    SECOND,
    ApiClient,
    check_error,
    create_reading,
)
from support.stored_cluster import read_answer, run_what_if

OPTIONS = ("--segment-duration=2s", "--failure-timeout=2s")


def create_edited_plant():
    """Returns LINE_PLANT with a parallel station, a renamed one, and no buffer."""
    plant = copy.deepcopy(LINE_PLANT)
    source, weld, _, seal, sink = plant["objects"]
    source["next"] = ["join"]
    weld.update(name="join", renamed_from="weld", next=["seal", "seal2"])
    plant["objects"] = [source, weld, seal | {"name": "seal2"}, seal, sink]
    plant["sensors"] = [
        {"name": "seal2.flow", "object": "seal2", "kind": "analog"},
        {"name": "join.current", "object": "join", "kind": "analog"}
        | {"renamed_from": "weld.current"},
    ]
    return plant


def apply_plant(api, plant, **options):
    """Returns the last instant of the previous revision."""
    response = api.send_request("POST", "/v1/plant", plant, **options)
    assert response.status == 200, response.body
    return parse_time(response.json["after"])


def read_answers(cluster, begin, end, node=0):
    paths = [
        f"/v1/{name}?at={end}"
        for name in ("summary", "map", "layout", "sensors", "plant", "parts/P0-1")
    ]
    for name in ("weld", "join", "queue", "seal", "seal2"):
        paths.append(f"/v1/objects/{name}?at={end}")
        paths.append(f"/v1/objects/{name}/history?from={begin}&to={end}")
        paths.append(f"/v1/kpis?object={name}&from={begin}&to={end}")
    paths += [f"/v1/{name}?from={begin}&to={end}" for name in ("kpis", "readings")]
    return {path: read_answer(cluster, path, node) for path in paths}


def get_start_time(cluster):
    return parse_time(cluster.get_json("/v1/status")["start_time"])


@pytest.fixture
def edited_path(tmp_path):
    path = tmp_path / "edited.json"
    path.write_text(json.dumps(create_edited_plant()))
    return path


@pytest.fixture(scope="module")
def switched(start_module_cluster):
    """An ApiClient, the switch time, and answers from before the switch."""
    cluster = start_module_cluster(*OPTIONS, plant=LINE_PLANT)
    api = ApiClient(cluster)
    start_time = get_start_time(cluster)
    cluster.wait_for_commit(start_time + 2 * SECOND)
    answers = read_answers(cluster, start_time, start_time + 2 * SECOND)
    switch_time = apply_plant(api, create_edited_plant(), node=3)
    cluster.wait_for_commit(switch_time + 4 * SECOND)
    return api, switch_time, answers


def test_dry_run_shows_the_difference(line_api, edited_path):
    command = ("plant", "apply", edited_path, "--url", line_api.cluster.url)
    lines = run_twinwarp(*command, "--dry-run").stdout.splitlines()
    assert {
        '+ object "seal2"',
        '- object "queue"',
        '~ object "join": renamed from "weld"',
        '- sensor "seal.flow"',
    } < set(lines)
    assert lines[-1] == "Dry run: the plant stays at revision 0."
    assert len(line_api.get_json("/v1/status")["versions"]) == 1


def test_invalid_and_unchanged_files_change_nothing(line_api):
    plant = create_edited_plant()
    response = line_api.send_request("POST", "/v1/plant", plant, base_revision=1)
    assert response.status == 409
    plant["objects"][0]["next"] = ["absent"]
    response = line_api.send_request("POST", "/v1/plant", plant)
    check_error(response, 400, "invalid", "absent")
    for plant in (LINE_PLANT, line_api.get_json("/v1/plant")):
        outcome = line_api.send_request("POST", "/v1/plant", plant).json
        assert (outcome["applied"], outcome["differences"]) == (False, [])


@pytest.mark.idle_cores
def test_what_if_tries_a_parallel_station(line_api, edited_path):
    line_api.cluster.wait_for_commit(get_start_time(line_api.cluster) + SECOND)
    command = ("what-if", "--url", line_api.cluster.url, "--plant", edited_path)
    command += ("--at", line_api.cluster.get_commit_point(), "--horizon", "2m")
    command += ("--baseline", "--stop", "seal2=1m")
    sequential, distributed = (
        run_twinwarp_json(*command, "--engine", engine)
        for engine in ("sequential", "time_warp")
    )
    assert '+ object "seal2"' in sequential["request"]["plant_differences"]
    assert sequential["result"] == distributed["result"]
    rate = sequential["result"]["plant"]["jobs_per_hour"]
    assert rate["mean"] == pytest.approx(18000, rel=0.01)
    assert rate["baseline"]["mean"] == pytest.approx(12000, rel=0.01)
    assert line_api.get_json("/v1/status")["revision"] == 0


def test_tables_are_applied(start_cluster, tmp_path):
    tables = shutil.copytree(REPOSITORY / "examples/tables", tmp_path / "tables")
    run_twinwarp("import", tables, "--output", tmp_path / "plant.json")
    cluster = start_cluster(plant=tmp_path / "plant.json", node_count=1)
    *rows, _ = (tables / "sensors.csv").read_text().splitlines()
    (tables / "sensors.csv").write_text("\n".join(rows))
    outcome = run_twinwarp_json("plant", "apply", tables, "--url", cluster.url)
    assert [entry["change"] for entry in outcome["differences"]] == ["removed"]
    assert cluster.get_json("/v1/status")["revision"] == 1


def test_earlier_answers_are_unchanged(switched):
    api, _, answers = switched
    for index, (path, expected) in enumerate(answers.items()):
        assert read_answer(api.cluster, path, index % 5) == expected, path


def test_state_migrates_by_name_and_removed_parts_are_withdrawn(switched):
    api, switch_time, _ = switched

    def list_parts(name, instant):
        state = api.get_json(f"/v1/objects/{name}", at=instant)["state"]
        return [part["id"] for part in state["parts"]]

    assert list_parts("seal", switch_time) == list_parts("seal", switch_time + 1)
    parts = api.get_json("/v1/summary", at=switch_time + 1)["parts"]
    assert parts["withdrawn"] == len(list_parts("queue", switch_time)) == 1
    for name, instant in (("seal2", switch_time), ("weld", switch_time + 1)):
        assert api.send_request("GET", f"/v1/objects/{name}", at=instant).status == 404
    interval = {"from_": switch_time + SECOND, "to": switch_time + 4 * SECOND}
    assert api.get_json("/v1/kpis", **interval)["plant"]["job_count"] == 20


@pytest.mark.idle_cores
def test_forecasts_and_what_ifs_use_the_revision_of_their_fork(switched):
    api, switch_time, _ = switched
    for name, instant in (("queue", switch_time), ("seal2", switch_time + 1)):
        changes = [{"object": name, "stop_for": "1s"}]
        run_what_if(api.cluster, at=instant, horizon="10s", changes=changes)
    options = {"at": get_future_time(20 * SECOND), "consistency": "speculative"}
    api.get_json("/v1/objects/seal2", **options)


def test_readings_are_validated_by_the_revision_at_their_time(start_cluster):
    api = ApiClient(start_cluster(*OPTIONS, plant=LINE_PLANT))
    early = get_future_time(4 * SECOND)
    acknowledged = [create_reading(n, early, 1) for n in ("weld.current", "seal.flow")]
    assert api.post_readings(acknowledged).status == 200
    last = apply_plant(api, create_edited_plant())
    assert last >= early

    names = ("weld.current", "seal.flow", "join.current", "seal2.flow")
    readings = [create_reading(n, t, 2) for t in (last, last + 1) for n in names]
    result = api.post_readings(readings + acknowledged, node=2).json
    assert [(entry["index"], entry["code"]) for entry in result["refused"]] == [
        (index, "unknown_sensor") for index in (2, 3, 4, 5)
    ]
    assert result["duplicates"] == 2
    line = f"seal2.flow value=3 {last + 2}".encode()
    assert api.send_request("POST", "/api/v2/write", line).status == 204
    assert export_readings(api.cluster, early, last + 2) == [
        *((name, early, 1) for name in names[:2]),
        *((name, last, 2) for name in names[:2]),
        *((name, last + 1, 2) for name in names[2:]),
        ("seal2.flow", last + 2, 3),
    ]
    assert api.post_readings(acknowledged).json["duplicates"] == 2
    assert run_twinwarp_json("verify", "--url", api.cluster.url)["reading_count"] == 7


@pytest.mark.parametrize("delay", [0, 0.05, 0.2, 0.6])
def test_switch_survives_the_loss_of_two_machines(start_cluster, edited_path, delay):
    cluster = start_cluster(*OPTIONS, plant=LINE_PLANT)
    coordinator = cluster.get_json("/v1/status")["coordinator"]
    receiver, survivor = (coordinator + 1) % 5, (coordinator + 2) % 5
    command = ["plant", "apply", str(edited_path), "--url"]
    with subprocess.Popen([BINARY, *command, cluster.urls[receiver]]) as process:
        time.sleep(delay)
        for index in (coordinator, receiver):
            cluster.kill_node(index)
            cluster.erase_node_disk(index)
        process.kill()
    outcome = run_twinwarp_json(*command, cluster.urls[survivor])
    assert outcome["revision"] == 1
    end_time = parse_time(outcome["after"]) + SECOND
    cluster.wait_for_commit(end_time, survivor)
    cluster.start()
    interval = (get_start_time(cluster), end_time)
    expected = read_answers(cluster, *interval, survivor)
    assert read_answers(cluster, *interval, receiver) == expected
    run_twinwarp("verify", "--url", cluster.urls[coordinator])


def test_nodes_that_missed_switches_return_and_serve_history(start_cluster):
    cluster = start_cluster(*OPTIONS, plant=LINE_PLANT)
    api = ApiClient(cluster)
    for index in (3, 4):
        cluster.kill_node(index)
    cluster.erase_node_disk(4)
    for plant in (create_edited_plant(), LINE_PLANT, create_edited_plant()):
        end_time = apply_plant(api, plant) + SECOND
    cluster.wait_for_commit(end_time)
    interval = (get_start_time(cluster), end_time)
    expected = read_answers(cluster, *interval)
    cluster.start()
    wait_until(lambda: cluster.get_json("/v1/status")["healthy"])
    cluster.stop()
    for index in (0, 1):
        cluster.erase_node_disk(index)
    cluster.start()
    assert read_answers(cluster, *interval, node=4) == expected
    run_twinwarp("verify", "--url", cluster.urls[3])


def test_feed_follows_the_revisions(start_cluster):
    cluster = start_cluster(*OPTIONS, plant=LINE_PLANT)
    api = ApiClient(cluster)
    command = ["feed", "--url", cluster.url, "--rate", "200"]
    with subprocess.Popen([BINARY, *command]) as feed:
        wait_until(lambda: list_holding_sources(cluster))
        begin = apply_plant(api, create_edited_plant()) + SECOND
        readings = export_readings(cluster, begin, begin + 2 * SECOND)
        feed.terminate()
    assert {sensor for sensor, *_ in readings} == {"seal2.flow", "join.current"}
    report = run_twinwarp_json(*command, "--duration", "1s")
    assert "unknown_sensor" not in report["refused_by_code"]
    run_twinwarp("verify", "--url", cluster.url)


def test_backup_restores_each_revision(start_cluster, tmp_path):
    cluster = start_cluster(*OPTIONS, plant=LINE_PLANT)
    command = ("backup", "--url", cluster.url, "--output", tmp_path)
    run_twinwarp(*command)
    switch_time = apply_plant(ApiClient(cluster), create_edited_plant())
    interval = (get_start_time(cluster), switch_time + SECOND)
    cluster.wait_for_commit(interval[1])
    run_twinwarp(*command)
    expected = read_answers(cluster, *interval)
    cluster.stop()

    cluster = start_cluster(backup=tmp_path, node_count=1)
    assert read_answers(cluster, *interval) == expected
    cluster.stop()
    cluster.erase_node_disk(0)
    run_twinwarp(
        *("restore", "--config", cluster.directory / "node-config.json", "--node", 0),
        *("--backup", tmp_path, "--label", "test", "--at", switch_time - 1),
    )
    cluster.start()
    assert cluster.get_json("/v1/status")["revision"] == 0
    cluster.wait_for_commit(apply_plant(ApiClient(cluster), create_edited_plant()) + 1)
    run_twinwarp("verify", "--url", cluster.url)


def test_node_that_missed_a_switch_gives_a_backup_no_genesis(start_cluster):
    cluster = start_cluster(*OPTIONS, plant=LINE_PLANT)
    connection = http.client.HTTPConnection(cluster.urls[4].removeprefix("http://"))
    connection.request("GET", "/v1/commit")
    connection.getresponse().read()
    cluster.signal_node(4, signal.SIGSTOP)
    wait_until(lambda: cluster.get_json("/v1/status")["nodes"][4]["state"] == "evicted")
    cluster.wait_for_commit(apply_plant(ApiClient(cluster), create_edited_plant()) + 1)
    expected = cluster.send_until_decided("GET", "/v1/cluster").body

    connection.request("GET", "/v1/cluster")
    cluster.signal_node(4, signal.SIGCONT)

    response = connection.getresponse()
    assert response.status == 503 or response.read() == expected
    connection.close()
    assert cluster.send_until_decided("GET", "/v1/cluster", node=4).body == expected


def test_switch_expires_with_the_history(start_cluster):
    cluster = start_cluster(*OPTIONS, "--retention=4s", plant=LINE_PLANT)
    api = ApiClient(cluster)
    switch_time = apply_plant(api, create_edited_plant())
    cluster.wait_for_commit(switch_time + 8 * SECOND)
    assert api.send_request("GET", "/v1/summary", at=switch_time).status == 410
    cluster.kill_node(1)
    cluster.erase_node_disk(1)
    cluster.start()
    api.get_json("/v1/objects/seal2", node=1)
