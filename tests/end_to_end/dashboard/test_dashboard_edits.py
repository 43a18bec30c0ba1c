"""The dashboard's plant view across edits, and links that select a time."""

from datetime import datetime, timedelta, timezone
from zoneinfo import ZoneInfo

import pytest

from end_to_end.plant.test_edited_history import (
    advance_commit_point,
    apply_plant,
    create_plant,
)
from support.api_contract import SECOND, ApiClient
from support.browser_drivers import TIME_ZONE
from support.dashboard_support import (
    PANEL,
    READ_PIXELS_SCRIPT,
    SEARCH_FIELD,
    commit_changes,
    commit_readings,
    format_local_time,
    select_card,
)


@pytest.fixture
def node(start_cluster):
    return start_cluster(plant=create_plant(), node_count=1)


def get_url_fragment(browser):
    return browser.run_script("return location.hash")


def create_renamed_plant(new_names):
    plant = create_plant()
    for entry in plant["objects"]:
        if entry["name"] in new_names:
            entry.update(name=new_names[entry["name"]], renamed_from=entry["name"])
        if "next" in entry:
            entry["next"] = [new_names.get(name, name) for name in entry["next"]]
    plant["sensors"][0]["object"] = new_names["weld"]
    return plant


@pytest.mark.parametrize(
    "new_names",
    [{"weld": "join"}, {"weld": "belt", "belt": "weld"}],
    ids=["rename", "swap"],
)
def test_selection_follows_a_rename(node, browser, new_names):
    new_name = new_names["weld"]
    browser.open_page(node.url + "/#plant/object/weld")
    browser.wait_for_text(PANEL, "type station")
    browser.find_element(".map.committed")
    plant = create_renamed_plant(new_names)
    switch_time = apply_plant(node, plant)
    # `renamed_from` stays in the file, but renames only once.
    plant["objects"][1]["cycle_time"] = "60ms"
    apply_plant(node, plant)
    browser.wait_for_text(PANEL, f'selected as "weld" is named {new_name} at')
    browser.wait_for_text(select_card(new_name), "cycle time 60ms")
    browser.wait_until(lambda: f"/{new_name}?" in get_url_fragment(browser))

    browser.run_script(f"location.hash += '&at={switch_time}'")
    browser.wait_for_text(PANEL, f'selected as "{new_name}" is named weld at')


def test_link_and_search_follow_a_rename(node, browser):
    apply_plant(node, create_renamed_plant({"weld": "join"}))
    browser.open_page(node.url + "/#plant/object/weld")
    browser.wait_for_text(select_card("join"), "type station")
    browser.open_page(node.url)
    browser.enter_text(SEARCH_FIELD, "weld\n")
    browser.wait_for_text(select_card("join"), "type station")


def test_failed_search_finds_an_object_that_gets_the_name(node, browser):
    browser.open_page(node.url)
    browser.enter_text(SEARCH_FIELD, "wax\n")
    browser.wait_for_text(".search", "No object, area or body")
    apply_plant(node, create_renamed_plant({"weld": "wax"}))
    browser.wait_for_text(select_card("wax"), "type station")
    assert "Did you mean" not in browser.get_text(".search")


def test_route_of_a_body_links_to_objects_that_exchanged_names(node, browser):
    advance_commit_point(node, 2)
    apply_plant(node, create_renamed_plant({"weld": "belt", "belt": "weld"}))
    browser.open_page(node.url + "/#plant/body/P0-0")
    browser.click_control("weld")
    browser.wait_for_text(select_card("belt"), "type station")


def find_selection_ring(browser):
    """Returns the mean x of the selection's pixels, or None without any."""
    script = """
        const columns = [];
        pixels.forEach((pixel, index) => {
            if (pixel === 0xFFD0570B) columns.push(index % width);
        });
        return columns.reduce((sum, x) => sum + x, 0) / columns.length || null;
    """
    return browser.run_script(READ_PIXELS_SCRIPT + script, ".map canvas")


def test_selection_stays_in_place_during_a_zoom_and_an_edit(node, browser):
    browser.open_page(node.url + "/#plant/object/weld")
    browser.find_element(".map canvas")
    position = browser.wait_until(lambda: find_selection_ring(browser))
    browser.click_control("+")
    assert find_selection_ring(browser) == pytest.approx(position, abs=2)
    plant = create_plant()
    plant["objects"][1]["cycle_time"] = "60ms"
    apply_plant(node, plant)
    browser.wait_for_text(PANEL, "cycle time 60ms")
    assert find_selection_ring(browser) == pytest.approx(position, abs=2)


def test_area_without_stations_can_be_stalled(start_cluster, browser):
    plant = create_plant()
    plant["objects"][0]["interval"] = "1h"
    plant["objects"][2]["area"] = "bridge"
    browser.open_page(start_cluster(plant=plant, node_count=1).url)
    browser.wait_for_text(select_card("Stalled areas"), "bridge")


