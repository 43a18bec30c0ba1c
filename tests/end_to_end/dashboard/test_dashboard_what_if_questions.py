"""The what-if form asks the typed question, and a result says what it answers."""

import csv
import json
from datetime import datetime, timedelta, timezone
from urllib.parse import quote

import pytest

from local_cluster import REPOSITORY, parse_time
from support.api_contract import SECOND, ApiClient
from support.dashboard_support import format_local_time, select_card
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

RESULT = select_card("Result")
FORM_ERROR = "form [role=alert]"
STATUS = "[role=status]"
STOP_FIELDS = {"target": "booth", "value": "5m"}
MIX_FIELDS = {"target": "floors", "kind": "variant_mix"}
CYCLE_FIELDS = {"target": "framing", "kind": "cycle_time"}
STOP_CHANGE = {"object": "booth", "stop_for": "5m"}


@pytest.fixture(scope="module")
def api(start_module_cluster):
    plant = REPOSITORY / "examples/body-and-paint.json"
    return ApiClient(start_module_cluster(plant=plant, node_count=1))


def submit_form(api, browser, changes, horizon="1h"):
    """Returns the form's error message, or "" if the what-if was accepted."""
    form = {"horizon": horizon, "replications": "1", "changes": changes}
    browser.open_page(f"{api.cluster.url}/#what-if?form={quote(json.dumps(form))}")
    browser.click_control("Run")
    browser.find_element(f"{FORM_ERROR}, .scenario-details {STATUS}")
    return browser.get_text(FORM_ERROR)


def get_last_request(api):
    return api.get_json("/v1/scenarios", limit=1)["scenarios"][0]["request"]


def open_result(api, browser, query="", **request):
    scenario = run_scenario(api, baseline=True, replications=2, **request)
    browser.open_page(f"{api.cluster.url}/#what-if/scenario/{scenario['id']}{query}")
    browser.wait_for_text(RESULT, "Bottleneck")
    return scenario


@pytest.mark.parametrize(
    "change, expected",
    [
        ({**STOP_FIELDS, "after": "10m; 40m;"}, "empty entry"),
        ({**MIX_FIELDS, "value": "sedan=60, suv=25, sedan=15"}, "more than one"),
        ({**MIX_FIELDS, "value": "sedan=, suv=40"}, "is not NAME=WEIGHT"),
        ({**MIX_FIELDS, "value": "sedan=60; suv=40"}, "with commas"),
        ({**CYCLE_FIELDS, "value": "-2m"}, "exceeds the current value"),
        ({"kind": "watch", "value": "nobody; P0-999"}, "No body has the ID"),
    ],
)
def test_typing_error_is_reported(api, browser, change, expected):
    assert expected in submit_form(api, browser, [change])


def test_list_of_mixes_that_share_a_name_is_compared(api, browser):
    change = {**MIX_FIELDS, "value": "sedan=1, suv=0; suv=1"}
    assert submit_form(api, browser, [change]) == ""
    assert len(get_last_request(api)["alternatives"]) == 2


def test_excessive_decrease_for_a_type_is_reported(api, browser):
    change = {"type": "station", "kind": "cycle_time", "value": "-1h"}
    assert "exceeds the current value" in submit_form(api, browser, [change])
    assert submit_form(api, browser, [{**change, "value": "-1s"}]) == ""


def test_excessive_decrease_beside_another_decrease_is_reported(api, browser):
    changes = [
        {**CYCLE_FIELDS, "value": value, "alternative": value}
        for value in ("-2s", "-2m")
    ]
    assert "-2m exceeds the current value" in submit_form(api, browser, changes)


def test_decrease_is_checked_for_the_fastest_of_many_stations(start_cluster, browser):
    objects = [{"name": "in", "type": "source", "interval": "1m"}]
    for index in range(40):
        station = {"name": f"s{index}", "type": "station"}
        objects.append({**station, "cycle_time": f"{60 - index}s"})
    objects.append({"name": "out", "type": "sink"})
    for entry, successor in zip(objects, objects[1:]):
        entry["next"] = [successor["name"]]
    plant = {"format": 1, "objects": [{**entry, "area": "body"} for entry in objects]}
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    change = {"target": "body", "kind": "cycle_time", "value": "-22s"}
    assert '21s of "s39"' in submit_form(api, browser, [change])


