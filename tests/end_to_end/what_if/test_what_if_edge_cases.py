"""Sweeps and watched bodies of what-ifs, at the edges of their definitions."""

import time

import pytest

from local_cluster import parse_time, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

COLORS = {f"metallic-gray-{index}": 1 for index in range(12)}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    # The shift ends shortly after the present time of day.
    hour = time.gmtime().tm_hour
    shift = {"start": f"{(hour + 18) % 24:02}:00", "end": f"{(hour + 2) % 24:02}:00"}
    plant = {
        "format": 1,
        "colors": COLORS,
        "calendars": [{"name": "day", "time_zone": "UTC", "shifts": [shift]}],
        "objects": [
            {"name": "in", "type": "source", "interval": "500ms", "next": ["out"]},
            {"name": "out", "type": "sink"},
            {"name": "skids", "type": "carrier_pool", "count": 1, "calendar": "day"},
        ],
    }
    return ApiClient(start_module_cluster(plant=plant, node_count=1))


def test_time_of_day_is_in_the_overtime_of_a_sweep(api):
    shift_end = api.get_json("/v1/plant")["calendars"][0]["shifts"][0]["end"]
    stop = {"object": "in", "stop_for": "1m", "at": shift_end.replace(":00", ":30")}
    sweep = {"area": "plant", "parameter": "overtime", "values": ["0s", "1h"]}
    request = run_scenario(api, shift="next", changes=[stop], sweep=sweep)["request"]
    stop_time = parse_time(request["changes"][0]["at"].replace("+00:00", ".0Z"))
    assert parse_time(request["window"]["to"]) - stop_time == 1800 * SECOND


def test_sweep_value_may_be_longer_than_a_name(api):
    values = [COLORS, {**COLORS, "metallic-gray-9": 5}]
    sweep = {"object": "in", "parameter": "color_mix", "values": values}
    scenario = run_scenario(api, horizon="1m", sweep=sweep)
    assert len({entry["name"] for entry in scenario["result"]["alternatives"]}) == 2
    assert run_scenario(api, **scenario["request"])["result"] == scenario["result"]


def test_departure_that_the_live_twin_watched_is_not_simulated(api):
    def count_shipped():
        return api.get_json("/v1/summary")["parts"]["shipped"]

    serial_number = count_shipped() + 10
    changes = [{"watch": f"P0-{serial_number}"}]
    assert api.send_request("POST", "/v1/changes", {"changes": changes}).status == 200
    wait_until(lambda: count_shipped() > serial_number)
    result = run_scenario(api, horizon="1m", changes=changes)["result"]
    assert result["departures"][0]["status"] == "left"
    assert result["departures"][0]["probability"] == 0
