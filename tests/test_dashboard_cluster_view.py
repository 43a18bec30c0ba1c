"""The dashboard's cluster view says what its figures and lists omit."""

import time

import pytest

from api_contract import LINE_PLANT, SECOND, ApiClient, create_reading
from dashboard_support import select_card
from test_dashboard_edits import KnownDefectError

REFUSALS = select_card("Refused readings")
GET_OVERFLOW_SCRIPT = """
const { scrollWidth, clientWidth } = document.querySelector(arguments[0]);
return scrollWidth - clientWidth;
"""
# Gives each later status the fields of a node that has no placement yet.
REMOVE_PLACEMENT_SCRIPT = """
const parseBody = window.Response.prototype.json;
window.Response.prototype.json = async function () {
  const body = await parseBody.call(this);
  return body.voters ? { ...body, confirmed: false, nodes: [], epoch: 0 } : body;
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
    browser.run_script(REMOVE_PLACEMENT_SCRIPT)
    text = browser.wait_for_text(select_card("Cluster"), "Sources unknown")
    assert "Active nodes unknown" in text and "Epoch unknown" in text


@pytest.mark.xfail(raises=KnownDefectError, strict=True)
def test_source_with_a_constant_watermark_is_not_called_silent(start_cluster, browser):
    api = ApiClient(start_cluster(plant=LINE_PLANT, node_count=1))
    watermark = time.time_ns()
    browser.open_page(api.cluster.url)

    def get_decided_banner():
        reading = create_reading("weld.current", time.time_ns() + SECOND, 1)
        api.post_readings([reading], source="plc", watermark=watermark)
        text = browser.get_text(".banner")
        return '"plc"' in text and "Late" not in text and "Delayed" not in text and text

    if "No data from" in browser.wait_until(get_decided_banner):
        raise KnownDefectError('source "plc" sends readings, but is called silent')
