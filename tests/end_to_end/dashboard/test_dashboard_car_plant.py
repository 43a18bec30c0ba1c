"""The dashboard on examples/car-plant.json, as a planner uses it."""

import json
import re
import time
from datetime import datetime, timezone

import pytest

from local_cluster import REPOSITORY, parse_time, wait_until
from support.api_contract import LINE_PLANT, MILLISECOND, SECOND, ApiClient
from support.browser import PAGE_SIZE
from support.dashboard_support import (
    PANEL,
    SEARCH_FIELD,
    commit_changes,
    commit_readings,
    format_local_time,
    select_card,
)
from support.what_if_support import run_scenario

HOUR = 3600 * SECOND
# The cluster recomputes its forecast about every 50 s.
FORECAST_TIMEOUT_SECONDS = 240
PLANT = json.loads((REPOSITORY / "examples/car-plant.json").read_text())
# Without breaks, no result depends on the time of day.
del PLANT["calendar"]
AREAS = {entry["area"] for entry in PLANT["objects"]}
DOWN = select_card("Down")
STALLED_AREAS = select_card("Stalled areas")
# Redraws the map. Returns the color of each outline and the texts inside it.
LIST_OUTLINES_SCRIPT = """
const context = document.querySelector(".map canvas").getContext("2d");
const [outlines, texts] = [[], []];
context.strokeRect = (...values) =>
  outlines.push([context.strokeStyle, new DOMRect(...values)]);
context.fillText = (text, x, baseline) => texts.push({ text, x, y: baseline - 4 });
document.querySelector(".map-buttons :last-child").click();
delete context.strokeRect;
delete context.fillText;
return outlines.map(([color, { left, right, top, bottom }]) => [
  color,
  texts.filter(({ x, y }) => x >= left && x <= right && y >= top && y <= bottom)
    .map(({ text }) => text),
]);
"""


@pytest.fixture(scope="module")
def api(start_module_cluster):
    """The plant with framing-4 stopped, and a forecast that includes the stop."""
    api = ApiClient(start_module_cluster(plant=PLANT, node_count=1))
    commit_readings(api, {"sealer-8.body": "Vin7a"})
    stop_time = commit_changes(api, {"object": "framing-4", "stop_for": "12h"})
    wait_until(lambda: get_fork_time(api) > stop_time, FORECAST_TIMEOUT_SECONDS)
    return api


@pytest.fixture
def running_api(start_cluster):
    return ApiClient(start_cluster(plant=PLANT, node_count=1))


def get_fork_time(api):
    return parse_time(api.get_json("/v1/forecast")["commit_point"])


def open_forecast(browser, api, offset, selection=""):
    """Shows the plant `offset` from now, and returns that time."""
    seconds = (time.time_ns() + offset) // SECOND
    at = f"{datetime.fromtimestamp(seconds, timezone.utc):%Y-%m-%dT%H:%M:%SZ}"
    browser.open_page(f"{api.cluster.url}/#plant{selection}?at={at}")
    return at


def list_marked_areas(browser):
    """Checks that each area's outline contains its name and no other."""
    outlines = browser.run_script(LIST_OUTLINES_SCRIPT)
    names = [(color, AREAS.intersection(texts)) for color, texts in outlines]
    assert all(len(entry) == 1 for _, entry in names), names
    assert set().union(*(entry for _, entry in names)) == AREAS
    return [entry.pop() for color, entry in names if color == "#d7301f"]


def test_stop_blocks_the_area_before_it_and_starves_the_next(api, browser):
    at = open_forecast(browser, api, 2 * HOUR)
    text = browser.wait_for_text(STALLED_AREAS, "underbody blocked")
    assert "respot starved" in text

    layout = api.get_json("/v1/layout")
    letters = api.get_json("/v1/map", at=at, consistency="speculative")["statuses"]
    assert not [
        entry["name"]
        for entry, letter in zip(layout["objects"], letters)
        if layout["areas"][entry["area"]] in ("underbody", "respot")
        and (entry["type"], letter) == ("robot", "w")
    ]


def test_mark_is_in_the_outline_that_has_the_name_of_its_area(running_api, browser):
    stop_time = commit_changes(running_api, {"object": "sanding-2", "stop_for": "1h"})
    # The page truncates `at` to milliseconds.
    running_api.cluster.wait_for_commit(stop_time + MILLISECOND)
    at = running_api.get_json("/v1/commit")["commit_point"]
    try:
        # The first two sizes show bars, and the last one objects.
        for size in [(1024, 560), (1366, 650), (1920, 1000)]:
            browser.set_page_size(*size)
            browser.open_page(f"{running_api.cluster.url}/#plant?at={at}")
            browser.wait_for_text(DOWN, "sanding-2")
            assert list_marked_areas(browser) == ["ecoat"]
    finally:
        browser.set_page_size(*PAGE_SIZE)


