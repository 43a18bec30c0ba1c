"""A result is not settled while a change is still in effect, or yet to have one."""

import time

import pytest

from local_cluster import parse_time
from support.api_contract import ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores


@pytest.fixture
def start_plant(start_cluster):
    def start(objects, **fields):
        plant = {"format": 1, "objects": objects, **fields}
        options = {"plant": plant, "node_count": 1}
        return ApiClient(start_cluster("--forecast-horizon=0s", **options))

    return start


def create_line(name, cycle_time, **fields):
    station = {"name": name, "type": "station", "cycle_time": cycle_time, **fields}
    return [
        {"name": f"{name}-in", "type": "source", "next": name},
        station | {"next": f"{name}-out"},
        {"name": f"{name}-out", "type": "sink"},
    ]


def create_crew_plant():
    repairs = {"mtbf": "87000h", "mttr": "10m", "repair_crew": "mechanics"}
    return [
        {"name": "mechanics", "type": "crew", "count": 1},
        *create_line("fast", "60s", **repairs),
        *create_line("slow", "120s", **repairs),
    ]


def create_shift_fields():
    """Returns a calendar whose shift of 8 h begins in 3 to 4 hours."""
    start, end = (
        time.strftime("%H:00", time.gmtime(time.time() + 3600 * hours))
        for hours in (4, 12)
    )
    shifts = [{"start": start, "end": end}]
    calendar = {"name": "day", "time_zone": "UTC", "shifts": shifts}
    return {"calendar": "day", "calendars": [calendar]}


def create_shop(body_cycle_time, paint_cycle_time, initial_parts):
    store = {"capacity": 200, "initial_parts": initial_parts, "next": "booth"}
    body = [
        {"name": "panels", "type": "source", "next": "weld"},
        {"name": "weld", "type": "station", "next": "store"}
        | {"cycle_time": body_cycle_time},
        {"name": "store", "type": "buffer", **store},
    ]
    paint = [
        {"name": "booth", "type": "station", "next": "out"}
        | {"cycle_time": paint_cycle_time},
        {"name": "out", "type": "sink"},
    ]
    return [x | {"area": "body"} for x in body] + [x | {"area": "paint"} for x in paint]


def list_ranked_gains(result):
    assert result["is_settled"] is True
    return [
        (entry["name"], totals["plant"]["job_count"]["difference"]["mean"])
        for entry in result["alternatives"]
        for totals in [entry.get("extension", {}).get("overall") or entry]
    ]


def apply_live_change(api, change):
    response = api.cluster.send_until_decided(
        "POST", "/v1/changes", {"changes": [change]}
    )
    api.cluster.wait_for_commit(parse_time(response.json["time"]) + 1)


def test_repair_orders_are_ranked_after_the_repairs(start_plant):
    repairs = [
        {"object": name, "set": {"remaining_repair_time": duration}}
        for name, duration in (("fast", "150m"), ("slow", "105m"))
    ]
    alternatives = [
        {"name": name, "changes": [{"object": name, "set": {"repair_priority": 1}}]}
        for name in ("slow", "fast")
    ]
    result = run_scenario(
        start_plant(create_crew_plant()),
        horizon="2h",
        changes=repairs,
        alternatives=alternatives,
    )["result"]
    assert list_ranked_gains(result) == [
        ("fast", pytest.approx(-277.5, abs=2)),
        ("slow", pytest.approx(-307.5, abs=2)),
    ]


@pytest.mark.parametrize(
    "live_change, change, expected_gain",
    [
        ({"stop_for": "6h"}, {"object": "fast", "stop_for": "0s"}, 360),
        (
            {"set": {"remaining_repair_time": "6h"}},
            {"object": "mechanics", "stop_for": "1h"},
            -60,
        ),
    ],
)
def test_comparison_outlasts_a_live_stoppage(
    start_plant, live_change, change, expected_gain
):
    api = start_plant(create_crew_plant())
    apply_live_change(api, {"object": "fast", **live_change})
    alternatives = [{"name": "changed", "changes": [change]}, {"name": "unchanged"}]
    scenario = run_scenario(api, horizon="2h", at="now", alternatives=alternatives)
    gains = dict(list_ranked_gains(scenario["result"]))
    assert gains["changed"] == pytest.approx(expected_gain, abs=3)


def test_bodies_leave_an_oven_after_a_longer_dwell_time(start_plant):
    oven = {"capacity": 400, "dwell_time": "30m", "initial_parts": 30}
    objects = [
        {"name": "in", "type": "source", "next": "booth"},
        {"name": "booth", "type": "station", "cycle_time": "60s", "next": "oven"},
        {"name": "oven", "type": "oven", "next": "polish", **oven},
        {"name": "polish", "type": "station", "cycle_time": "30s", "next": "out"},
        {"name": "out", "type": "sink"},
    ]
    dwell = [
        {"object": "oven", "after": after, "set": {"dwell_time": duration}}
        for after, duration in (("50m", "4h"), ("55m", "30m"))
    ]
    alternatives = [
        {"name": "stop", "changes": [{"object": "booth", "stop_for": "10m"}]},
        {"name": "dwell", "changes": dwell},
    ]
    api = start_plant(objects)
    result = run_scenario(api, horizon="2h", alternatives=alternatives)["result"]
    assert list_ranked_gains(result) == [("dwell", 0), ("stop", -10)]


def test_overtime_that_fills_a_store_is_ranked_once_it_ships(start_plant):
    api = start_plant(create_shop("60s", "40s", 0), **create_shift_fields())
    overtime = {"area": "body", "set": {"overtime": "1h"}}
    alternatives = [{"name": "regular"}, {"name": "overtime", "changes": [overtime]}]
    result = run_scenario(api, shift="next", alternatives=alternatives)["result"]
    best, regular = list_ranked_gains(result)
    assert best[0] == "overtime" and best[1] >= 55 and regular[1] == 0


def test_searches_act_within_the_next_shift(start_plant):
    api = start_plant(create_shop("30s", "60s", 100), **create_shift_fields())

    def search_value(job_count, **search):
        search |= {"min": "0s", "max": "2h", "probability": 1}
        target = {"kpi": "job_count", "at_least": job_count}
        request = {"shift": "next", "replications": 1, "target": target}
        return run_scenario(api, **request, search=search)["result"]["search"]["value"]

    assert search_value(510, area="paint", parameter="overtime") in ("30m", "31m")
    assert search_value(400, object="booth", parameter="stop_for") in ("1h19m", "1h20m")


def test_watch_needs_a_change_of_its_own(start_plant):
    api = start_plant(create_line("weld", "60s"))
    change = {"object": "weld", "stop_for": "2h", "watch": "P0-17"}
    body = {"horizon": "1h", "changes": [change]}
    response = api.cluster.send_until_decided("POST", "/v1/scenarios", body)
    assert response.status == 400 and b"watch: allows only after" in response.body
