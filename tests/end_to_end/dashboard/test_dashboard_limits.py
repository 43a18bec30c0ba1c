"""The dashboard where a list, a log or the history has reached its limit."""

from selenium.webdriver.common.keys import Keys

from local_cluster import parse_time
from support.api_contract import LINE_PLANT, SECOND, ApiClient, create_reading
from support.dashboard_support import (
    PANEL,
    commit_readings,
    format_local_time,
    select_card,
)

STATION_COUNT = 150
ALARM_SENSORS = [f"s{index % 100 + 1}.level{index}" for index in range(1000)]
LONG_PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "area": "first", "next": ["s0"]},
        *(
            {
                "name": f"s{index}",
                "type": "station",
                "area": "second" if index else "first",
                "cycle_time": "10ms" if index else "1s",
                "next": [f"s{index + 1}"],
            }
            for index in range(STATION_COUNT)
        ),
        {"name": f"s{STATION_COUNT}", "type": "sink", "area": "second"},
    ],
    "sensors": [
        {"name": name, "object": name.split(".")[0], "kind": "analog", "max": 1}
        for name in ["s0.level", *ALARM_SENSORS]
    ],
}


def test_alarm_that_newer_ones_displace_is_listed_in_its_area(start_cluster, browser):
    api = ApiClient(start_cluster(plant=LONG_PLANT, node_count=1))
    commit_readings(api, {"s0.level": 2})
    commit_readings(api, dict.fromkeys(ALARM_SENSORS, 2))
    card = select_card("Alarms")
    browser.open_page(api.cluster.url)
    text = browser.wait_for_text(card, "no longer kept in this list: 1.")
    assert "s0.level" not in text
    browser.open_page(api.cluster.url + "/#plant/area/first")
    browser.wait_for_text(card, "s0.level 2 at s0")
    assert browser.count_elements(f"{card} tbody tr") == 1


def test_displaced_refusals_are_called_no_longer_kept(start_cluster, browser):
    api = ApiClient(start_cluster(plant=LINE_PLANT, node_count=1))
    readings = [create_reading("x", index, 1) for index in range(100)]
    for source in ["first"] + 20 * ["second"]:
        api.post_readings(readings, source=source)
    browser.open_page(api.cluster.url + "/#cluster/source/first")
    browser.wait_for_text(select_card("Refused readings"), "first No longer kept")


def test_invalid_reading_is_listed_with_its_sensor(start_cluster, browser):
    cluster = start_cluster(plant=LINE_PLANT, node_count=1)
    body = {"source": "plc", "readings": [{"time": "soon", "sensor": "weld.fault"}]}
    cluster.send_until_decided("POST", "/v1/readings", body)
    browser.open_page(cluster.url + "/#cluster/source/plc")
    expected = 'invalid sensor "weld.fault": time:'
    browser.wait_for_text(select_card("Refused readings"), expected)


def test_trail_of_a_body_reaches_its_first_station(start_cluster, browser):
    cluster = start_cluster(plant=LONG_PLANT, node_count=1)
    browser.open_page(cluster.url + "/#plant/body/P0-0")
    assert browser.wait_for_text(PANEL, "Left the plant").endswith(" s0")
    assert browser.count_elements(f"{PANEL} tbody tr") == STATION_COUNT


def test_slider_and_kpis_stay_within_the_retention(start_cluster, browser):
    api = ApiClient(start_cluster("--retention=20s", plant=LINE_PLANT, node_count=1))
    start_time = parse_time(api.get_json("/v1/status")["start_time"])
    api.cluster.wait_for_commit(start_time + 21 * SECOND)
    browser.open_page(api.cluster.url)
    browser.wait_for_text(select_card("Whole plant"), "Jobs per hour")
    assert format_local_time(start_time) not in browser.get_text(".time-slider")

    def show_oldest_time():
        # On a busy machine, that time can expire before the node reads it.
        browser.click_control("Live")
        browser.find_element("[aria-pressed=true]")
        browser.find_element("[type=range]").send_keys(Keys.HOME)
        browser.find_element("[aria-pressed=false]")
        browser.find_element(".map.committed, .map [role=alert]")
        return browser.count_elements(".map.committed")

    browser.wait_until(show_oldest_time)