def test_open_forecast_shows_a_later_stop(running_api, browser):
    open_forecast(browser, running_api, 2 * HOUR)
    browser.find_element(".map.speculative")
    link = f"{DOWN} a[href*='/framing-4?']"
    old_heading = browser.get_text(".map-heading .consistency")
    commit_changes(running_api, {"object": "framing-4", "stop_for": "12h"})
    browser.wait_until(
        lambda: browser.count_elements(link)
        and browser.get_text(".map-heading .consistency") != old_heading
        and "respot starved" in browser.get_text(STALLED_AREAS),
        timeout=FORECAST_TIMEOUT_SECONDS,
    )


def test_body_in_the_forecast_shows_its_predicted_exit(api, browser):
    at = open_forecast(browser, api, 7 * HOUR, "/body/Vin7a")

    def get_shown_body():
        body = api.get_json("/v1/parts/Vin7a", at=at, consistency="speculative")
        exit_time = format_local_time(parse_time(body["last_seen"]))
        expected = (
            f"Predicted to leave the plant from {body['locations'][0]['object']} "
            f"at about .*{re.escape(exit_time)}"
        )
        return re.fullmatch(expected, browser.get_text(".position")) and body

    body = browser.wait_until(get_shown_body, timeout=FORECAST_TIMEOUT_SECONDS)
    request = {"at": body["commit_point"], "changes": [{"watch": "Vin7a"}]}
    [departure] = run_scenario(api, horizon="8h", **request)["result"]["departures"]
    error = parse_time(departure["time"]["mean"]) - parse_time(body["last_seen"])
    assert 0 < error <= 100 * MILLISECOND


def test_exit_is_predicted_for_a_body_that_enters_in_the_forecast(start_cluster):
    api = ApiClient(start_cluster(plant=LINE_PLANT, node_count=1))
    start_time = parse_time(api.get_json("/v1/status")["start_time"])
    query = {"at": start_time + 2 * HOUR, "consistency": "speculative"}
    body = api.get_json("/v1/parts/P0-12000", **query)
    assert body["exit_predicted"] and body["locations"][0]["object"] == "seal"
    exit_time = start_time + HOUR + 400 * MILLISECOND
    assert abs(exit_time - parse_time(body["last_seen"])) <= 100 * MILLISECOND
    assert api.send_request("GET", "/v1/parts/P0-36000", **query).status == 404


def test_search_finds_a_body_in_any_case(api, browser):
    start_time = api.get_json("/v1/status")["start_time"]
    [part] = api.get_json("/v1/objects/framing-4", at=start_time)["state"]["parts"]
    browser.open_page(api.cluster.url)
    for body_id in ("Vin7a", part["id"]):
        browser.enter_text(SEARCH_FIELD, body_id.lower() + "\n")
        browser.wait_for_text(PANEL, f"Body {body_id} committed")
    assert api.send_request("GET", "/v1/parts/vin7a").status == 404


@pytest.mark.idle_cores
def test_what_if_watches_a_body_in_any_case_or_suggests_it(api, browser):
    browser.open_page(api.cluster.url + "/#what-if")
    browser.select_option("[name=kind]", "watch")
    browser.enter_text("[name=replications]", "2")
    browser.enter_text("[name=value]", "vin8\n")
    browser.wait_for_text("form [role=alert]", 'No body has the ID "vin8"')
    browser.enter_text("[name=value]", "vin7a\n")
    result = select_card("Result")
    browser.wait_for_text(result, "Vin7a leaves within the horizon 2 of 2 runs")

    scenario = run_scenario(api, horizon="1m", changes=[{"watch": "vin7a"}])
    browser.open_page(f"{api.cluster.url}/#what-if/scenario/{scenario['id']}")
    assert "0 of 1 runs" not in browser.wait_for_text(result, 'Did you mean "Vin7a"?')


def test_added_station_is_listed_marked_and_found(running_api, browser):
    browser.open_page(running_api.cluster.url)
    browser.wait_for_text(DOWN, "None")
    plant = running_api.get_json("/v1/plant")
    (sealer,) = (entry for entry in plant["objects"] if entry["name"] == "sealer-2")
    added = {"name": "touch-up", "type": "station", "cycle_time": "30s"}
    plant["objects"].insert(0, added | {"area": "sealer", "next": sealer["next"]})
    sealer["next"] = ["touch-up"]
    outcome = running_api.send_request("POST", "/v1/plant", plant).json
    running_api.cluster.wait_for_commit(parse_time(outcome["after"]) + 1)
    commit_changes(running_api, {"object": "touch-up", "stop_for": "1h"})
    browser.wait_for_text(DOWN, "touch-up")
    assert "sealer" in list_marked_areas(browser)
    browser.enter_text(SEARCH_FIELD, "Touch up\n")
    assert "area sealer" in browser.wait_for_text(select_card("touch-up"), "down")


def test_alarm_names_its_station_and_value(running_api, browser):
    values = {"ecoat-oven.temperature": 201.5, "framing-4-robot-2.fault": 1}
    commit_readings(running_api, values)
    browser.open_page(running_api.cluster.url)
    expected = "ecoat-oven.temperature 201.5 °C at ecoat-oven since"
    text = browser.wait_for_text(select_card("Alarms"), expected)
    assert "framing-4-robot-2.fault 1 at framing-4 since" in text
