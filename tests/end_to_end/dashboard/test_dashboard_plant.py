"""The dashboard's plant view, as a supervisor uses it."""

import time
from datetime import datetime
from urllib.parse import parse_qs, quote

import pytest
from selenium.webdriver.common.keys import Keys

from local_cluster import wait_until
from pausable_proxy import start_proxy
from support.api_contract import SECOND, ApiClient
from support.dashboard_support import (
    DOWN_COLOR,
    HOSTILE_NAME,
    PANEL,
    READ_PIXELS_SCRIPT,
    SEARCH_FIELD,
    commit_readings,
    format_local_time,
    select_card,
)

# A line whose bodies end in a slow oven, and a station that never gets one.
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["framing"]},
        {"name": "framing", "type": "station", "cycle_time": "1s", "next": ["queue"]},
        {"name": "queue", "type": "buffer", "capacity": 1, "next": [HOSTILE_NAME]},
        {"name": HOSTILE_NAME, "type": "station", "cycle_time": "2s", "next": ["oven"]},
        {
            "name": "oven",
            "type": "oven",
            "capacity": 5000,
            "dwell_time": "10h",
            "next": ["idle"],
        },
        {"name": "idle", "type": "station", "cycle_time": "1s", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [
        {"name": "seal.fault", "object": HOSTILE_NAME, "kind": "fault"},
        {"name": "framing.force", "object": "framing", "kind": "analog", "unit": "kN"},
        {
            "name": "framing.current",
            "object": "framing",
            "kind": "analog",
            "min": 6,
            "max": 12,
            "unit": "kA",
        },
    ],
}
COUNT_PIXELS_SCRIPT = (
    READ_PIXELS_SCRIPT + "return pixels.filter((x) => x === arguments[1]).length;"
)
SLIDER = "[type=range]"
MAP_HEADING = ".map-heading"


@pytest.fixture(scope="module")
def api(start_module_cluster):
    options = ("--forecast-horizon=10m", "--max-hold=2s")
    return ApiClient(start_module_cluster(*options, plant=PLANT))


@pytest.fixture(autouse=True)
def open_plant_view(browser, api):
    """Shows the plant view of node 2."""
    browser.open_page(api.cluster.urls[2])
    browser.find_element(".map.committed")


def get_selected_time(browser):
    """Returns the time in the URL in nanoseconds, or None."""
    times = parse_qs(browser.driver.current_url.partition("?")[2]).get("at")
    return times and round(datetime.fromisoformat(times[0]).timestamp() * 1000) * 10**6


def press_slider_key(browser, key):
    """Returns the time that `key` selects, once the map shows it."""
    previous_time = get_selected_time(browser)
    browser.find_element(SLIDER).send_keys(key)
    browser.wait_until(lambda: get_selected_time(browser) != previous_time)
    selected_time = get_selected_time(browser)
    browser.wait_for_text(MAP_HEADING, format_local_time(selected_time))
    return selected_time


def test_map_shows_a_fault_while_it_lasts(api, browser):
    def count_down_pixels():
        return browser.run_script(COUNT_PIXELS_SCRIPT, ".map canvas", DOWN_COLOR)

    assert count_down_pixels() == 0
    commit_readings(api, {"seal.fault": 1})
    browser.wait_until(lambda: count_down_pixels() > 100)
    browser.wait_for_text(select_card("Down"), HOSTILE_NAME)
    commit_readings(api, {"seal.fault": 0})
    browser.wait_until(lambda: count_down_pixels() == 0)


def test_click_on_the_map_selects_the_object(browser):
    # The middle one of seven objects in a row.
    browser.find_element(".map canvas").click()
    browser.wait_for_text(PANEL, "cycle time 2s")
    assert browser.get_text(f"{PANEL} h2") == HOSTILE_NAME
    browser.click_control("Whole plant")
    browser.wait_for_text(select_card("Whole plant"), "Jobs per hour")


def test_slider_distinguishes_history_from_the_forecast(browser):
    browser.wait_for_text(".time-slider", "Forecast to")
    press_slider_key(browser, Keys.END)
    assert browser.count_elements(".map.speculative") == 1
    assert browser.get_text(f"{MAP_HEADING} .badge") == "speculative"

    press_slider_key(browser, Keys.HOME)
    assert browser.count_elements(".map.committed") == 1
    browser.wait_for_text(PANEL, "Jobs 0")


def test_arrow_keys_move_the_time_in_equal_steps(browser):
    browser.wait_for_text(".time-slider", "Forecast to")
    first_time = press_slider_key(browser, Keys.ARROW_RIGHT)
    assert press_slider_key(browser, Keys.ARROW_RIGHT) == first_time + 10 * SECOND
    assert press_slider_key(browser, Keys.ARROW_LEFT) == first_time

    browser.click_control("Live")
    assert press_slider_key(browser, Keys.ARROW_LEFT) < time.time_ns()


