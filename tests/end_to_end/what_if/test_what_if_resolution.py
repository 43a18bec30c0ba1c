"""A what-if resolves shifts, areas and bodies in the plant that it simulates."""

import json
import time

import pytest

from local_cluster import REPOSITORY, parse_time, run_twinwarp, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

HOUR = 3600 * SECOND
DAY_SECONDS = 86400


def create_line(travel_time="30m"):
    return {
        "format": 1,
        "objects": [
            {"name": "in", "type": "source", "interval": "1s", "next": ["belt"]},
            {
                "name": "belt",
                "type": "conveyor",
                "capacity": 5,
                "travel_time": travel_time,
                "next": ["work"],
            },
            {"name": "work", "type": "station", "cycle_time": "1s", "next": ["out"]},
            {"name": "out", "type": "sink"},
        ],
        "sensors": [{"name": "reader", "object": "work", "kind": "body_id"}],
    }


def create_calendar(name, hour_count):
    """Has one daily shift, which begins in 2 to 3 hours."""
    start_hour = time.gmtime().tm_hour + 3
    start, end = (f"{(start_hour + offset) % 24:02}:00" for offset in (0, hour_count))
    shifts = [{"name": name, "start": start, "end": end}]
    return {"name": name, "time_zone": "UTC", "shifts": shifts}


def post_and_commit(api, path, body):
    response = api.send_request("POST", path, body)
    assert response.status == 200, response.body
    api.cluster.wait_for_commit(parse_time(response.json["time"]) + 1)


def get_window_hours(api, **request):
    result = run_scenario(api, **request)["result"]
    return (parse_time(result["to"]) - parse_time(result["from"])) / HOUR


def get_departure(api, body_id, **request):
    scenario = run_scenario(api, horizon="2h", changes=[{"watch": body_id}], **request)
    return scenario["result"]["departures"][0]


@pytest.fixture(scope="module")
def api(start_module_cluster):
    plant = json.loads((REPOSITORY / "examples/body-and-paint.json").read_text())
    del plant["calendar"]
    return ApiClient(start_module_cluster(plant=plant, node_count=1))


def test_shift_follows_edits_live_changes_and_own_changes(start_cluster):
    calendars = [create_calendar(f"h{count}", count) for count in (8, 10, 12)]
    plant = {**create_line(), "calendar": "h8", "calendars": calendars}
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    edited_plant = {**plant, "calendar": "h12"}
    changes = [{"area": "plant", "set": {"calendar": "h10", "overtime": "1h"}}]
    assert get_window_hours(api, shift="next") == 8
    assert get_window_hours(api, shift="h12", plant=edited_plant) == 12
    assert get_window_hours(api, shift="next", changes=changes) == 11
    for parameter, values in (
        ("overtime", ["0s", "2h", "1h"]),
        ("calendar", ["h8", "h10"]),
    ):
        sweep = {"area": "plant", "parameter": parameter, "values": values}
        assert get_window_hours(api, shift="next", sweep=sweep) == 10
    post_and_commit(api, "/v1/changes", {"changes": changes})
    assert get_window_hours(api, shift="h10") == 11
    # The edit replaces the live calendar, and keeps the live overtime.
    assert get_window_hours(api, shift="next", plant=edited_plant) == 13


def test_time_in_a_skipped_hour_selects_the_next_day(start_cluster):
    midnight = int(time.time()) // DAY_SECONDS * DAY_SECONDS - DAY_SECONDS
    calendar = create_calendar("day", 8)
    calendar["utc_offsets_zone"] = calendar["time_zone"]
    calendar["utc_offsets"] = [[0, 3600], [midnight + 3600, 7200]]
    plant = {**create_line(), "calendars": [calendar]}
    api = ApiClient(start_cluster("--initial-downtime=50h", plant=plant, node_count=1))
    fork_time = midnight * SECOND + 8 * HOUR
    api.cluster.wait_for_commit(fork_time)
    window = {"from": "02:00", "to": "02:30"}
    assert get_window_hours(api, at=fork_time, window=window) == 0.5


