"""The dashboard's what-if view, as a planner uses it."""

import csv
import io
from datetime import datetime, timedelta
from zoneinfo import ZoneInfo

import pytest

from local_cluster import REPOSITORY
from pausable_proxy import start_proxy
from support.api_contract import ApiClient
from support.browser import PAGE_SIZE
from support.dashboard_support import HOSTILE_NAME, RENAMED_LINE_PLANT, select_card
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

TARGET_FIELD = "fieldset [name=target]"
STATUS = "[role=status]"
RESULT = select_card("Result")
# Returns the message of the focused field, if both are on the screen.
GET_FIELD_ERROR_SCRIPT = """
const field = document.activeElement;
const message = document.getElementById(field.getAttribute("aria-describedby"));
const { top, bottom } = message?.getBoundingClientRect() ?? {};
return top >= 0 && bottom <= innerHeight + 1 ? [field.name, message.textContent] : null;
"""
IS_IN_VIEW_SCRIPT = """
const { top, bottom } = document.querySelector(arguments[0]).getBoundingClientRect();
return top >= 0 && bottom <= innerHeight;
"""
LIST_LINK_LINE_COUNTS_SCRIPT = """
const links = document.querySelectorAll("[aria-label=Areas] td a");
return [...links].map((link) => link.getClientRects().length);
"""
# The body in `slow` reaches `random` after 1 h, and leaves within another hour
# with a probability of about 10%.
RANDOM_PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["slow"]},
        {"name": "slow", "type": "station", "cycle_time": "1h", "next": ["random"]},
        {
            "name": "random",
            "type": "station",
            "cycle_time": "exponential 10h",
            "next": ["out"],
        },
        {"name": "out", "type": "sink"},
    ],
}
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
    cluster = start_module_cluster("--forecast-horizon=10m", plant=RENAMED_LINE_PLANT)
    return ApiClient(cluster)


@pytest.fixture(scope="module")
def example_cluster(start_module_cluster):
    plant = REPOSITORY / "examples/body-and-paint.json"
    return start_module_cluster(plant=plant, node_count=1)


@pytest.fixture(autouse=True)
def open_what_if_view(browser, api):
    """Shows the what-if view of node 2."""
    browser.open_page(api.cluster.urls[2] + "/#what-if")


def enter_fields(browser, **texts):
    for name, text in texts.items():
        browser.enter_text(f"[name={name}]", text)


def wait_for_field_error(browser, name, expected):
    def is_error_shown():
        error = browser.run_script(GET_FIELD_ERROR_SCRIPT)
        return error and error[0] == name and expected in error[1]

    browser.wait_until(is_error_shown)


def read_export(browser, pattern):
    return list(csv.DictReader(io.StringIO(browser.take_download(pattern))))


def test_result_states_the_target_and_the_interval_of_its_chance(browser):
    browser.enter_text(TARGET_FIELD, HOSTILE_NAME)
    enter_fields(browser, horizon="10 min", target="1500", replications="10")
    enter_fields(browser, value="5 minutes\n")
    browser.wait_for_text(STATUS, "done")
    text = browser.wait_for_text(".tiles", "Against baseline -1,000")
    assert text.startswith("Jobs, whole plant 1,000 to 1,000 P10 to P90")
    assert "Jobs ≥ 1,500 0 of 10 runs chance 0.0% to 30.8%" in text
    assert "in the baseline 10 of 10 runs chance 69.2% to 100.0%" in text
    browser.find_element("canvas[aria-label='Jobs per hour']")

    browser.click_control("Export CSV")
    rows = read_export(browser, "*.csv")
    assert rows[0]["period"] == "total" and "partial" not in rows[0]
    assert rows[0]["question"] == (
        f"{HOSTILE_NAME}, stop for 5m; target job_count at least 1500; "
        "horizon 10m; replications 10"
    )


def test_default_form_stops_at_its_precision(browser):
    browser.enter_text(TARGET_FIELD, HOSTILE_NAME)
    enter_fields(browser, horizon="10 min", value="5 minutes\n")
    browser.wait_for_text(STATUS, "done")
    assert "partial" not in browser.wait_for_text(RESULT, "5 of 30 replications")


