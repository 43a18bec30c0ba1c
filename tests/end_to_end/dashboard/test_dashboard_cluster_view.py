"""The dashboard's cluster view says what its figures and lists omit."""

import time

import pytest

from support.api_contract import LINE_PLANT, SECOND, ApiClient, create_reading
from support.dashboard_support import select_card

REFUSALS = select_card("Refused readings")
GET_OVERFLOW_SCRIPT = """
const { scrollWidth, clientWidth } = document.querySelector(arguments[0]);
return scrollWidth - clientWidth;
"""
# Gives each later status the fields of the first argument.
OVERRIDE_STATUS_SCRIPT = """
const fields = arguments[0];
const parseBody = window.Response.prototype.json;
window.Response.prototype.json = async function () {
  const body = await parseBody.call(this);
  return body.voters ? { ...body, ...fields } : body;
};
"""


@pytest.fixture(scope="module")
def api(start_module_cluster):
    return ApiClient(start_module_cluster(plant=LINE_PLANT, node_count=1))


def test_refusal_list_states_its_limit(api, browser):
    readings = [create_reading("x", index, 1) for index in range(500)]
    api.post_readings(readings, source="plc")
    browser.open_page(api.cluster.url + "/#cluster/source/plc")
    assert "first 100 refusals" in browser.wait_for_text(REFUSALS, "Refused at")


def test_other_sources_are_explained(api, browser):
    browser.open_page(api.cluster.url + "/#cluster/source/(other)")
    assert "under their own names" in browser.wait_for_text(REFUSALS, "(other)")


def test_wide_source_name_leaves_its_counts_visible(api, browser):
    source = 64 * "W"
    api.post_readings([create_reading("x", 1, 1)], source=source)
    browser.open_page(api.cluster.url + "/#cluster")
    browser.wait_for_text(REFUSALS, source)
    assert browser.run_script(GET_OVERFLOW_SCRIPT, f"{REFUSALS} .table-scroller") <= 1


def test_node_count_and_epoch_are_unknown_without_a_placement(api, browser):
    browser.open_page(api.cluster.url + "/#cluster")
    fields = {"confirmed": False, "nodes": [], "epoch": 0}
    browser.run_script(OVERRIDE_STATUS_SCRIPT, fields)
    text = browser.wait_for_text(select_card("Cluster"), "Sources unknown")
    assert "Active nodes unknown" in text and "Epoch unknown" in text


def test_source_with_a_constant_watermark_is_not_called_silent(start_cluster, browser):
    api = ApiClient(start_cluster(plant=LINE_PLANT, node_count=1))
    watermark = time.time_ns()
    browser.open_page(api.cluster.url)

    def get_decided_banner():
        reading = create_reading("weld.current", time.time_ns() + SECOND, 1)
        api.post_readings([reading], source="plc", watermark=watermark)
        text = browser.get_text(".banner")
        return '"plc"' in text and "Late" not in text and "Delayed" not in text and text

    assert "watermark does not advance" in browser.wait_until(get_decided_banner)


def test_segment_count_is_unknown_during_recovery(api, browser):
    browser.open_page(api.cluster.url + "/#cluster")
    browser.wait_for_text(select_card("Cluster"), "Segments to copy 0")
    fields = {"counts_known": False, "missing_segment_count": 7}
    browser.run_script(OVERRIDE_STATUS_SCRIPT, fields)
    browser.wait_for_text(select_card("Cluster"), "Segments to copy unknown")


def test_source_with_a_fast_clock_is_ahead(start_cluster, browser):
    api = ApiClient(start_cluster(plant=LINE_PLANT, node_count=1))
    browser.open_page(api.cluster.url + "/#cluster")

    def is_source_ahead():
        api.post_readings([], source="plc", watermark=time.time_ns() + 30 * SECOND)
        return "plc ahead" in browser.get_text(select_card("Sources"))

    browser.wait_until(is_source_ahead)