def test_request_with_an_edited_plant_is_repeatable(api):
    plant = api.get_json("/v1/plant")
    framing = next(entry for entry in plant["objects"] if entry["name"] == "framing")
    framing["cycle_time"] = "70s"
    scenario = run_scenario(api, horizon="8h", baseline=True, plant=plant)
    request = scenario["request"]
    assert run_scenario(api, **request)["result"] == scenario["result"]
    unedited_id = run_scenario(api, horizon="1m")["id"]
    for invalid_id in (None, "", "0-0", "../x", 7, unedited_id):
        body = {**request, "plant_scenario": invalid_id}
        response = api.cluster.send_until_decided("POST", "/v1/scenarios", body)
        assert response.status == 400
        assert "plant_scenario" in response.json["error"]["message"]


def test_command_reports_an_area_that_the_edit_empties(api):
    plant = api.get_json("/v1/plant")
    for entry in plant["objects"]:
        if entry.get("area") == "store":
            entry["area"] = "body"
    scenario_id = run_scenario(api, horizon="1h", plant=plant)["id"]
    options = ("--url", api.cluster.url, "--id", scenario_id, "--area", "store")
    assert "\nstore " in run_twinwarp("what-if", *options).stdout


def test_comparison_lists_the_deadlocks_of_each_alternative(api):
    sweep = {"object": "repair-queue", "parameter": "capacity", "values": [80, 0]}
    start_time = api.get_json("/v1/status")["start_time"]
    request = {"at": start_time, "horizon": "48h", "replications": 5, "seed": 1}
    changes = [{"object": "repair-queue", "set": {"capacity": 0}}]
    expected = [
        {"seed": run["seed"], "objects": cycle}
        for run in run_scenario(api, changes=changes, **request)["result"]["runs"]
        for cycle in run["deadlocks"]
    ]
    scenario = run_scenario(api, sweep=sweep, **request)
    assert {
        entry["index"]: entry.get("deadlocks")
        for entry in scenario["result"]["alternatives"]
    } == {0: None, 1: expected}
    report = run_twinwarp("what-if", "--url", api.cluster.url, "--id", scenario["id"])
    assert report.stdout.count("capacity 0: deadlock with seed") == len(expected)


def test_own_order_is_not_started_in_the_alternative_that_has_it(api):
    alternatives = [{}, {"changes": [{"orders": [{"id": "RUSH", "sequence": 1}]}]}]
    scenario = run_scenario(
        api, horizon="1m", changes=[{"watch": "RUSH"}], alternatives=alternatives
    )
    assert {
        entry["index"]: entry["departures"][0]["status"]
        for entry in scenario["result"]["alternatives"]
    } == {0: "unknown", 1: "not_started"}


def start_orders(api, order_count):
    orders = [{"id": f"V{index}", "sequence": index} for index in range(order_count)]
    post_and_commit(api, "/v1/orders", {"orders": orders})
    wait_until(
        lambda: [order["status"] for order in api.get_json("/v1/orders")["orders"]]
        == ["started"] * order_count
    )


def test_started_order_leaves_although_no_reader_has_identified_it(start_cluster):
    plant = create_line()
    plant["objects"][1]["capacity"] = 1800
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    start_orders(api, 2)
    first, second = (get_departure(api, name, baseline=True) for name in ("V0", "V1"))
    assert (first["status"], first["probability"]) == ("in_plant", 1)
    assert first["baseline"]["time"] == first["time"]
    first_time, second_time = (
        parse_time(departure["time"]["mean"]) for departure in (first, second)
    )
    assert second_time - first_time == pytest.approx(SECOND, rel=0.01)


def test_started_order_has_left_if_its_part_shipped_unread(start_cluster):
    api = ApiClient(start_cluster(plant=create_line("1s"), node_count=1))
    start_orders(api, 6)
    assert get_departure(api, "V0")["status"] == "left"


def test_order_and_its_provisional_id_have_the_same_departure(start_cluster):
    plant = create_line()
    plant["objects"][1]["capacity"] = 1800
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    start_orders(api, 1)
    body_ids = ["V0", *(f"P0-{serial_number}" for serial_number in range(600))]
    changes = [{"watch": body_id} for body_id in body_ids]
    result = run_scenario(api, horizon="2h", changes=changes)["result"]
    times = {entry["id"]: entry["time"]["mean"] for entry in result["departures"]}
    order_time = times.pop("V0")
    assert order_time is not None
    assert list(times.values()).count(order_time) == 1
