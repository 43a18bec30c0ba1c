"""Thresholds in the dashboard's forecast and what-if form."""

from end_to_end.what_if.test_what_if_thresholds import PLANT


def test_forecast_and_form_show_thresholds(start_cluster, browser):
    browser.open_page(start_cluster(plant=PLANT, node_count=1).url)
    browser.click_control("What-if")
    browser.wait_for_text(".scenario-details", "store reaches ≤ 0 parts")
    browser.enter_text("[name$='target']:not(.settings *)", "weld")
    browser.enter_text("[name$='value']", "1h")
    browser.enter_text("[name='thresholds']", "store >= 30")
    browser.click_control("Run")
    text = browser.wait_for_text(".scenario-details", "store reaches ≥ 30 parts")
    assert "P50" in text
