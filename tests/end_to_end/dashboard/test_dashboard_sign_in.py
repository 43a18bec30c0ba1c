"""The dashboard of a cluster that requires tokens."""

import pytest

from local_cluster import run_twinwarp
from support.api_contract import LINE_PLANT

TOKEN_FIELD = "[type=password]"
FORM_ERROR = ".token-form [role=alert]"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--tls", plant=LINE_PLANT, node_count=1)


def read_token(cluster, name):
    return (cluster.directory / f"credentials/tokens/{name}.token").read_text().strip()


def sign_in(browser, text):
    browser.enter_text(TOKEN_FIELD, text + "\n")


def test_unusable_token_leads_back_to_the_form(cluster, browser):
    token = read_token(cluster, "read")
    browser.open_page(cluster.url)
    sign_in(browser, token[:-3] + "…")
    browser.wait_for_text(FORM_ERROR, "This is not a token")
    sign_in(browser, token[:-3])
    browser.wait_for_text(FORM_ERROR, "mistyped or has been revoked")
    sign_in(browser, read_token(cluster, "ingest"))
    browser.wait_for_text(FORM_ERROR, "does not have the role read or plan")

    sign_in(browser, f" Bearer “{token}\u200b” ")
    browser.find_element(".map.committed")
    browser.reload_page()
    browser.click_control("Sign out")
    browser.wait_for_text(".token-form", "from this tab only")
    browser.reload_page()
    browser.find_element(TOKEN_FIELD)


def test_revoked_token_asks_to_sign_in_again_on_the_same_page(cluster, browser):
    browser.open_page(cluster.url + "/#plant/object/weld")
    sign_in(browser, read_token(cluster, "read"))
    browser.wait_for_text("aside", "weld committed")
    options = ("--config", cluster.directory / "node-config.json", "--name=read")
    run_twinwarp("credentials", "revoke-token", *options)

    browser.wait_for_text(FORM_ERROR, "has been revoked")
    sign_in(browser, read_token(cluster, "plan"))
    browser.wait_for_text("aside", "weld committed")


def test_read_only_token_is_replaced_without_losing_the_form(cluster, browser):
    browser.open_page(cluster.url + "/#what-if")
    sign_in(browser, read_token(cluster, "read"))
    browser.click_control("Remove")
    browser.enter_text("[name=horizon]", "1m\n")
    browser.wait_for_text("form [role=alert]", "This token is read-only")

    browser.click_control("Use another token")
    sign_in(browser, read_token(cluster, "plan"))
    assert browser.get_value("[name=horizon]") == "1m"
    browser.click_control("Run")
    browser.wait_for_text("[role=status]", "done")
