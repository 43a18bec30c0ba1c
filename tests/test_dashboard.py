"""The dashboard in headless Chromium, against a running cluster."""

import json
import time

import pytest
from selenium.webdriver.common.keys import Keys

from api_contract import LINE_PLANT, SECOND, ApiClient, create_reading
from browser import start_browser
from local_cluster import REPOSITORY, wait_until

# Markup and URL syntax, which must stay text.
STATION = "<img src=x> #1/ü?%"
PLANT = json.loads(json.dumps(LINE_PLANT).replace('"seal"', json.dumps(STATION)))
PANEL = ".plant-view > :last-child"
SEARCH_FIELD = "header input"
COUNT_PIXELS_SCRIPT = """
const canvas = document.querySelector(".map canvas");
const { width, height } = canvas;
const { data } = canvas.getContext("2d").getImageData(0, 0, width, height);
return new Uint32Array(data.buffer).filter((pixel) => pixel === arguments[0]).length;
"""
# As little-endian RGBA.
DOWN_COLOR = 0xFF1F30D7
# For examples/body-and-paint.json: (object or area, kind, value, start after).
QUESTIONS = {
    "next shift": [],
    "framing stops": [("framing", "stop_for", "30m", "")],
    "oven is down": [("ecoat-oven", "stop_for", "1h", "")],
    "maintenance window": [("booth", "stop_for", "45m", "3h")],
    "overtime and breaks": [
        ("booth", "calendar", "late-breaks", ""),
        ("framing", "overtime", "1h", ""),
    ],
    "color batches": [("color-sorter", "batch_size", "8", "")],
    "rework doubles": [("inspection", "rework_rate", "*2", "")],
    "fewer vehicles": [("agvs", "count", "-3", ""), ("skids", "count", "-20", "")],
    "buffer or cycle": [
        ("body-store", "capacity", "+10", ""),
        ("framing", "cycle_time", "-2s", ""),
    ],
    "model mix": [
        ("floors", "variant_mix", "sedan=1, suv=1", ""),
        ("", "watch", "P0-3", ""),
    ],
}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(start_module_cluster("--forecast-horizon", "10m", plant=PLANT))


@pytest.fixture(scope="module")
def example_cluster(start_module_cluster):
    plant = REPOSITORY / "examples/body-and-paint.json"
    return start_module_cluster(plant=plant, node_count=1)


@pytest.fixture(scope="module")
def module_browser():
    with start_browser() as result:
        yield result


@pytest.fixture
def browser(module_browser, api):
    """Shows the plant view of node 2."""
    module_browser.open_page(api.cluster.urls[2])
    yield module_browser
    # These include requests to other hosts, which the security policy blocks.
    assert module_browser.list_console_errors() == []
    module_browser.open_page("about:blank")


def test_map_shows_a_fault_while_it_lasts(api, browser):
    def count_down_pixels():
        return browser.driver.execute_script(COUNT_PIXELS_SCRIPT, DOWN_COLOR)

    browser.find_element(".map.committed canvas")
    assert count_down_pixels() == 0
    api.post_readings([create_reading("weld.fault", time.time_ns() + SECOND, 1)])
    wait_until(lambda: count_down_pixels() > 100)
    api.post_readings([create_reading("weld.fault", time.time_ns() + SECOND, 0)])
    wait_until(lambda: count_down_pixels() == 0)


def test_slider_distinguishes_history_from_the_forecast(browser):
    browser.wait_for_text(".time-slider", "Forecast until")
    slider = browser.find_element("[type=range]")
    slider.send_keys(Keys.END)
    browser.find_element(".map.speculative")
    assert browser.get_text(".map-heading .badge") == "speculative"

    slider.send_keys(Keys.HOME)
    browser.find_element(".map.committed")
    browser.wait_for_text(PANEL, "Jobs0")


