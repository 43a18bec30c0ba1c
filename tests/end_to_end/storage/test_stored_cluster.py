"""The disks and backups of earlier releases keep their answers, and continue."""

import json
import shutil
import time

import pytest

from ingest_support import export_readings
from local_cluster import (
    REPOSITORY,
    parse_time,
    run_twinwarp,
    run_twinwarp_json,
)
from support.api_contract import ApiClient
from support.stored_cluster import (
    CONTINUATION,
    KILLED_CLUSTER,
    KILLED_CLUSTER_2,
    KILLED_CLUSTER_3,
    KILLED_CLUSTER_4,
    KILLED_CLUSTER_5,
    SECOND,
    open_cluster,
    read_answer,
    run_what_if,
    start_nodes,
    write_readings,
)

STOPPED_CLUSTER = REPOSITORY / "tests/data/stored-cluster.tar.xz"
ARCHIVES = {
    1: KILLED_CLUSTER,
    2: KILLED_CLUSTER_2,
    3: KILLED_CLUSTER_3,
    4: KILLED_CLUSTER_4,
    5: KILLED_CLUSTER_5,
}
RELEASES = {1: "0.1.0", 2: "af517d9", 3: "37eeff9", 4: "7ffd00f", 5: "436a7b59"}
only_version_1 = pytest.mark.parametrize("archive", [1], indirect=True)


def restore_nodes(cluster, backup, *options):
    config = cluster.directory / "node-config.json"
    for index in range(cluster.node_count):
        shutil.rmtree(cluster.directory / f"data/node-{index}")
        run_twinwarp(
            *("restore", "--config", config, "--node", index),
            *("--backup", backup, "--label", "test", *options),
        )


def check_answers(cluster, answers):
    for index, (path, expected) in enumerate(answers.items()):
        assert read_answer(cluster, path, index % cluster.node_count) == expected, path


def check_switch(cluster, record, switch_time):
    """Checks that history has one switch, from the stored model version."""
    cluster.get_json("/v1/summary")
    first, *later = ApiClient(cluster).get_json("/v1/status")["versions"]
    assert first == {"model_version": record["model_version"], "after": None}
    if record["model_version"] >= 3 and switch_time > record["backup_time"]:
        edit = later.pop(0)
        assert (edit["model_version"], edit["revision"]) == (first["model_version"], 1)
    version = cluster.get_json("/v1/node")["model_version"]
    assert [
        (entry["model_version"], parse_time(entry["after"])) for entry in later
    ] == [(version, switch_time)]


def continue_history(cluster, record):
    """Lets the holding source advance the commit point, and returns it."""
    end_time = record["commit_point"] + CONTINUATION
    write_readings(cluster, [], end_time)
    cluster.wait_for_commit(end_time)
    return end_time


def check_continuation(cluster, record):
    """Checks that the new model applied each uncommitted reading at its time."""
    switch_time = record["commit_point"]
    end_time = switch_time + CONTINUATION
    export = f"/v1/readings?from={switch_time}&to={end_time}"
    lines = cluster.send_until_decided("GET", export).body.splitlines()
    expected = record["uncommitted_readings"]
    assert sorted(
        (parse_time(line["time"]), line["sensor"], line["value"])
        for line in map(json.loads, lines)
    ) == sorted((entry["time"], entry["sensor"], entry["value"]) for entry in expected)
    report = run_twinwarp_json("verify", "--url", cluster.url, "--at", end_time)
    assert parse_time(report["from"]) == switch_time
    assert report["reading_count"] == len(expected)
    check_switch(cluster, record, switch_time)


@pytest.fixture(scope="module", params=ARCHIVES)
def archive(request):
    return ARCHIVES[request.param]


@pytest.fixture(scope="module")
def upgraded(archive, tmp_path_factory):
    """The killed cluster, a minute after its switch, and its record."""
    root = tmp_path_factory.mktemp("upgraded")
    with open_cluster(archive, root) as (cluster, record):
        shutil.copytree(cluster.directory / "data", root / "old-data")
        start_nodes(cluster)
        continue_history(cluster, record)
        yield cluster, record


def test_earlier_answers_are_unchanged(upgraded):
    cluster, record = upgraded
    check_answers(cluster, record["answers"])
    for path, expected in record["what_if_results"].items():
        assert cluster.get_json(path)["result"] == expected


def test_uncommitted_readings_are_applied_once(upgraded):
    cluster, record = upgraded
    readings = record["uncommitted_readings"]
    response = cluster.send_until_decided(
        "POST", "/v1/readings", {"readings": readings}
    )
    assert response.json["duplicates"] == len(readings)
    check_continuation(cluster, record)


