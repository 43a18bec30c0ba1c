"""Open bugs of the dashboard, in Chromium."""

import pytest

from end_to_end.known_issues.plants import send_last_reading
from support.api_contract import LINE_PLANT, SECOND
from support.browser import start_browser
from support.dashboard_support import open_trend
from support.known_issues import check_promise, expected_failure


@pytest.fixture
def browser():
    with start_browser() as result:
        yield result


# Known issue: An analog sensor's trend does not list a lost hold as unobserved.
@expected_failure
def test_trend_shows_the_outage_of_its_gateway(start_api, browser):
    api = start_api(LINE_PLANT, "--max-hold=1s")
    api.cluster.wait_for_commit(send_last_reading(api, "seal.flow", 5) + 3 * SECOND)

    open_trend(api, browser)

    text = browser.get_text(".trend")
    check_promise("Unobserved" in text, text)