def test_uncertain_departure_is_shown_with_its_probability(start_cluster, browser):
    api = ApiClient(start_cluster(plant=RANDOM_PLANT, node_count=1))
    changes = [{"watch": "P0-0"}]
    scenario = run_scenario(api, horizon="2h", replications=200, changes=changes)
    [departure] = scenario["result"]["departures"]
    assert 0 < departure["probability"] < 0.5

    browser.open_page(f"{api.cluster.url}/#what-if/scenario/{scenario['id']}")
    run_count = round(200 * departure["probability"])
    text = browser.wait_for_text(RESULT, f"horizon {run_count} of 200 runs chance")
    assert "in those runs at about" in text


def test_list_of_values_is_ranked_side_by_side(browser):
    browser.enter_text(TARGET_FIELD, HOSTILE_NAME)
    enter_fields(browser, horizon="10m", after="9m", value="3m; 1m; 2m\n")
    browser.wait_for_text(STATUS, "done")
    text = browser.wait_for_text(RESULT, "1m 2m 3m Rank: Jobs, overall 1 2 3")
    assert "Overall -200 [-200, -200] -400 [-400, -400] -600 [-600, -600]" in text


def test_named_alternatives_for_a_shift_with_a_clock_time(example_cluster, browser):
    browser.open_page(example_cluster.url + "/#what-if")
    browser.click_control("Add a change")
    for index, name in enumerate(("booth", "framing"), 1):
        texts = {"target": name, "value": "1h", "alternative": name, "after": "25:00"}
        for field, text in texts.items():
            browser.enter_text(f"fieldset:nth-of-type({index}) [name={field}]", text)
    enter_fields(browser, replications="2", horizon="lunch\n")
    wait_for_field_error(browser, "horizon", "current, early, late, next, night")
    enter_fields(browser, horizon="next\n")
    wait_for_field_error(browser, "after", "must be a local time")

    start = datetime.now(ZoneInfo("Europe/Berlin")) + timedelta(hours=8)
    for index in (1, 2):
        editor = f"fieldset:nth-of-type({index})"
        browser.enter_text(f"{editor} [name=after]", f"{start:%H:%M}")
    browser.click_control("Run")
    browser.wait_for_text(STATUS, "done")
    text = browser.wait_for_text(f"{RESULT} thead", "booth")
    assert sorted(text.split()) == ["booth", "framing"]


def test_cancelled_what_if_and_its_export_are_marked_partial(browser):
    browser.click_control("Remove")
    enter_fields(browser, horizon="16h", precision="", replications="200\n")
    browser.wait_for_text(RESULT, "of 200 replications")
    browser.click_control("Cancel")
    browser.wait_for_text(STATUS, "cancelled")
    browser.wait_for_text(RESULT, "speculative partial")

    browser.click_control("Export partial CSV")
    for row in read_export(browser, "*-partial.csv"):
        assert row["partial"] == "true"
        assert int(row["replications"]) < int(row["requested_replications"]) == 200


def test_mistakes_are_reported_at_their_fields(browser):
    browser.enter_text(TARGET_FIELD, "wled")
    enter_fields(browser, value="30\n")
    wait_for_field_error(browser, "value", '"30" is not a duration')
    enter_fields(browser, value="30m\n")
    wait_for_field_error(browser, "target", 'named "wled". Did you mean "weld"?')
    browser.enter_text(TARGET_FIELD, "Weld")

    # Only the server knows these limits.
    enter_fields(browser, horizon="200h\n")
    wait_for_field_error(browser, "horizon", "between 1s and 168h")
    browser.select_option("[name=kind]", "capacity")
    enter_fields(browser, horizon="1h", value="5\n")
    wait_for_field_error(browser, "value", "not a parameter of the selected objects")


def test_mistake_in_a_long_form_is_scrolled_into_view(browser):
    for _ in range(4):
        browser.click_control("Add a change")
    browser.click_control("Run")
    wait_for_field_error(browser, "value", "Enter a duration")


def test_double_click_runs_once(api, browser):
    name = f"double click in {browser.driver.name}"
    browser.click_control("Remove")
    enter_fields(browser, name=name, horizon="1m")
    browser.double_click_control("Run")
    browser.wait_for_text(STATUS, "done")
    assert len(api.get_json("/v1/scenarios", search=name)["scenarios"]) == 1


def test_repeated_submission_to_a_slow_node_runs_once(api, browser):
    name = f"slow node in {browser.driver.name}"
    with start_proxy(api.cluster.url) as proxy:
        browser.open_page(proxy.url + "/#what-if")
        browser.click_control("Remove")
        with proxy.hold_traffic():
            enter_fields(browser, name=name, horizon="1m\n\n")
            browser.click_control("Run")
        browser.wait_for_text(STATUS, "done")
    assert len(api.get_json("/v1/scenarios", search=name)["scenarios"]) == 1


