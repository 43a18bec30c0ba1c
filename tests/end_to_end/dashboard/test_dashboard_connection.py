"""The dashboard while its node is silent."""

import signal
import time

import pytest

from pausable_proxy import start_proxy
from support.api_contract import LINE_PLANT
from support.dashboard_support import (
    HEALTH,
    READ_PIXELS_SCRIPT,
    open_view,
    select_card,
    wait_for_age,
)

SERVING_NODE = 2
# Records the page once no status and no probe has been answered for 2 s. The
# page's own timers measure that time, so a busy machine delays both alike.
WATCH_SILENCE_SCRIPT = """
let timer;
let silenceMs = 2000;
function restartTimer() {
  window.silentPage = null;
  clearTimeout(timer);
  timer = setTimeout(() => setTimeout(() => {
    window.silentPage = {
      health: document.querySelector(".health .badge").textContent,
      isMapStale: document.querySelector(".map.stale") !== null,
    };
  }), silenceMs);
}
const sendRequest = window.fetch;
window.fetch = async (path, options) => {
  const response = await sendRequest(path, options);
  if (path === "healthz") restartTimer();
  return response;
};
const parseJson = Response.prototype.json;
Response.prototype.json = async function () {
  const body = await parseJson.call(this);
  if (!this.url.endsWith("/v1/status")) return body;
  silenceMs = body.confirmed ? 2000 : 5000;
  restartTimer();
  return body;
};
"""
# Leaves each later status request pending, like a node without a coordinator.
BLOCK_STATUS_SCRIPT = """
const sendRequest = window.fetch;
window.fetch = (path, options) =>
  path === "v1/status" ? new Promise(() => {}) : sendRequest(path, options);
"""
# Lets each later status request time out, and records the badge at its start.
TIME_OUT_STATUS_SCRIPT = """
const sendRequest = window.fetch;
window.badges = [];
window.fetch = async (path, options) => {
  if (path === "healthz") return new Response();
  if (path !== "v1/status") return sendRequest(path, options);
  window.badges.push(document.querySelector(".health .badge").textContent);
  // The reference prevents garbage collection of the signal.
  window.statusSignal = options.signal;
  return new Promise((_, reject) => {
    options.signal.onabort = () => reject(options.signal.reason);
  });
};
"""
# Returns the widest gap in the chart's line, as a share of the line's extent.
MEASURE_GAP_SCRIPT = (
    READ_PIXELS_SCRIPT
    + """
const legendHeight = 28;
const hasLine = new Array(width).fill(false);
for (let index = legendHeight * width; index < pixels.length; ++index) {
  const [red, , blue] = data.subarray(4 * index, 4 * index + 3);
  if (blue > red + 150) hasLine[index % width] = true;
}
const columns = hasLine.flatMap((isSet, column) => (isSet ? [column] : []));
const gaps = columns.slice(1).map((column, index) => column - columns[index]);
return gaps.length > 0 ? Math.max(...gaps) / (columns.at(-1) - columns[0]) : null;
"""
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--forecast-horizon=10m", plant=LINE_PLANT)


def test_paused_or_killed_node_shows_within_two_seconds(cluster, browser):
    def wait_for_live_map():
        browser.wait_until(lambda: browser.run_script("return silentPage === null"))
        browser.find_element(".map.committed:not(.stale)")
        heading = browser.get_text(".map-heading .consistency")
        browser.wait_until(
            lambda: browser.get_text(".map-heading .consistency") != heading
        )

    def check_silent_page():
        page = browser.wait_until(lambda: browser.run_script("return silentPage"))
        assert page == {"health": "no answer", "isMapStale": True}

    open_view(browser, cluster.urls[SERVING_NODE], "plant")
    browser.run_script("window.silentPage = false;" + WATCH_SILENCE_SCRIPT)
    wait_for_live_map()
    cluster.signal_node(SERVING_NODE, signal.SIGSTOP)
    try:
        time.sleep(8)
        check_silent_page()
    finally:
        cluster.signal_node(SERVING_NODE, signal.SIGCONT)
    wait_for_live_map()
    cluster.kill_node(SERVING_NODE)
    check_silent_page()
    wait_for_age(browser, select_card("Whole plant"))


def test_running_node_with_a_late_status_is_not_called_silent(start_cluster, browser):
    cluster = start_cluster(plant=LINE_PLANT, node_count=1)
    open_view(browser, cluster.url, "cluster")
    browser.wait_for_text(select_card("Nodes"), "0 active")
    browser.run_script(BLOCK_STATUS_SCRIPT)
    browser.wait_for_text(HEALTH, "status delayed")
    browser.wait_for_text(".banner", "The figures are stale. The node runs")
    browser.wait_for_text(select_card("Nodes"), "0 unknown")


def test_status_timeout_does_not_make_a_running_node_silent(start_cluster, browser):
    cluster = start_cluster(plant=LINE_PLANT, node_count=1)
    open_view(browser, cluster.url, "cluster")
    browser.wait_for_text(select_card("Nodes"), "0 active")
    browser.run_script(TIME_OUT_STATUS_SCRIPT)
    badge = browser.wait_until(lambda: browser.run_script("return window.badges[1]"))
    assert badge == "status delayed"


def test_lost_connection_leaves_a_gap_in_the_charts(cluster, browser):
    def measure_gap():
        return browser.run_script(MEASURE_GAP_SCRIPT, "canvas[aria-label='Commit lag']")

    with start_proxy(cluster.url) as proxy:
        open_view(browser, proxy.url, "cluster")
        browser.wait_until(lambda: 0 < (measure_gap() or 0) < 0.05)
        with proxy.hold_traffic():
            time.sleep(17)
            assert browser.get_text(HEALTH) == "no answer"
        browser.wait_until(lambda: (measure_gap() or 0) > 0.25)
