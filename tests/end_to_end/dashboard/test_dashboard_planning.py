"""The dashboard's answers for planners."""

import re

from end_to_end.api import test_losses as losses
from end_to_end.what_if import test_what_if_crews as crews
from end_to_end.what_if import test_what_if_due_dates as due_dates

SLOW_LINE = losses.create_line("90s")


def test_forecast_lists_late_orders(start_cluster, browser):
    cluster = start_cluster(plant=due_dates.PLANT, node_count=1)
    orders = due_dates.create_orders(["2099-01-01", "2020-01-01"])
    due_dates.commit_orders(cluster, orders)
    browser.open_page(cluster.url)
    browser.click_control("What-if")
    text = browser.wait_for_text("[aria-label='Orders']", "1 of the 2 orders")
    assert "V2" in text and "V1" not in text


def test_pareto_chart_names_the_slow_station(start_cluster, browser):
    cluster = start_cluster("--initial-downtime", "1h", plant=SLOW_LINE, node_count=1)
    losses.wait_for_catch_up(cluster)
    browser.open_page(cluster.url)
    browser.click_control("Find the causes")
    text = browser.wait_for_text("[aria-label='Losses by cause']", "Cumulative")
    assert re.search(r"Cumulative\s+s3\s", text)


def test_balanced_line_has_an_uncertain_bottleneck(start_cluster, browser):
    plant = losses.create_line("61s")
    cluster = start_cluster("--initial-downtime", "1h", plant=plant, node_count=1)
    losses.wait_for_catch_up(cluster)
    browser.open_page(cluster.url)
    browser.wait_for_text("[aria-label='Whole plant']", "at least 5 stations may gain")


def test_form_runs_both_studies(start_cluster, browser):
    browser.open_page(start_cluster(plant=SLOW_LINE, node_count=1).url)
    browser.click_control("What-if")
    browser.enter_text("[name='replications']", "2")
    browser.select_option("[name='study']", "sensitivity")
    browser.select_option("[name$='kind']", "cycle_time")
    browser.enter_text("[name$='value']", "*0.9")
    browser.click_control("Run")
    text = browser.wait_for_text(".scenario-details", "Jobs gained")
    assert re.search(r"May be best\s+s3\s+\+3\d", text)

    browser.select_option("[name='study']", "search")
    browser.enter_text(".settings [name='target']", "1000")
    browser.enter_text("[name$='target']:not(.settings *)", "s3")
    browser.enter_text("[name$='value']", "60s..90s")
    browser.click_control("Run")
    browser.wait_for_text(".scenario-details", "none in this range")


def test_crew_lists_its_repairs(start_cluster, browser):
    cluster = start_cluster(plant=crews.PLANT, node_count=1)
    cluster.send_request("POST", "/v1/changes", {"changes": [crews.THREE_REPAIRS]})
    browser.open_page(f"{cluster.url}/#plant/object/mechanics")
    text = browser.wait_for_text("[aria-label='mechanics']", "waits for its crew")
    assert text.count("is being repaired") == 2
