"""Selectors, plants and steps that the dashboard's tests share."""

import json
import re
import time
from datetime import datetime
from typing import Any
from zoneinfo import ZoneInfo

from local_cluster import parse_time, wait_until
from support.api_contract import LINE_PLANT, SECOND, ApiClient, create_reading
from support.browser import Browser
from support.browser_drivers import TIME_ZONE

# Markup and URL syntax, which must stay text.
HOSTILE_NAME = "<img src=x> #1/ü?%"
RENAMED_LINE_PLANT = json.loads(
    json.dumps(LINE_PLANT).replace('"seal"', json.dumps(HOSTILE_NAME))
)
HEALTH = ".health .badge"
PANEL = "aside"
SEARCH_FIELD = "[name=search]"
# As little-endian RGBA.
DOWN_COLOR = 0xFF1F30D7
# Defines `pixels` and `width` of the canvas that the first argument selects.
READ_PIXELS_SCRIPT = """
const canvas = document.querySelector(arguments[0]);
const { width, height } = canvas;
const { data } = canvas.getContext("2d").getImageData(0, 0, width, height);
const pixels = new Uint32Array(data.buffer);
"""


def select_card(title: str) -> str:
    return f"section[aria-label='{title}']"


def format_local_time(time_ns: int) -> str:
    """Returns the end of a time as the page shows it: year, time and zone."""
    local_time = datetime.fromtimestamp(time_ns // SECOND, ZoneInfo(TIME_ZONE))
    return f"{local_time:%Y, %H:%M:%S} GMT+5:30"


def commit_readings(api: ApiClient, values: dict[str, Any]) -> int:
    """Sends one value for each sensor, and returns their time once committed."""

    def send_readings() -> int:
        now = time.time_ns()
        readings = [create_reading(name, now, value) for name, value in values.items()]
        response = api.post_readings(readings)
        # On a busy machine, the commit point may have passed `now`.
        codes = {refusal["code"] for refusal in response.json["refused"]}
        assert codes <= {"too_late"}, response.body
        return 0 if codes else now

    reading_time = wait_until(send_readings)
    api.cluster.wait_for_commit(reading_time)
    return reading_time


def commit_changes(api: ApiClient, *changes: dict[str, Any]) -> int:
    """Applies `changes` to the live plant, and returns their time once committed."""

    def send_changes() -> int:
        # With an explicit time, a repetition after 503 is a duplicate.
        body = {"time": time.time_ns() + SECOND, "changes": list(changes)}
        response = api.send_request("POST", "/v1/changes", body)
        codes = {refusal["code"] for refusal in response.json["refused"]}
        assert codes <= {"too_late"}, response.body
        return 0 if codes else parse_time(response.json["time"])

    change_time = wait_until(send_changes)
    api.cluster.wait_for_commit(change_time)
    return change_time


def open_view(browser: Browser, url: str, view: str) -> None:
    browser.open_page(f"{url}/#{view}")
    browser.wait_until(lambda: browser.get_text(HEALTH) == "healthy")


def open_trend(api: ApiClient, browser: Browser) -> None:
    browser.open_page(f"{api.cluster.url}/#plant/object/seal")
    browser.select_option("[name=trend]", "seal.flow")
    browser.find_element("canvas[aria-label='Trend of seal.flow']")


def wait_for_age(browser: Browser, selector: str) -> None:
    """Waits until `selector` is marked stale, with an age that grows."""

    def get_age() -> int:
        match = re.search(r"stale (\d+) s old", browser.get_text(selector))
        return int(match[1]) if match else 0

    first_age = browser.wait_until(get_age)
    browser.wait_until(lambda: get_age() > first_age)