def test_link_reload_and_back_keep_the_time_and_selection(api, browser):
    selected_time = press_slider_key(browser, Keys.ARROW_LEFT)
    browser.enter_text(SEARCH_FIELD, HOSTILE_NAME + "\n")
    expected = f"{HOSTILE_NAME} committed"

    def check_page():
        text = browser.wait_for_text(PANEL, expected)
        assert format_local_time(selected_time) in text
        assert browser.count_elements("[aria-pressed=true]") == 0

    check_page()
    browser.reload_page()
    check_page()
    fragment = browser.driver.current_url.partition("#")[2]
    browser.open_page(f"{api.cluster.urls[4]}/#{fragment}")
    check_page()
    browser.click_control("Live")
    browser.click_control("Cluster")
    browser.find_element(select_card("Nodes"))
    browser.driver.back()
    browser.find_element("[aria-pressed=true]")
    browser.driver.back()
    browser.find_element("[aria-pressed=false]")
    check_page()


@pytest.mark.parametrize("fragment", ["plant/area/%E0%A?at=soon", "nowhere"])
def test_malformed_link_opens_the_live_map(api, browser, fragment):
    browser.open_page(f"{api.cluster.url}/#{fragment}")
    browser.find_element(".map.committed")
    browser.find_element("[aria-pressed=true]")


def test_search_ignores_case_and_reports_a_mistake_at_the_field(browser):
    browser.enter_text(SEARCH_FIELD, "Framing\n")
    browser.wait_for_text(PANEL, "framing committed")

    browser.enter_text(SEARCH_FIELD, "framng\n")
    browser.wait_for_text(
        ".search [role=alert]",
        'No object, area or body is named "framng". Did you mean "framing"?',
    )


def test_body_is_followed_and_never_shown_under_another_id(api, browser):
    def find_queued_body():
        parts = api.get_json("/v1/objects/queue")["state"]["parts"]
        return parts and parts[0]["id"]

    commit_readings(api, {"seal.fault": 1})
    body_id = wait_until(find_queued_body)
    with start_proxy(api.cluster.url) as proxy:
        browser.open_page(proxy.url)
        browser.enter_text(SEARCH_FIELD, body_id + "\n")
        browser.wait_for_text(".position", "At queue")
        commit_readings(api, {"seal.fault": 0})
        browser.wait_for_text(".position", "At oven")

        with proxy.hold_traffic():
            browser.enter_text(SEARCH_FIELD, "P0-0\n")
            text = browser.wait_for_text(PANEL, "Body P0-0")
            assert text == "Body P0-0 Loading…"
        browser.wait_for_text(".position", "At oven")


def test_history_lists_only_real_changes(api, browser):
    card = select_card("Committed status changes")
    browser.enter_text(SEARCH_FIELD, "idle\n")
    browser.wait_for_text(card, "No change: starved throughout")
    assert browser.count_elements(f"{card} td") == 0

    fault_time = commit_readings(api, {"seal.fault": 1})
    browser.enter_text(SEARCH_FIELD, HOSTILE_NAME + "\n")
    browser.wait_for_text(f"{card} tbody tr", f"{format_local_time(fault_time)} down")
    commit_readings(api, {"seal.fault": 0})


def test_alarm_and_bad_quality_are_shown_with_units_and_limits(api, browser):
    commit_readings(api, {"framing.force": 3.5})
    values = {"framing.current": 12.0000004, "framing.force": None}
    alarm_time = commit_readings(api, values)
    browser.wait_for_text(select_card("Alarms"), format_local_time(alarm_time))
    browser.click_control("framing.current")

    current = "[data-sensor='framing.current']"
    text = browser.wait_for_text(current, "alarm since")
    assert "12.0000004 kA limits 6 to 12 kA" in text
    browser.wait_for_text(".object-status", "slowed")
    force = browser.wait_for_text("[data-sensor='framing.force']", "bad quality")
    assert "3.5 kN" in force and force.endswith(format_local_time(alarm_time))

    commit_readings(api, {"framing.current": 9})
    assert "alarm" not in browser.wait_for_text(current, "9 kA")

    browser.select_option("[name=trend]", "framing.force")
    browser.find_element("canvas[aria-label='Trend of framing.force']")
    trend = browser.wait_for_text(".trend", "Unobserved")
    assert format_local_time(alarm_time).split()[-1] in trend


def test_silent_gateway_is_named_in_the_plant_view(api, browser):
    api.post_readings([], source=HOSTILE_NAME, watermark=time.time_ns())
    browser.wait_for_text(".banner", f'does not advance for source "{HOSTILE_NAME}"')
    api.send_request("DELETE", "/v1/sources/" + quote(HOSTILE_NAME, safe=""))
    browser.wait_until(lambda: browser.count_elements(".banner") == 0)


def test_gateway_that_falls_behind_is_called_late(api, browser):
    def get_source_state(watermark):
        api.post_readings([], source="slow", watermark=watermark)
        sources = api.get_json("/v1/status")["sources"]
        return next((x["state"] for x in sources if x["name"] == "slow"), None)

    wait_until(lambda: get_source_state(time.time_ns()) == "current")
    start_time = time.time_ns()

    def is_called_late():
        state = get_source_state(start_time + (time.time_ns() - start_time) // 10)
        banner = browser.get_text(".banner")
        return state == "expired" and 'Late data from source "slow"' in banner

    browser.wait_until(is_called_late)
    api.send_request("DELETE", "/v1/sources/slow")