def test_time_can_be_linked_and_typed(node, browser):
    time_ns = advance_commit_point(node, 2)
    browser.open_page(node.url)
    browser.click_control("This instant")
    browser.find_element("[aria-pressed=false]")
    browser.click_control("Live")
    advance_commit_point(node, 1)
    local_time = datetime.fromtimestamp(time_ns // SECOND, ZoneInfo(TIME_ZONE))
    script = "document.querySelector('[name=instant]').value = arguments[0]"
    browser.run_script(script, f"{local_time:%Y-%m-%dT%H:%M:%S}")
    browser.click_control("Go")
    browser.find_element("[aria-pressed=false]")
    browser.wait_for_text(".map-heading", format_local_time(time_ns))


def test_renamed_area_states_its_covered_time(node, browser):
    apply_plant(node, create_plant(area="finish"))
    browser.open_page(node.url + "/#plant/area/finish")
    browser.wait_for_text(select_card("finish"), "partial The figures cover the")


def test_absent_area_shows_no_figures_of_the_plant(node, browser):
    browser.open_page(node.url + "/#plant/area/paint")
    browser.wait_for_text(PANEL, "no area")
    assert browser.count_elements(select_card("Down")) == 0


def test_body_without_a_departure_record_has_an_unknown_fate(start_cluster, browser):
    plant = create_plant()
    plant["objects"][1].update(type="inspection", scrap_rate=1)
    node = start_cluster(plant=plant, node_count=1)
    browser.open_page(node.url + "/#plant/body/P0-0")
    assert "fate is unknown" in browser.wait_for_text(PANEL, "Left the plant")


def test_station_out_of_service_is_labeled(node, browser):
    commit_changes(ApiClient(node), {"object": "weld", "remove": True})
    browser.open_page(node.url + "/#plant/object/weld")
    browser.wait_for_text(".object-status", "out of service")


def test_station_out_of_service_does_not_stall_its_area(start_cluster, browser):
    plant = create_plant()
    plant["objects"][0]["interval"] = "1h"
    node = start_cluster(plant=plant, node_count=1)
    commit_changes(ApiClient(node), {"object": "weld", "remove": True})
    browser.open_page(node.url)
    browser.wait_for_text(".map-heading", "out of service 1")
    assert browser.count_elements(f"{PANEL} .status-counts") == 0


def test_sensor_out_of_service_is_labeled(node, browser):
    browser.open_page(node.url + "/#plant/object/weld")
    assert "out of service" not in browser.wait_for_text(".sensor", "current")
    commit_changes(ApiClient(node), {"sensor": "current", "remove": True})
    browser.wait_for_text(".sensor", "out of service")


def test_objects_named_like_dot_segments_are_found(node, browser):
    apply_plant(node, create_renamed_plant({"weld": ".", "belt": ".."}))
    for name, object_type in ((".", "station"), ("..", "conveyor")):
        browser.open_page(f"{node.url}/#plant/object/{name}")
        browser.wait_for_text(PANEL, f"type {object_type}")


def test_time_of_a_link_is_used_or_reported_as_invalid(node, browser):
    time_ns = advance_commit_point(node, 2)
    zone = timezone(timedelta(hours=1))
    text = datetime.fromtimestamp(time_ns // SECOND, zone).isoformat()
    for at in (text, time_ns):
        browser.open_page(f"{node.url}/#plant?at={at}")
        browser.find_element("[aria-pressed=false]")
        browser.wait_for_text(".map-heading", format_local_time(time_ns))
    browser.open_page(f"{node.url}/#plant?at={text[:16]}")
    browser.wait_for_text(PANEL, "is not an RFC 3339 time")


def test_reading_keeps_its_unit_after_an_edit(node, browser):
    plant = create_plant()
    plant["sensors"][0]["unit"] = "°C"
    apply_plant(node, plant)
    commit_readings(ApiClient(node), {"current": 190})
    plant["sensors"][0]["unit"] = "°F"
    apply_plant(node, plant)
    browser.open_page(node.url + "/#plant/object/weld")
    browser.wait_for_text(".sensor", "190 °C")
    commit_readings(ApiClient(node), {"current": 374})
    browser.wait_for_text(".sensor", "374 °F")


def test_alarm_keeps_its_unit_after_an_edit(node, browser):
    plant = create_plant()
    plant["sensors"][0].update(unit="°C", max=100)
    apply_plant(node, plant)
    commit_readings(ApiClient(node), {"current": 190})
    plant["sensors"][0]["unit"] = "°F"
    apply_plant(node, plant)
    browser.open_page(node.url)
    browser.wait_for_text(select_card("Alarms"), "190 °C")
    commit_readings(ApiClient(node), {"current": 374})
    browser.wait_for_text(select_card("Alarms"), "374 °F")


def test_reading_keeps_its_unit_after_renames(node, browser):
    plant = create_plant()
    sensor = plant["sensors"][0] | {"unit": "°C", "max": 100}
    plant["sensors"] = [sensor, sensor | {"name": "other", "unit": "bar"}]
    apply_plant(node, plant)
    commit_readings(ApiClient(node), {"current": 190, "other": 5})
    plant = create_renamed_plant({"weld": "join"})
    sensor["object"] = "join"
    plant["sensors"] = [
        sensor | {"name": "other", "renamed_from": "current", "unit": "°F"},
        sensor | {"renamed_from": "other", "unit": "bar"},
        sensor | {"name": "added"},
    ]
    apply_plant(node, plant)
    browser.open_page(node.url)
    browser.wait_for_text(select_card("Alarms"), "other 190 °C")
    browser.open_page(node.url + "/#plant/object/join")
    browser.wait_for_text(PANEL, "other 190 °C")
    browser.wait_for_text(PANEL, "current 5 bar")
