"""Bodies, what-ifs and the forecast after orders, live changes and edits."""

import copy
import random
import time

import pytest

from end_to_end.plant.test_edited_history import (
    advance_commit_point,
    apply_plant,
    create_plant,
    post_json,
)
from ground_truth.objects import Deviations
from ground_truth.random_plants import RandomPlantBuilder
from ground_truth.simulation import GroundTruth
from ingest_support import get_future_time
from local_cluster import parse_time, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

HOUR = 3600 * SECOND


def commit_changes(node, changes):
    body = post_json(node, "/v1/changes", {"changes": changes})
    node.wait_for_commit(parse_time(body["time"]) + 1)


def run_what_if(node, **request):
    return run_scenario(ApiClient(node), at=node.get_commit_point(), **request)[
        "result"
    ]


def test_started_order_is_found_before_its_first_reader(start_cluster):
    plant = create_plant(travel_time="10m")
    plant["objects"][2]["capacity"] = 2000
    plant["sensors"].append({"name": "out.body", "object": "out", "kind": "body_id"})
    node = start_cluster(plant=plant, node_count=1)
    post_json(node, "/v1/orders", {"orders": [{"id": "VIN1", "sequence": 1}]})
    wait_until(lambda: "start_time" in str(node.get_json("/v1/orders")["orders"]))
    advance_commit_point(node, 1)
    trace = node.get_json("/v1/parts/VIN1")
    assert (trace["id"], trace["present"]) == ("VIN1", True)
    assert [entry["object"] for entry in trace["locations"]] == ["belt", "weld"]
    assert node.send_until_decided("GET", "/v1/parts/VIN2").status == 404


def test_forecast_has_every_acknowledged_edit(start_cluster):
    plant = create_plant()
    node = start_cluster("--forecast-horizon=1h", plant=plant, node_count=1)
    assert node.get_json("/v1/forecast")["result"]["plant"]["job_count"]["mean"] > 8000
    # The reading defers the switch.
    reading = {"sensor": "current", "time": get_future_time(4 * SECOND), "value": 1}
    post_json(node, "/v1/readings", {"readings": [reading]})
    plant["objects"][1]["cycle_time"] = "60s"
    post_json(node, "/v1/plant", plant)
    assert node.get_json("/v1/forecast")["result"]["plant"]["job_count"]["mean"] < 70


def test_default_extension_follows_a_live_calendar(start_cluster):
    start, end = (
        time.strftime("%H:%M", time.gmtime(time.time() + 3600 * hours))
        for hours in (6, 4)
    )
    plant = create_plant(travel_time="30m")
    plant["objects"][1]["cycle_time"] = "60s"
    shifts = [{"start": start, "end": end}]
    plant["calendars"] = [{"name": "day", "time_zone": "UTC", "shifts": shifts}]
    node = start_cluster(plant=plant, node_count=1)
    commit_changes(node, [{"area": "body", "set": {"calendar": "day"}}])
    stop = {"object": "weld", "after": "210m", "stop_for": "20m"}
    result = run_what_if(node, horizon="4h", baseline=True, changes=[stop])
    # The plant is off shift for 2 h after the horizon.
    assert parse_time(result["extension"]["to"]) - parse_time(result["to"]) > 2 * HOUR


def draw_changes(plant, generator):
    """Slows the first station, so that no loop fills, and changes all queues."""
    mean = generator.randint(75, 150)
    changes = [
        {"object": plant["objects"][1]["name"], "set": {"cycle_time": f"{mean}s"}}
    ]
    for entry in plant["objects"]:
        if "capacity" in entry:
            values = {"capacity": generator.randint(8, 30)}
            if "travel_time" in entry:
                values["travel_time"] = f"{generator.randint(1, 5)}m"
            changes.append({"object": entry["name"], "set": values})
    return changes


@pytest.mark.parametrize("seed", range(4))
def test_changes_and_edits_of_a_random_plant_behave_alike(start_cluster, seed):
    generator = random.Random(seed)
    plant = RandomPlantBuilder(seed).create_plant()
    changes = draw_changes(plant, generator)

    def edit_plant(selected_changes):
        edited = copy.deepcopy(plant)
        entries = {entry["name"]: entry for entry in edited["objects"]}
        for change in selected_changes:
            entries[change["object"]].update(change["set"])
        return edited

    truth = GroundTruth(edit_plant(changes), seed, 48 * 3600, Deviations(1, 1, 0))
    samples = list(truth.sample_run(600))
    expected_wip = sum(len(sample.locations) for sample in samples) / len(samples)
    node = start_cluster("--initial-downtime=1h", plant=plant, node_count=1)

    def check_what_if(**request):
        kpis = run_what_if(node, horizon="48h", **request)["plant"]
        assert kpis["job_count"]["mean"] == pytest.approx(
            samples[-1].job_count, rel=0.04
        )
        assert kpis["work_in_progress"]["mean"] == pytest.approx(expected_wip, rel=0.1)

    check_what_if(changes=changes)
    check_what_if(plant=edit_plant(changes))
    generator.shuffle(changes)
    commit_changes(node, changes[::2])
    refused = [{"type": "station", "set": {"cycle_time": "1h"}}, {"object": "absent"}]
    response = node.send_until_decided("POST", "/v1/changes", {"changes": refused})
    assert response.status == 400
    apply_plant(node, edit_plant(changes[1::2]))
    check_what_if()


@pytest.mark.parametrize("seed", range(4))
def test_bodies_of_a_random_plant_are_found_across_edits(start_cluster, seed):
    generator = random.Random(seed)
    plant = RandomPlantBuilder(seed).create_plant()
    source = plant["objects"][0]
    plant["sensors"] = [x for x in plant["sensors"] if x["object"] != source["name"]]
    node = start_cluster("--initial-downtime=4h", plant=plant, node_count=1)
    node.wait_for_commit(time.time_ns())

    def list_part_ids(time_ns):
        paths = (f"/v1/objects/{x['name']}?at={time_ns}" for x in plant["objects"][1:])
        return {
            x["id"] for path in paths for x in node.get_json(path)["state"]["parts"]
        }

    end_time = node.get_commit_point()
    part_ids = set().union(*(list_part_ids(end_time - x * HOUR) for x in range(4)))
    if seed % 2 == 0:
        source["name"] = "supply"
    else:
        plant["sensors"] = [{"name": "id", "object": source["name"], "kind": "body_id"}]
    apply_plant(node, plant)
    fork_time = node.get_commit_point()
    present_ids = list_part_ids(fork_time)
    expected = {}
    for part_id in generator.sample(sorted(part_ids), 8):
        trace = node.get_json(f"/v1/parts/{part_id}?at={fork_time}")
        assert trace["present"] == (part_id in present_ids)
        assert trace["locations"][-1]["object"] == plant["objects"][1]["name"]
        if part_id not in present_ids:
            assert trace["locations"][0]["object"] == plant["objects"][-2]["name"]
        expected[part_id] = "in_plant" if part_id in present_ids else "left"
    assert "left" in expected.values()
    expected["P0-99999"] = "unknown"
    changes = [{"watch": part_id} for part_id in expected]
    scenario = run_scenario(
        ApiClient(node), at=fork_time, horizon="1m", changes=changes
    )
    departures = scenario["result"]["departures"]
    assert {entry["id"]: entry["status"] for entry in departures} == expected