def test_second_enter_after_the_response_does_not_submit(api, browser):
    name = f"second Enter in {browser.driver.name}"
    browser.open_page(api.cluster.url + "/#what-if")
    browser.click_control("Remove")
    browser.enter_text("[name=horizon]", "1m")
    browser.enter_text("[name=name]", name + "\n")
    browser.wait_for_text(f".scenario-details {STATUS}", "done")
    browser.run_script("addEventListener('submit', () => { window.submitted = true; })")
    browser.find_element("[name=name]").send_keys("\n")
    assert not browser.run_script("return window.submitted")
    browser.find_element("form.column [type=submit]").send_keys(" ")
    browser.wait_until(
        lambda: len(api.get_json("/v1/scenarios", search=name)["scenarios"]) == 2
    )


def test_decrease_may_undo_an_increase(api, browser):
    changes = [
        {**CYCLE_FIELDS, "value": "+2m"},
        {**CYCLE_FIELDS, "value": "-2m", "after": "30m"},
    ]
    assert submit_form(api, browser, changes) == ""


def test_alternative_all_means_every_alternative(api, browser):
    changes = [{**STOP_FIELDS, "alternative": name} for name in ("a", "b", "all")]
    assert submit_form(api, browser, changes) == ""
    request = get_last_request(api)
    assert [entry["name"] for entry in request["alternatives"]] == ["a", "b"]
    assert len(request["changes"]) == 1


def test_hidden_start_of_a_watch_is_ignored(api, browser):
    changes = [
        {"kind": "watch", "value": "P0-999", "after": "1m; 2m"},
        {**STOP_FIELDS, "after": "1m; 2m"},
    ]
    assert submit_form(api, browser, changes) == ""
    assert get_last_request(api)["changes"] == [{"watch": "P0-999"}]


def test_window_may_have_utc_offsets(api, browser):
    start = datetime.now(timezone.utc).replace(microsecond=0) + timedelta(hours=1)
    for offset_hours in (0, -5):
        local_start = start.astimezone(timezone(timedelta(hours=offset_hours)))
        bounds = (local_start, local_start + timedelta(hours=1))
        window = "/".join(time.isoformat() for time in bounds).replace("+00:00", "Z")
        assert submit_form(api, browser, [], window) == ""
        actual_start = parse_time(get_last_request(api)["window"]["from"])
        assert actual_start == int(start.timestamp()) * SECOND


@pytest.mark.parametrize("after, minutes", [("", 0), ("30m", 30)])
def test_start_counts_from_a_later_window(api, browser, after, minutes):
    start = datetime.now(timezone.utc).replace(microsecond=0) + timedelta(hours=2)
    window = f"{start.isoformat()}/{(start + timedelta(hours=1)).isoformat()}"
    assert submit_form(api, browser, [STOP_FIELDS | {"after": after}], window) == ""
    (change,) = get_last_request(api)["changes"]
    assert datetime.fromisoformat(change["at"]) == start + timedelta(minutes=minutes)
    browser.wait_for_text(".time-zone", "Europe/Berlin")


def test_retry_after_a_lost_response_stores_one_what_if(api, browser):
    def list_ids():
        return {x["id"] for x in api.get_json("/v1/scenarios")["scenarios"]}

    former_ids = list_ids()
    form = {"horizon": "1h", "replications": "1", "changes": []}
    browser.open_page(f"{api.cluster.url}/#what-if?form={quote(json.dumps(form))}")
    browser.run_script(
        """
        const sendRequest = window.fetch.bind(window);
        window.fetch = async (path, options) => {
            const response = await sendRequest(path, options);
            if (options.method !== "POST") return response;
            window.fetch = sendRequest;
            return new Response("", { status: 503 });
        };
        """
    )
    browser.click_control("Run")
    browser.wait_for_text(FORM_ERROR, "may have taken effect")
    browser.enter_text("[name=replications]", "1\n")
    browser.find_element(f".scenario-details {STATUS}")
    assert len(list_ids() - former_ids) == 1


def test_csv_has_the_probability_of_the_target(api):
    target = {"kpi": "job_count", "at_least": 0}
    scenario = run_scenario(api, horizon="1h", replications=2, target=target)
    text = api.send_request("GET", f"/v1/scenarios/{scenario['id']}/csv").body.decode()
    rows = csv.DictReader(text.splitlines())
    (row,) = (row for row in rows if row["kpi"] == "target_probability")
    assert None not in row and None not in row.values()
    actual = [float(row[name]) for name in ("mean", "low")]
    assert actual == [1, scenario["result"]["target"]["low"]]


