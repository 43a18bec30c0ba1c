"""The plant view keeps its selection, and describes it truthfully."""

import pytest

from end_to_end.known_issues.plants import (
    commit_request,
    create_line,
    create_plant,
    create_station,
)
from end_to_end.plant import test_edited_history as edits
from end_to_end.what_if.test_what_if_due_dates import create_orders
from local_cluster import parse_time, run_twinwarp
from support.api_contract import LINE_PLANT, SECOND, ApiClient, create_reading
from support.browser import PAGE_SIZE
from support.dashboard_support import (
    PANEL,
    SEARCH_FIELD,
    commit_readings,
    open_trend,
    select_card,
    wait_for_age,
)

LOSS_CARD = select_card("Losses by cause")


@pytest.fixture
def start_node(start_cluster):
    return lambda plant: ApiClient(start_cluster(plant=plant, node_count=1))


def test_body_is_followed_through_its_first_reader(start_node, browser):
    line = create_line(create_station("weld", "100h"), create_station("seal", "100h"))
    api = start_node(create_plant(line, "weld.body_id"))
    browser.open_page(api.cluster.url)
    browser.enter_text(SEARCH_FIELD, "P0-0\n")
    browser.wait_for_text(".position", "At weld")

    commit_readings(api, {"weld.body_id": "VIN1"})

    browser.wait_for_text(".position", "Got the real ID VIN1")
    browser.click_control("VIN1")
    browser.wait_for_text(select_card("Body VIN1"), "At weld")


def test_losses_are_dimmed_without_the_node(start_node, browser):
    api = start_node(LINE_PLANT)
    browser.open_page(api.cluster.url)
    browser.click_control("Find the causes")
    browser.wait_for_text(LOSS_CARD, "committed")

    api.cluster.kill_node(0)

    wait_for_age(browser, LOSS_CARD)
    assert browser.count_elements(f"{LOSS_CARD} .stale") == 1


@pytest.mark.idle_cores
def test_link_of_a_late_order_shows_the_order(start_node, browser):
    api = start_node(create_plant(create_line(create_station("weld", "1h"))))
    commit_request(api, "/v1/orders", {"orders": create_orders(["2020-01-01"] * 3)})
    browser.open_page(f"{api.cluster.url}/#what-if")
    browser.wait_for_text(select_card("Orders"), "V3", timeout=120)

    browser.click_control("V3")

    text = browser.wait_for_text(select_card("Body V3"), "status planned")
    assert "No body with this ID" not in text
    browser.enter_text(SEARCH_FIELD, "V4\n")
    browser.wait_for_text(select_card("Body V4"), "No body with this ID")


def test_alarm_has_a_rounded_value(start_node, browser):
    api = start_node(LINE_PLANT)
    commit_readings(api, {"seal.flow": 196.82517794318346})
    browser.open_page(api.cluster.url)

    text = browser.wait_for_text(select_card("Alarms"), "≈ 196.825")

    assert "196.82517" not in text


def test_trend_stays_open_at_another_time(start_node, browser):
    api = start_node(LINE_PLANT)
    commit_readings(api, {"seal.flow": 5})
    open_trend(api, browser)

    browser.click_control("This instant")

    browser.wait_until(lambda: "This instant" not in browser.get_text(".map-heading"))
    browser.find_element("canvas[aria-label='Trend of seal.flow']")
    assert browser.get_value("[name=trend]") == "seal.flow"


def test_trend_marks_a_silent_sensor(start_cluster, browser):
    options = ("--initial-downtime=10m", "--lateness=1h")
    node = start_cluster(*options, plant=LINE_PLANT, node_count=1)
    api = ApiClient(node)
    start_time = parse_time(api.get_json("/v1/status")["start_time"])
    reading = create_reading("seal.flow", start_time + 90 * SECOND, 5)
    assert api.post_readings([reading]).json["accepted"] == 1
    run_twinwarp("cluster", "set", "--url", node.url, "--lateness", "0s")
    node.wait_for_commit(start_time + 600 * SECOND)

    open_trend(api, browser)
    assert "No reading since" in browser.get_text(".trend")

    commit_readings(api, {"seal.flow": 6})
    browser.reload_page()
    open_trend(api, browser)
    assert "No reading since" not in browser.get_text(".trend")


def test_selection_follows_a_renamed_area(start_node, browser):
    node = start_node(edits.create_plant()).cluster
    browser.open_page(node.url + "/#plant/area/body")
    browser.wait_for_text(select_card("body"), "Jobs per hour")

    edits.apply_plant(node, edits.create_plant(area="finish"))

    browser.wait_for_text(select_card("finish"), "Jobs per hour")


def test_search_knows_a_removed_station(start_node, browser):
    stations = [create_station(name, "1s") for name in ("weld", "seal")]
    node = start_node(create_plant(create_line(*stations))).cluster
    edits.apply_plant(node, create_plant(create_line(stations[0])))
    browser.open_page(node.url)

    browser.enter_text(SEARCH_FIELD, "seal\n")

    browser.wait_for_text(select_card("seal"), "not in the plant at that time")
    assert "No body" not in browser.get_text(PANEL)


def test_time_controls_fit_a_phone(start_node, browser):
    script = """
        return [...document.querySelectorAll(".time-slider button")].map(
            (button) => button.scrollWidth <= button.clientWidth &&
                button.getBoundingClientRect().right <= innerWidth);
    """
    browser.set_page_size(390, 700)
    try:
        browser.open_page(start_node(LINE_PLANT).cluster.url)
        browser.find_element(".time-slider")
        assert browser.run_script(script) == [True, True]
    finally:
        browser.set_page_size(*PAGE_SIZE)
