"""The dashboard while nodes are dead, as an operator sees it."""

import pytest

from local_cluster import run_twinwarp
from support.api_contract import LINE_PLANT, ApiClient, create_reading
from support.dashboard_support import HOSTILE_NAME, open_view, select_card, wait_for_age

SERVING_NODE = 2


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--forecast-horizon=10m", plant=LINE_PLANT)


def get_status_text(cluster, node):
    return run_twinwarp("status", "--url", cluster.urls[node]).stdout


def test_dead_serving_node_is_named_and_its_figures_are_stale(cluster, browser):
    open_view(browser, cluster.urls[SERVING_NODE], "cluster")
    browser.wait_for_text(select_card("Cluster"), "5 of 5")
    browser.wait_for_text(select_card("Refused readings"), "None")
    cluster.kill_node(SERVING_NODE)

    browser.wait_for_text(".banner", f"No status from node {SERVING_NODE} for")
    for title in ("Cluster", "Nodes", "Sources", "Refused readings"):
        wait_for_age(browser, select_card(title))
    assert "5 of 5" not in browser.get_text(select_card("Cluster"))
    nodes = browser.get_text(select_card("Nodes"))
    assert f"{SERVING_NODE} no answer" in nodes and "active" not in nodes

    browser.click_control("node 0")
    browser.wait_for_text(".banner", f"Absent: node {SERVING_NODE}.")
    browser.wait_for_text(select_card("Cluster"), "4 of 5")
    browser.wait_until(
        lambda: f"absent nodes: {SERVING_NODE}\n" in get_status_text(cluster, 0)
    )


def test_three_dead_nodes_are_named_and_the_figures_are_stale(cluster, browser):
    open_view(browser, cluster.urls[SERVING_NODE], "plant")
    browser.find_element(".map.committed")
    for node in (0, 1, 4):
        cluster.kill_node(node)

    browser.wait_for_text(".banner", "Absent: nodes 0, 1, 4.")
    wait_for_age(browser, select_card("Map"))
    browser.click_control("Cluster")
    browser.wait_for_text(select_card("Cluster"), "2 of 5")
    browser.wait_for_text(select_card("Sources"), "Unknown")
    browser.wait_until(lambda: "absent nodes: 0, 1, 4\n" in get_status_text(cluster, 3))
    nodes = ApiClient(cluster).get_json("/v1/status", node=3)["nodes"]
    assert "active" not in [nodes[index]["state"] for index in (0, 1, 4)]


def test_refusals_are_counted_by_source_with_what_is_unknown(cluster, browser):
    api = ApiClient(cluster)
    card = select_card("Refused readings")
    api.post_readings([create_reading("<b>x</b>", 1, 1)], source=HOSTILE_NAME, node=1)
    readings = [create_reading("x", index, 1) for index in range(300)]
    api.post_readings(readings, source="noisy", node=4)
    open_view(browser, cluster.urls[SERVING_NODE], "cluster")
    browser.wait_for_text(
        card, f"noisy 300 unknown_sensor 300 {HOSTILE_NAME} 1 unknown_sensor 1"
    )
    browser.click_control(HOSTILE_NAME)
    browser.wait_for_text(card, 'unknown_sensor sensor="<b>x</b>"')

    cluster.kill_node(4)
    text = browser.wait_for_text(card, "Unknown: the refusals of node 4,")
    assert f"{HOSTILE_NAME} at least 1" in text
    complete_since = api.get_json("/v1/refusals")["complete_since"]
    cluster.start_node(4)
    browser.wait_until(
        lambda: api.get_json("/v1/refusals")["complete_since"] > complete_since
    )
    assert "may be missing" in browser.get_text(card)


def test_cold_start_names_the_node_that_it_waits_for(cluster, browser):
    cluster.stop()
    for node in range(4):
        cluster.start_node(node)
    cluster.get_json("/v1/status", SERVING_NODE)
    browser.open_page(cluster.urls[SERVING_NODE])
    browser.wait_for_text(".banner", "Absent: node 4. The cluster waits for node 4.")
    cluster.start_node(4)
    browser.find_element(".map.committed:not(.stale)")


def test_two_dead_nodes_warn_that_one_more_stops_the_cluster(cluster, browser):
    open_view(browser, cluster.urls[SERVING_NODE], "plant")
    for node in (0, 4):
        cluster.kill_node(node)
    expected = "The cluster stops if one more of nodes 1, 2, 3 fails."
    browser.wait_for_text(".banner", expected)
    cluster.start_node(0)
    browser.wait_until(lambda: browser.get_text(".banner") == "Absent: node 4.")