def test_link_reload_and_back_keep_the_form(api, browser):
    texts = {"name": HOSTILE_NAME + "&a=+", "horizon": "2m", "value": "-20ms"}
    browser.select_option("[name=kind]", "cycle_time")
    browser.enter_text(TARGET_FIELD, "weld")
    enter_fields(browser, **texts)
    browser.wait_until(lambda: "-20ms" in browser.driver.current_url)

    def check_form():
        assert {name: browser.get_value(f"[name={name}]") for name in texts} == texts
        assert browser.get_value("[name=kind]") == "cycle_time"
        assert browser.get_value(TARGET_FIELD) == "weld"

    browser.reload_page()
    check_form()
    browser.click_control("Plant")
    browser.find_element(".map")
    browser.driver.back()
    check_form()
    browser.click_control("Run")
    browser.wait_for_text(STATUS, "done")
    browser.select_option("[name=area]", "plant")
    browser.wait_until(lambda: "area=plant" in browser.driver.current_url)
    fragment = browser.driver.current_url.partition("#")[2]
    browser.open_page(f"{api.cluster.urls[4]}/#{fragment}")
    check_form()
    browser.wait_for_text(STATUS, "done")
    assert browser.get_value("[name=area]") == "plant"


def test_older_what_ifs_are_found_by_paging_and_by_search(api, browser):
    name = f"Night shift in {browser.driver.name}"
    run_scenario(api, name=name, horizon="1s")
    for index in range(10):
        run_scenario(api, name=f"{index} newer in {browser.driver.name}", horizon="1s")
    card = select_card("What-ifs")
    assert name not in browser.wait_for_text(card, f"9 newer in {browser.driver.name}")

    browser.click_control("Older")
    browser.wait_for_text(card, name)
    browser.enter_text("[name=scenario-search]", name.upper())
    browser.wait_until(lambda: browser.count_elements(f"{card} tbody tr") == 1)
    browser.click_control(name)
    browser.wait_for_text(select_card(name), "done")


@pytest.mark.parametrize("question", QUESTIONS)
def test_form_asks_each_planning_question(example_cluster, browser, question):
    browser.open_page(example_cluster.url + "/#what-if")
    browser.click_control("Remove")
    for index, (target, kind, value, after) in enumerate(QUESTIONS[question]):
        browser.click_control("Add a change")
        editor = f"fieldset:nth-of-type({index + 1})"
        browser.enter_text(f"{editor} [name=target]", target)
        browser.enter_text(f"{editor} [name=after]", after)
        browser.select_option(f"{editor} [name=kind]", kind)
        browser.enter_text(f"{editor} [name=value]", value)
    enter_fields(browser, replications="2", name=question + "\n")

    browser.wait_for_text(STATUS, "done")
    answers = browser.wait_for_text(RESULT, "Jobs, whole plant")
    [scenario] = example_cluster.get_json("/v1/scenarios?limit=1")["scenarios"]
    assert scenario["request"]["name"] == question
    assert len(scenario["request"]["changes"]) == len(QUESTIONS[question])
    assert ("leaves within" in answers) == (question == "model mix")


def test_search_finds_the_titles_that_the_list_shows(api, browser):
    changes = [{"type": "station", "stop_for": "7s", "after": "2s"}]
    titles = {"each station, stop for 7s, after 2s": changes, "9s without changes": []}
    for title, changes in titles.items():
        scenario = run_scenario(api, horizon="9s", changes=changes)
        browser.enter_text("[name=scenario-search]", title)
        browser.wait_for_text(f"td a[href*='{scenario['id']}']", title)


def test_result_is_in_view_on_a_phone_and_names_are_whole(example_cluster, browser):
    browser.set_page_size(390, 700)
    try:
        browser.open_page(example_cluster.url + "/#what-if")
        browser.enter_text(TARGET_FIELD, "framing")
        enter_fields(browser, horizon="2h", replications="2", value="30m\n")
        browser.wait_for_text(STATUS, "done")
        assert browser.run_script(IS_IN_VIEW_SCRIPT, f"{RESULT} .tiles")
        assert set(browser.run_script(LIST_LINK_LINE_COUNTS_SCRIPT)) == {1}
    finally:
        browser.set_page_size(*PAGE_SIZE)