def test_lists_at_a_forecast_time_are_marked_speculative(api, browser):
    time_ns = api.cluster.get_commit_point() + 3600 * SECOND
    browser.open_page(f"{api.cluster.url}/#plant?at={time_ns}")
    for title in ("Down", "Stalled areas"):
        browser.wait_for_text(select_card(title), "speculative")


def test_error_shows_local_times(api, browser):
    time_ns = api.cluster.get_commit_point() - 86400 * SECOND
    browser.open_page(f"{api.cluster.url}/#plant?at={time_ns}")
    browser.wait_for_text(".map [role=alert]", format_local_time(time_ns))


def test_navigation_clears_field_errors(api, browser):
    assert submit_form(api, browser, [], horizon="8")
    browser.run_script("location.hash = '#what-if'")
    browser.wait_until(lambda: browser.get_value("[name=horizon]") == "8h")
    assert browser.get_text(FORM_ERROR) == ""


def test_departure_names_the_end_of_the_extension(api, browser):
    changes = [{"watch": "P0-999"}, STOP_CHANGE]
    scenario = open_result(api, browser, horizon="1h", extension="1h", changes=changes)
    end_time = format_local_time(parse_time(scenario["result"]["extension"]["to"]))
    text = browser.get_text(RESULT)
    assert "0 of 2 runs by " in text
    assert f"{end_time}, 60 min after the horizon" in text


def test_departure_in_the_extension_is_not_within_the_horizon(api, browser):
    changes = [{"watch": "P0-70"}, STOP_CHANGE]
    open_result(api, browser, horizon="10m", extension="12h", changes=changes)
    text = browser.get_text(RESULT)
    assert "within the horizon 0 of 2 runs" in text and "2 of 2 runs by " in text


def test_stop_before_the_window_is_reported_with_its_time(api, browser):
    fork_time = api.cluster.get_commit_point()
    start = datetime.now(timezone.utc) + timedelta(hours=2)
    window = {"from": start.isoformat(), "to": (start + timedelta(hours=2)).isoformat()}
    sweep = {**STOP_CHANGE, "parameter": "after", "values": ["1h30m", "3h"]}
    open_result(api, browser, at=fork_time, window=window, sweep=sweep)
    text = browser.get_text(RESULT)
    assert "before the window" in text and text.count("booth at") == 1
    assert format_local_time(fork_time + 5400 * SECOND) in text


def test_plant_rows_of_an_area_comparison_are_labeled(api, browser):
    sweep = {**STOP_CHANGE, "parameter": "after", "values": ["1m", "2m"]}
    target = {"kpi": "job_count", "at_least": 0}
    open_result(api, browser, "?area=paint", horizon="1h", sweep=sweep, target=target)
    text = browser.get_text(RESULT)
    assert "overall, whole plant" in text and "best, whole plant" in text
    assert "Target met: Jobs ≥ 0, whole plant 2 of 2 runs; chance 15.8%" in text


def test_result_without_the_selected_area_shows_the_plant(api, browser):
    open_result(api, browser, "?area=former", horizon="1h")
    assert 'no area named "former"' in browser.get_text(RESULT)
    assert browser.get_value("[name=area]") == ""


def test_unsettled_result_is_labeled_and_not_called_overall(api, browser):
    stop = STOP_CHANGE | {"after": "50m"}
    for fields in (
        {"changes": [stop]},
        {"alternatives": [{"changes": [stop]}, {"changes": []}]},
    ):
        open_result(api, browser, horizon="1h", extension="10m", **fields)
        browser.wait_for_text(RESULT, "not settled")
        text = browser.get_text(RESULT)
        assert "of difference still in the plant" in text
        assert "Overall" not in text and "Rank" not in text


def test_comparison_counts_its_undecided_orders(api, browser):
    orders = [{"id": "V1", "sequence": 1, "due": "2099-01-01"}]
    alternatives = [
        {"changes": [{"orders": orders}, *changes]} for changes in ([], [STOP_CHANGE])
    ]
    open_result(api, browser, horizon="10s", extension="0s", alternatives=alternatives)
    browser.wait_for_text(RESULT, "Orders that the simulated time does not decide 1 1")
