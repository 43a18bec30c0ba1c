"""Queries of bodies, readings, KPIs and history across edits and retention."""

import json
import random

import pytest

from ingest_support import get_future_time
from local_cluster import parse_time, wait_until
from support.api_contract import SECOND


def create_plant(source="in", has_reader=False, area="body", travel_time="300ms"):
    reader = {"name": f"{source}.body", "object": source, "kind": "body_id"}
    objects = [
        {"name": source, "type": "source", "interval": "400ms", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "50ms", "next": ["belt"]},
        {
            "name": "belt",
            "type": "conveyor",
            "capacity": 100,
            "travel_time": travel_time,
            "next": ["out"],
        },
        {"name": "out", "type": "sink"},
    ]
    return {
        "format": 1,
        "objects": [{**entry, "area": area} for entry in objects],
        "sensors": [{"name": "current", "object": "weld", "kind": "analog"}]
        + [reader] * has_reader,
    }


def post_json(node, path, body):
    response = node.send_until_decided("POST", path, body)
    assert response.status == 200, response.body
    return response.json


def apply_plant(node, plant):
    switch_time = parse_time(post_json(node, "/v1/plant", plant)["after"])
    node.wait_for_commit(switch_time + 1)
    return switch_time


def commit_reading(node, sensor, value):
    def send_reading():
        reading = {
            "sensor": sensor,
            "time": get_future_time(SECOND // 4),
            "value": value,
        }
        response = node.send_until_decided(
            "POST", "/v1/readings", {"readings": [reading]}
        )
        return b"too_late" not in response.body and reading["time"]

    node.wait_for_commit(wait_until(send_reading))


def advance_commit_point(node, seconds):
    end_time = node.get_commit_point() + seconds * SECOND
    node.wait_for_commit(end_time)
    return end_time


def list_exit_times(node, end_time):
    """Returns the time at which each body left the belt, from the belt's history."""
    exit_times, previous_ids = {}, set()
    for entry in node.get_json(f"/v1/objects/belt/history?to={end_time}")["states"]:
        part_ids = {part["id"] for part in entry["state"]["parts"]}
        exit_times.update(
            dict.fromkeys(previous_ids - part_ids, parse_time(entry["time"]))
        )
        previous_ids = part_ids
    return exit_times


@pytest.mark.parametrize("seed", [1, 2])
def test_every_departed_body_is_found(start_cluster, seed):
    node = start_cluster(plant=create_plant(), node_count=1)
    actions = ["order", "read", "replace_source", "remove_source"]
    random.Random(seed).shuffle(actions)
    source = "in"
    for action in actions:
        if action == "order":
            post_json(
                node, "/v1/orders", {"orders": [{"id": "ORDERED", "sequence": 1}]}
            )
            wait_until(
                lambda: "ORDERED" in list_exit_times(node, node.get_commit_point())
            )
        elif action == "read":
            apply_plant(node, create_plant(source, has_reader=True))
            commit_reading(node, f"{source}.body", "READ")
            wait_until(lambda: "READ" in list_exit_times(node, node.get_commit_point()))
            apply_plant(node, create_plant(source))
        elif action == "replace_source":
            source = "second"
            apply_plant(node, create_plant(source))
        else:
            for is_removed in (True, False):
                body = {"changes": [{"object": source, "remove": is_removed}]}
                node.wait_for_commit(
                    parse_time(post_json(node, "/v1/changes", body)["time"])
                )
        end_time = advance_commit_point(node, 1)
    exit_times = list_exit_times(node, end_time)
    assert {"ORDERED", "READ"} < exit_times.keys()
    for part_id, exit_time in exit_times.items():
        trace = node.get_json(f"/v1/parts/{part_id}?at={end_time}")
        assert not trace["present"]
        assert 0 < exit_time - parse_time(trace["last_seen"]) <= SECOND // 1000, trace
        assert trace["locations"][0]["object"] == "belt"
    assert node.get_json("/v1/parts/READ")["departure"]["fate"] == "shipped"
    for part_id in ("UNKNOWN", "P0-100000", "P1-0"):
        assert node.send_until_decided("GET", f"/v1/parts/{part_id}").status == 404


def check_last_seen(node, part_id, exit_time):
    trace = node.get_json(f"/v1/parts/{part_id}")
    assert 0 < exit_time - parse_time(trace["last_seen"]) <= SECOND // 1000, trace


def wait_for_exit(node, part_id, after=0):
    def get_exit_time():
        exit_time = list_exit_times(node, node.get_commit_point()).get(part_id, 0)
        return exit_time > after and exit_time

    return wait_until(get_exit_time)


def test_bodies_of_a_restored_source_are_found(start_cluster):
    node = start_cluster(plant=create_plant(), node_count=1)
    apply_plant(node, create_plant("second"))
    advance_commit_point(node, 3)
    restore_time = apply_plant(node, create_plant())
    end_time = advance_commit_point(node, 2)
    exit_times = {
        part_id: exit_time
        for part_id, exit_time in list_exit_times(node, end_time).items()
        if part_id.startswith("P0-") and exit_time > restore_time
    }
    assert exit_times
    for part_id, exit_time in exit_times.items():
        check_last_seen(node, part_id, exit_time)


def test_bodies_are_found_after_a_source_skips_serial_numbers(start_cluster):
    node = start_cluster(plant=create_plant(), node_count=1)
    body = {"changes": [{"part": "P0-5000", "move_to": "belt"}]}
    post_json(node, "/v1/changes", body)
    check_last_seen(node, "P0-5000", wait_for_exit(node, "P0-5000"))
    check_last_seen(node, "P0-5001", wait_for_exit(node, "P0-5001"))


def test_body_is_found_after_its_entry_expires(start_cluster):
    node = start_cluster(
        "--retention=12s", plant=create_plant(travel_time="13s"), node_count=1
    )
    post_json(node, "/v1/orders", {"orders": [{"id": "VIN1", "sequence": 1}]})
    wait_until(lambda: node.send_until_decided("GET", "/v1/parts/VIN1").status == 200)
    wait_until(lambda: not node.get_json("/v1/parts/VIN1")["present"])


def test_queries_of_reused_name_and_renamed_area(start_cluster):
    node = start_cluster(plant=create_plant(), node_count=1)
    start_time = advance_commit_point(node, 1)
    commit_reading(node, "current", 1.5)
    plant = create_plant(area="finish")
    plant["objects"][0]["next"] = ["former"]
    plant["objects"][1].update(name="former", renamed_from="weld")
    plant["sensors"][0]["object"] = "former"
    rename_time = apply_plant(node, plant)
    commit_reading(node, "current", 2.5)
    reuse_time = apply_plant(node, create_plant(area="finish"))
    commit_reading(node, "current", 3.5)
    end_time = advance_commit_point(node, 2)
    interval = f"from={start_time}&to={end_time}"

    lines = node.send_until_decided("GET", f"/v1/readings?object=weld&{interval}").body
    assert [json.loads(line)["value"] for line in lines.splitlines()] == [1.5, 3.5]

    history = node.get_json(f"/v1/objects/weld/history?{interval}")
    assert history["from"] == history["states"][0]["time"]
    assert parse_time(history["from"]) == reuse_time + 1

    areas = node.get_json(f"/v1/kpis?{interval}")["areas"]
    assert areas["body"]["bottleneck_candidates"][0] == "former"
    weld = node.get_json(f"/v1/kpis?object=weld&{interval}")["object"]
    for kpis, duration in (
        (areas["body"], rename_time - start_time),
        (areas["finish"], end_time - rename_time),
        (weld, end_time - reuse_time),
    ):
        seconds = duration / SECOND
        assert kpis["job_count"] > 0
        assert kpis["jobs_per_hour"] == pytest.approx(
            kpis["job_count"] * 3600 / seconds
        )
        assert kpis["covered_seconds"] == pytest.approx(seconds)


def test_kpis_count_the_jobs_that_an_edit_releases(start_cluster):
    plant = create_plant(travel_time="1h")
    source, _, belt, _ = plant["objects"]
    source["interval"] = "1h"
    belt.update(capacity=1, area="paint")
    store = {"name": "store", "type": "buffer", "capacity": 40, "initial_parts": 40}
    plant["objects"][1]["next"] = ["store"]
    plant["objects"].append({**store, "area": "body", "next": ["belt"]})
    node = start_cluster(plant=plant, node_count=1)
    advance_commit_point(node, 1)
    belt["capacity"] = 31
    switch_time = apply_plant(node, plant)
    assert node.get_json("/v1/kpis")["areas"]["body"]["job_count"] == 31
    path = f"/v1/kpis?object=store&from={switch_time}&to={switch_time + 1}"
    assert node.get_json(path)["object"]["job_count"] == 30