def test_search_finds_objects_and_bodies(api, browser):
    browser.enter_text(SEARCH_FIELD, STATION + "\n")
    browser.wait_for_text(PANEL, "cycle_time300ms")
    assert browser.get_text(f"{PANEL} h2") == STATION

    parts = wait_until(lambda: api.get_json("/v1/objects/queue")["state"]["parts"])
    browser.enter_text(SEARCH_FIELD, parts[0]["id"] + "\n")
    browser.wait_for_text(f"{PANEL} table", "weld")

    browser.enter_text(SEARCH_FIELD, "nobody\n")
    browser.wait_for_text("[role=alert]", '"nobody"')


def test_click_on_the_map_selects_the_object(browser):
    # The middle one of five objects in a row.
    browser.find_element(".map canvas").click()
    browser.wait_for_text(f"{PANEL} h2", "queue")


def test_what_if_shows_errors_and_the_difference_from_baseline(browser, tmp_path):
    browser.find_element("a[href='#what-if']").click()
    browser.enter_text("[name=horizon]", "10m")
    browser.enter_text("[name=replications]", "2")
    browser.enter_text("[name=target]", "1500")
    browser.enter_text("[aria-label='Object or area']", STATION)
    browser.enter_text("[name=value]", "soon\n")
    browser.wait_for_text("[aria-label='New what-if'] [role=alert]", '"soon"')

    browser.enter_text("[name=value]", "5m\n")
    browser.wait_for_text("[role=status]", "done")
    browser.wait_for_text(
        ".tiles", "Against baseline-1,000Chance of target0.0%Chance in baseline100.0%"
    )
    browser.find_element("canvas[aria-label='Jobs per hour']")

    browser.driver.execute_cdp_cmd(
        "Page.setDownloadBehavior", {"behavior": "allow", "downloadPath": str(tmp_path)}
    )
    browser.click_button("Export CSV")
    [export] = wait_until(lambda: list(tmp_path.glob("*.csv")))
    assert "job_count" in export.read_text()


def test_what_if_can_be_cancelled(browser):
    browser.find_element("a[href='#what-if']").click()
    browser.click_button("Remove")
    browser.enter_text("[name=horizon]", "160h")
    browser.enter_text("[name=replications]", "20\n")
    browser.click_button("Cancel")
    browser.wait_for_text("[role=status]", "cancelled")


@pytest.mark.parametrize("question", QUESTIONS)
def test_form_asks_each_planning_question(example_cluster, browser, question):
    browser.open_page(example_cluster.url + "/#what-if")
    browser.click_button("Remove")
    browser.enter_text("[name=replications]", "2")
    for index, (target, kind, value, after) in enumerate(QUESTIONS[question]):
        browser.click_button("Add a change")
        editor = f"fieldset:nth-of-type({index + 1})"
        browser.enter_text(f"{editor} [aria-label='Object or area']", target)
        browser.enter_text(f"{editor} [name=after]", after)
        browser.select_option(f"{editor} [name=kind]", kind)
        browser.enter_text(f"{editor} [name=value]", value)
    browser.enter_text("[name=name]", question + "\n")

    browser.wait_for_text("[role=status]", "done")
    browser.wait_for_text(".tiles", "Jobs, whole plant")
    [scenario] = example_cluster.get_json("/v1/scenarios?limit=1")["scenarios"]
    assert scenario["request"]["name"] == question
    assert len(scenario["request"]["changes"]) == len(QUESTIONS[question])
    assert ("leaves at" in browser.get_text(".tiles")) == (question == "model mix")


def test_cluster_view_lists_nodes_and_refusals(api, browser):
    api.post_readings([create_reading("<b>x</b>", 1, 1)], source=STATION)
    browser.find_element("a[href='#cluster']").click()
    browser.wait_for_text("[aria-label=Cluster]", "5 of 5")
    browser.wait_for_text("[aria-label=Nodes]", "coordinator")
    browser.wait_for_text(
        "[aria-label='Newest refused readings']",
        f'{STATION}unknown_sensorsensor="<b>x</b>"',
    )


def test_page_asks_for_a_token_if_the_cluster_needs_one(start_cluster, browser):
    cluster = start_cluster("--tls", plant=PLANT, node_count=1)
    token = (cluster.directory / "credentials/tokens/read.token").read_text().strip()
    browser.open_page(cluster.url)
    browser.enter_text("[type=password]", token + "\n")
    browser.find_element(".map canvas")