@pytest.mark.parametrize("archive", [4], indirect=True)
def test_observed_time_begins_at_the_switch(upgraded):
    cluster, record = upgraded
    switch_time = record["commit_point"]
    length = SECOND // 1000
    after, across = (
        cluster.get_json(f"/v1/kpis?from={begin}&to={switch_time + length}")["plant"]
        for begin in (switch_time, switch_time - length)
    )
    assert after["observed_share"] == 2 * across["observed_share"] > 0


def test_expiry_marks_sensors_that_have_not_reported_since_the_switch(tmp_path):
    """Format 4 has stored the sources of gates, but of no other sensors."""
    with open_cluster(KILLED_CLUSTER_4, tmp_path) as (cluster, record):
        start_nodes(cluster)
        watermark = record["commit_point"] + 4 * SECOND
        write_readings(cluster, [], watermark)
        cluster.wait_for_commit(watermark)
        change = {"max_hold": "1s"}
        assert cluster.send_until_decided("PATCH", "/v1/settings", change).status == 200
        end_time = watermark + SECOND
        cluster.wait_for_commit(end_time)

        readings = export_readings(cluster, watermark + 1, end_time)
        marked_sensors = {sensor for sensor, _, value in readings if value is None}
        for name in ("respot-a", "ecoat"):
            assert f"{name}.fault" in marked_sensors
            path = f"/v1/kpis?from={watermark + 1}&to={end_time}&object={name}"
            assert cluster.get_json(path)["object"]["observed_share"] == 0


@only_version_1
def test_migration_removes_only_parts_beyond_a_capacity(upgraded):
    cluster, record = upgraded
    instants = (record["commit_point"], record["commit_point"] + 1)
    plant = json.loads((cluster.directory.parent / "plant.json").read_text())
    unlocated_parts = []
    for name in (entry["name"] for entry in plant["objects"]):
        old, new = (
            cluster.get_json(f"/v1/objects/{name}?at={instant}")["state"]
            for instant in instants
        )
        assert new["part_count"] <= new["parameters"].get("capacity", 1) + (
            name == "framing"  # It also holds a component.
        )
        if name in ("skid-loading", "booth"):
            assert new["unaccounted_count"] == max(old["part_count"] - 1, 0)
            unlocated_parts += [part for part in old["parts"] if part["unlocated"]]
        else:
            assert new["unaccounted_count"] == 0
    assert unlocated_parts

    before, after = (cluster.get_json(f"/v1/summary?at={at}") for at in instants)
    assert after["parts"].pop("entered") == sum(after["parts"].values())
    end = cluster.get_json("/v1/summary")
    assert end["failed_object_count"] == 0
    assert end["parts"]["shipped"] > before["parts"]["shipped"]
    assert end["parts"].pop("entered") == sum(end["parts"].values())


def test_migration_adds_no_output_to_oee(upgraded):
    cluster, record = upgraded
    switch_time = record["commit_point"]
    interval = f"from={switch_time}&to={switch_time + SECOND // 100}"
    for name in ("skid-loading", "booth"):
        kpis = cluster.get_json(f"/v1/kpis?{interval}&object={name}")["object"]
        assert 0 <= kpis["oee"] <= 1.1, name


@only_version_1
def test_counter_continues_from_its_last_value(upgraded):
    cluster, record = upgraded
    old, new = (
        cluster.get_json(f"/v1/objects/framing?at={record['commit_point'] + offset}")
        for offset in (0, CONTINUATION)
    )
    first, last = (
        answer["state"]["sensors"]["framing.counter"]["value"] for answer in (old, new)
    )
    assert new["state"]["gates"][0]["sensor_count"] == last - first > 0


@pytest.mark.parametrize("option", ["--at", "--from"])
def test_verify_names_the_release_for_earlier_history(upgraded, option):
    cluster, record = upgraded
    instant = record["commit_point"] - (option == "--from")
    result = run_twinwarp("verify", "--url", cluster.url, option, instant, check=False)
    assert result.returncode != 0
    version = record["model_version"]
    assert f"model_version={version}" in result.stderr
    assert f"release {RELEASES[version]}" in result.stderr


