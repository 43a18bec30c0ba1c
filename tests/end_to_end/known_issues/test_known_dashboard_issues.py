"""Open bugs of the dashboard, in Chromium."""

import pytest

from end_to_end.known_issues.plants import (
    commit_request,
    create_line,
    create_plant,
    create_station,
    send_last_reading,
)
from end_to_end.what_if.test_what_if_due_dates import create_orders
from support.api_contract import LINE_PLANT, SECOND, ApiClient
from support.browser import start_browser
from support.dashboard_support import (
    PANEL,
    SEARCH_FIELD,
    commit_readings,
    select_card,
    wait_for_age,
)
from support.known_issues import check_promise, expected_failure

LOSS_CARD = select_card("Losses by cause")


@pytest.fixture
def browser():
    with start_browser() as result:
        yield result


def open_trend(api, browser):
    browser.open_page(f"{api.cluster.url}/#plant/object/seal")
    browser.select_option("[name=trend]", "seal.flow")
    browser.find_element("canvas[aria-label='Trend of seal.flow']")


# Known issue: An analog sensor's trend shows no gap for a lost hold.
@expected_failure
def test_trend_shows_the_outage_of_its_gateway(start_api, browser):
    api = start_api(LINE_PLANT, "--max-hold=1s")
    api.cluster.wait_for_commit(send_last_reading(api, "seal.flow", 5) + 3 * SECOND)

    open_trend(api, browser)

    text = browser.get_text(".trend")
    check_promise("Unobserved" in text, text)


# Known issue: A body that gets its real ID is shown as having left the plant.
@expected_failure
def test_body_is_followed_through_its_first_reader(start_api, browser):
    line = create_line(create_station("weld", "100h"), create_station("seal", "100h"))
    api = start_api(create_plant(line, "weld.body_id"))
    browser.open_page(api.cluster.url)
    browser.enter_text(SEARCH_FIELD, "P0-0\n")
    browser.wait_for_text(".position", "At weld")

    commit_readings(api, {"weld.body_id": "VIN1"})

    browser.wait_until(lambda: browser.get_text(".position") != "At weld")
    text = browser.get_text(PANEL)
    check_promise("VIN1" in text, text)


# Known issue: The dashboard has small flaws.
@expected_failure
def test_losses_are_dimmed_without_the_node(start_api, browser):
    api = start_api(LINE_PLANT)
    browser.open_page(api.cluster.url)
    browser.click_control("Find the causes")
    browser.wait_for_text(LOSS_CARD, "committed")

    api.cluster.kill_node(0)

    wait_for_age(browser, select_card("Whole plant"))
    check_promise(browser.count_elements(f"{LOSS_CARD} .stale") > 0, "not dimmed")


# Known issue: The dashboard has small flaws.
@pytest.mark.idle_cores
@expected_failure
def test_link_of_a_late_order_shows_the_order(start_cluster, browser):
    plant = create_plant(create_line(create_station("weld", "1h")))
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    commit_request(api, "/v1/orders", {"orders": create_orders(["2020-01-01"] * 3)})
    browser.open_page(f"{api.cluster.url}/#what-if")
    browser.wait_for_text(select_card("Orders"), "V3", timeout=120)

    browser.click_control("V3")

    card = select_card("Body V3")
    browser.wait_until(lambda: "Loading" not in browser.wait_for_text(card, "V3"))
    text = browser.get_text(card)
    check_promise("No body with this ID" not in text, text)


# Known issue: The dashboard has small flaws.
@expected_failure
def test_alarm_has_a_rounded_value(start_api, browser):
    api = start_api(LINE_PLANT)
    commit_readings(api, {"seal.flow": 196.82517794318346})
    browser.open_page(api.cluster.url)

    text = browser.wait_for_text(select_card("Alarms"), "196.8")

    check_promise("196.82517" not in text, text)


# Known issue: The dashboard has small flaws.
@expected_failure
def test_trend_stays_open_at_another_time(start_api, browser):
    api = start_api(LINE_PLANT)
    commit_readings(api, {"seal.flow": 5})
    open_trend(api, browser)

    browser.click_control("This instant")

    browser.wait_until(lambda: "This instant" not in browser.get_text(".map-heading"))
    selection = browser.get_value("[name=trend]")
    check_promise(selection == "seal.flow", f"{selection=}")
