"""How the dashboard shows that the sensors contradict the model."""

import pytest

from end_to_end.plant import test_observed_share
from end_to_end.tracking.test_estimates import commit_counts
from end_to_end.tracking.test_undetermined import create_store_plant
from support.api_contract import ApiClient
from support.dashboard_support import SEARCH_FIELD, commit_readings, select_card
from support.stored_cluster import KILLED_CLUSTER, open_cluster, start_nodes

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "100ms", "next": ["seal"]},
        {"name": "seal", "type": "station", "cycle_time": "100ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [
        {"name": "in.id", "object": "in", "kind": "body_id"},
        {"name": "weld.count", "object": "weld", "kind": "counter"},
        {"name": "seal.count", "object": "seal", "kind": "counter"},
    ],
}


def test_departed_body_shows_its_fate(start_cluster, browser):
    api = ApiClient(start_cluster(plant=PLANT, node_count=1))
    commit_readings(api, {"in.id": "VIN1"})
    browser.open_page(api.cluster.url)
    browser.enter_text(SEARCH_FIELD, "VIN1\n")
    browser.wait_for_text(".position", "shipped at out")


def test_frozen_counter_is_named_and_its_count_is_marked_estimated(
    start_cluster, browser
):
    plant = PLANT | {"sensors": PLANT["sensors"][1:]}
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    commit_readings(api, {"weld.count": 0, "seal.count": 0})
    commit_readings(api, {"seal.count": 14})
    browser.open_page(api.cluster.url)
    browser.wait_for_text(".banner", 'disagreeing with the sensors of "weld"')
    browser.wait_for_text(select_card("Diagnostics"), "weld disagrees with its sensors")

    browser.enter_text(SEARCH_FIELD, "weld\n")
    text = browser.wait_for_text("[data-sensor='weld.count']", "estimated")
    assert "contradicted" in text


def test_kpis_of_an_unobserved_interval_are_marked(start_cluster, browser):
    url = start_cluster(plant=test_observed_share.PLANT, node_count=1).url
    browser.open_page(url)
    browser.wait_for_text(select_card("Whole plant"), "0.0% observed")
    browser.open_page(url + "/#plant/area/yard")
    browser.wait_for_text(select_card("yard"), "modeled No sensor reports")


def test_unlocated_body_in_stored_history_is_flagged(browser, tmp_path):
    with open_cluster(KILLED_CLUSTER, tmp_path) as (cluster, record):
        start_nodes(cluster)
        diagnostics = cluster.get_json(f"/v1/diagnostics?at={record['commit_point']}")
        part = next(x for x in diagnostics["flagged_parts"] if x["unlocated"])

        browser.open_page(f"{cluster.url}/#plant?at={diagnostics['time'][:23]}Z")
        browser.wait_for_text(select_card("Diagnostics"), "Unlocated bodies")
        browser.click_control(part["id"])
        text = browser.wait_for_text(".position", f"Last placed at {part['object']}")
        assert text.startswith("unlocated")
        browser.click_control(part["object"])
        browser.wait_for_text(select_card(part["object"]), "unlocated")


@pytest.mark.idle_cores
def test_estimates_and_earlier_forecasts_are_shown(start_cluster, browser):
    plant = PLANT | {"sensors": PLANT["sensors"][2:]}
    api = ApiClient(start_cluster("--forecast-horizon=2s", plant=plant, node_count=1))
    commit_counts(api, "seal.count")
    browser.open_page(api.cluster.url)
    browser.enter_text(SEARCH_FIELD, "weld\n")
    browser.wait_for_text(select_card("weld"), "100ms; estimated 20ms from")

    browser.open_page(f"{api.cluster.url}/#what-if")
    browser.wait_for_text(select_card("Earlier forecasts"), "P10 to P90 covered")


def test_undetermined_content_is_listed_with_its_bounds(start_cluster, browser):
    cluster = start_cluster(plant=create_store_plant(0), node_count=1)
    browser.open_page(cluster.url)
    browser.wait_for_text(".undetermined", "sensors do not determine: 1")
    browser.run_script("document.querySelector('.undetermined').open = true")
    browser.wait_for_text(".undetermined", "Bodies in store: 0 to 600")