def test_robot_has_the_status_of_its_station_after_the_switch(upgraded):
    cluster, record = upgraded
    statuses = set()
    for offset in range(1, 10 * SECOND, SECOND // 4):
        at = record["commit_point"] + offset
        station, robot = (
            cluster.get_json(f"/v1/objects/{name}?at={at}")["state"]["status"]
            for name in ("framing", "framing-robot")
        )
        assert robot in (("down", "starved") if station == "down" else (station,))
        statuses.add(robot)
    assert len(statuses) > 1


@pytest.mark.parametrize("scope", ["plant", "object"])
def test_kpis_across_the_switch_combine_both_versions(upgraded, scope):
    cluster, record = upgraded
    switch_time = record["commit_point"]
    selection = "&object=booth" if scope == "object" else ""

    def get_kpis(begin, end, step=""):
        begin, end = (switch_time + seconds * SECOND for seconds in (begin, end))
        return cluster.get_json(f"/v1/kpis?from={begin}&to={end}{selection}{step}")

    whole, before, after = (
        get_kpis(*interval)[scope] for interval in [(-10, 10), (-10, 0), (0, 10)]
    )
    assert before["job_count"] > 0 and after["job_count"] > 0
    assert whole["job_count"] == before["job_count"] + after["job_count"]
    assert whole["work_in_progress"] == pytest.approx(
        (before["work_in_progress"] + after["work_in_progress"]) / 2
    )
    # The switch is at the boundary of two steps, and then inside a step.
    stepped = get_kpis(-10, 10, "&step=10s")
    assert [step[scope] for step in stepped["steps"]] == [before, after]
    stepped = get_kpis(-10, 10, "&step=4s")
    assert stepped[scope] == whole
    assert stepped["steps"][2][scope] == get_kpis(-2, 2)[scope]


@pytest.mark.parametrize("offset", [-SECOND, 0])
def test_object_history_across_the_switch_equals_point_queries(upgraded, offset):
    cluster, record = upgraded
    begin, end = record["commit_point"] + offset, record["commit_point"] + SECOND
    states = cluster.get_json(f"/v1/objects/booth/history?from={begin}&to={end}")[
        "states"
    ]
    times = [parse_time(entry["time"]) for entry in states]
    assert times[0] == begin and times == sorted(set(times)) and len(times) > 1
    for entry, next_time in zip(states, times[1:] + [end + 1]):
        for instant in (parse_time(entry["time"]), next_time - 1):
            state = cluster.get_json(f"/v1/objects/booth?at={instant}")["state"]
            del state["sensors"]
            assert entry["state"] == state


def test_part_trace_continues_across_the_switch(upgraded):
    cluster, record = upgraded
    switch_time = record["commit_point"]
    oven = cluster.get_json(f"/v1/objects/ecoat-oven?at={switch_time}")["state"]
    path = f"/v1/parts/{oven['parts'][-1]['id']}"
    before, after = (
        [
            (location["object"], location["arrival_time"])
            for location in cluster.get_json(f"{path}?at={instant}")["locations"]
        ]
        for instant in (switch_time, switch_time + CONTINUATION)
    )
    assert len(after) > len(before) > 1
    assert after[-len(before) :] == before


@pytest.mark.parametrize("offset", [-5 * SECOND, 0])
@pytest.mark.idle_cores
def test_what_if_starts_from_a_migrated_state(upgraded, offset):
    cluster, record = upgraded
    instant = record["commit_point"] + offset
    path = run_what_if(cluster, horizon="30s", at=instant)
    run = cluster.get_json(path)["result"]["runs"][0]
    start = cluster.get_json(f"/v1/summary?at={instant}")["parts"]
    assert run["failed_object_count"] == 0
    assert run["parts"]["shipped"] > start["shipped"]
    assert run["parts"].pop("entered") == sum(run["parts"].values())


@pytest.mark.idle_cores
def test_what_if_window_includes_history_before_the_switch(upgraded):
    cluster, record = upgraded
    begin = record["commit_point"] - 5 * SECOND
    window = {"from": begin, "to": begin + 30 * SECOND}
    expected, actual = (
        cluster.get_json(run_what_if(cluster, window=window, at=instant))["result"]
        for instant in (begin, begin + 1)
    )
    for area, kpis in expected["areas"].items():
        for name in ("job_count", "work_in_progress", "first_pass_yield", "oee"):
            assert actual["areas"][area][name]["mean"] == pytest.approx(
                kpis[name]["mean"], abs=0.001
            ), (area, name)


def test_extended_backup_restores_both_versions(upgraded, archive, tmp_path):
    original, record = upgraded
    backup = original.directory.parent / "backup"
    run_twinwarp("backup", "--url", original.url, "--output", backup)
    assert json.loads((backup / "manifest.json").read_text())["format_version"] == 6
    with open_cluster(archive, tmp_path) as (cluster, _):
        restore_nodes(cluster, backup)
        start_nodes(cluster)
        answers = record["answers"].items()
        check_answers(cluster, {p: a for p, a in answers if "/scenarios/" not in p})
        check_continuation(cluster, record)

        cluster.stop()
        restore_nodes(cluster, backup, "--at", record["backup_time"])
        start_nodes(cluster)
        check_switch(cluster, record, record["backup_time"])


def test_nodes_return_with_an_empty_disk_and_one_from_before_the_upgrade(upgraded):
    cluster, record = upgraded
    for index in (0, 1):
        cluster.kill_node(index)
        cluster.erase_node_disk(index)
    old_disk = cluster.directory.parent / "old-data/node-0"
    shutil.copytree(old_disk, cluster.nodes[0]["data_dir"])
    for index in (0, 1):
        cluster.start_node(index)

    check_answers(cluster, record["answers"])
    check_continuation(cluster, record)


def test_interrupted_switch_completes(archive, tmp_path):
    with open_cluster(archive, tmp_path) as (cluster, record):
        # The fault simulator interrupts the switch at many more points.
        for delay in (0, 0.1, 0.3):
            start_nodes(cluster)
            time.sleep(delay)
            for index in range(cluster.node_count):
                cluster.kill_node(index)
        for index in (1, 2):
            cluster.erase_node_disk(index)
        start_nodes(cluster)
        check_answers(cluster, record["answers"])
        continue_history(cluster, record)
        check_continuation(cluster, record)


def test_switch_completes_without_two_machines_that_are_declared_lost(
    archive, tmp_path
):
    with open_cluster(archive, tmp_path) as (cluster, record):
        for index in (0, 3, 4):
            cluster.start_node(index)
        run_twinwarp(
            *("cluster", "declare-lost", "--url", cluster.url),
            *("--node", 1, "--node", 2),
        )
        continue_history(cluster, record)
        check_continuation(cluster, record)


def test_switch_at_the_start_time(archive, tmp_path):
    with open_cluster(archive, tmp_path) as (cluster, record):
        start_time = record["start_time"]
        restore_nodes(cluster, tmp_path / "backup", "--at", start_time)
        start_nodes(cluster)
        cluster.wait_for_commit(start_time + 10 * SECOND)

        check_switch(cluster, record, start_time)
        run_twinwarp("verify", "--url", cluster.url, "--at", start_time + 10 * SECOND)
        path = f"/v1/summary?at={start_time}"
        assert cluster.get_json(path) == record["answers"][path]


@pytest.mark.parametrize("archive", [1, 2], indirect=True)
def test_an_edited_plant_replaces_a_spare_and_a_sensor_slot(archive, tmp_path):
    with open_cluster(archive, tmp_path) as (cluster, record):
        start_nodes(cluster)
        end_time = continue_history(cluster, record)
        plant = cluster.get_json("/v1/plant")
        (sealer,) = (entry for entry in plant["objects"] if entry["name"] == "sealer")
        store = {"name": "store", "renamed_from": "spare-1", "next": sealer["next"]}
        plant["objects"].append(store | {"type": "buffer", "capacity": 3})
        sealer["next"] = ["store"]
        outcome = ApiClient(cluster).send_request("POST", "/v1/plant", plant).json
        assert parse_time(outcome["after"]) > end_time
        changes = {entry["name"]: entry["change"] for entry in outcome["differences"]}
        assert (changes["store"], changes["booth:sensor1"]) == ("renamed", "removed")
        layout = cluster.get_json("/v1/layout?revision=1")
        assert layout["objects"][-1]["name"] == "store"
        check_answers(cluster, record["answers"])


def test_backup_is_restored_and_continues(archive, tmp_path):
    with open_cluster(archive, tmp_path) as (cluster, record):
        restore_nodes(cluster, tmp_path / "backup")
        start_nodes(cluster)
        end_time = record["backup_time"] + 10 * SECOND
        cluster.wait_for_commit(end_time)

        check_switch(cluster, record, record["backup_time"])
        run_twinwarp("verify", "--url", cluster.url, "--at", end_time)
        check_answers(cluster, record["backup_answers"])


@pytest.mark.parametrize("is_restored", [False, True])
def test_cleanly_stopped_cluster_keeps_its_history(tmp_path, is_restored):
    with open_cluster(STOPPED_CLUSTER, tmp_path) as (cluster, record):
        if is_restored:
            restore_nodes(cluster, tmp_path / "backup")
        start_nodes(cluster)
        first_time, last_time = record["interval"]
        expected = record["answers"]

        export = read_answer(cluster, f"/v1/readings?from={first_time}&to={last_time}")
        assert export == {"sha256": expected["readings_sha256"]}
        assert expected["digests"] == [
            cluster.get_json(f"/v1/summary?at={instant}")["digest"]
            for instant in range(last_time, first_time, -SECOND)
        ]
