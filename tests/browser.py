"""Drives the dashboard in headless Chromium."""

import contextlib
import os
import shutil
from typing import Any, Iterator

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.select import Select

from local_cluster import wait_until

CHROMIUM_OPTIONS = (
    "--headless",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-dev-shm-usage",
    "--disable-gpu",
    "--disable-quic",
    "--disable-sync",
    "--no-first-run",
    "--no-proxy-server",
    "--window-size=1500,1000",
)


class Browser:
    """Finds elements by CSS selector, and waits for them to appear."""

    def __init__(self, driver: Any) -> None:
        self.driver = driver

    def open_page(self, url: str) -> None:
        self.driver.get("about:blank")
        self.driver.get(url)

    def find_element(self, selector: str) -> Any:
        return self._wait_for_element(By.CSS_SELECTOR, selector)

    def _wait_for_element(self, strategy: str, query: str) -> Any:
        elements: Any = wait_until(lambda: self.driver.find_elements(strategy, query))
        return elements[0]

    def get_text(self, selector: str) -> str:
        script = "return document.querySelector(arguments[0])?.textContent ?? ''"
        return self.driver.execute_script(script, selector)

    def wait_for_text(self, selector: str, expected: str) -> None:
        try:
            wait_until(lambda: expected in self.get_text(selector))
        except TimeoutError as error:
            error.add_note(f"expected={expected!r}; page={self.get_text('body')!r}")
            raise

    def enter_text(self, selector: str, text: str) -> None:
        """Replaces the text of a field; a trailing newline submits its form."""
        self.find_element(selector).send_keys(Keys.CONTROL, "a", Keys.NULL, text)

    def select_option(self, selector: str, value: str) -> None:
        Select(self.find_element(selector)).select_by_value(value)

    def click_button(self, label: str) -> None:
        self._wait_for_element(By.XPATH, f"//button[.='{label}']").click()

    def list_console_errors(self) -> list[str]:
        """Returns the new errors, except for HTTP statuses, which the page shows."""
        return [
            entry["message"]
            for entry in self.driver.get_log("browser")
            if entry["level"] == "SEVERE"
            and "the server responded with a status" not in entry["message"]
        ]


@contextlib.contextmanager
def start_browser() -> Iterator[Browser]:
    options = webdriver.ChromeOptions()
    for option in CHROMIUM_OPTIONS:
        options.add_argument(option)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    # A test cluster has its own certificate authority.
    options.accept_insecure_certs = True
    service = Service(shutil.which("chromedriver") or "chromedriver")
    with webdriver.Chrome(service=service, options=options) as driver:
        yield Browser(driver)
