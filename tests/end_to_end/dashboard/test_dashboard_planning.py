"""The dashboard's answers for planners."""

from end_to_end.what_if import test_what_if_due_dates as due_dates


def test_forecast_lists_late_orders(start_cluster, browser):
    cluster = start_cluster(plant=due_dates.PLANT, node_count=1)
    orders = due_dates.create_orders(["2099-01-01", "2020-01-01"])
    due_dates.commit_orders(cluster, orders)
    browser.open_page(cluster.url)
    browser.click_control("What-if")
    text = browser.wait_for_text("[aria-label='Orders']", "1 of the 2 orders")
    assert "V2" in text and "V1" not in text
