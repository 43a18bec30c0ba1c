"""Drives the dashboard in a headless browser."""

import contextlib
import tempfile
from pathlib import Path
from typing import Any, Callable, Iterator, Optional, TypeVar

from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver import ActionChains
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from local_cluster import wait_until
from support.browser_drivers import BROWSERS

# The page's size in a window on a small laptop.
PAGE_SIZE = (1280, 640)
# The last event reports a request to another host, or an inline script.
RECORD_ERRORS_SCRIPT = """
window.pageErrors = [];
for (const type of ["error", "unhandledrejection", "securitypolicyviolation"]) {
  addEventListener(type, (event) => window.pageErrors.push(
    `${type}: ${event.message ?? event.reason ?? event.blockedURI}`));
}
"""
# With one space between words, and between the texts of adjacent elements.
GET_TEXT_SCRIPT = r"""
const root = document.querySelector(arguments[0]);
const getText = (node) => node.nodeType === Node.TEXT_NODE
  ? node.data : ` ${[...node.childNodes].map(getText).join("")} `;
return root ? getText(root).replace(/\s+/g, " ").trim() : "";
"""

Result = TypeVar("Result")


class Browser:
    """Finds elements by CSS selector, and waits for them to appear."""

    def __init__(self, driver: Any, download_directory: Path) -> None:
        self.driver = driver
        self._download_directory = download_directory
        self._page_errors: list[str] = []

    def run_script(self, script: str, *arguments: object) -> Any:
        return self.driver.execute_script(script, *arguments)

    def set_page_size(self, width: int, height: int) -> None:
        frame_width, frame_height = self.run_script(
            "return [outerWidth - innerWidth, outerHeight - innerHeight]"
        )
        self.driver.set_window_size(width + frame_width, height + frame_height)

    @contextlib.contextmanager
    def _replace_page(self) -> Iterator[None]:
        self._page_errors += self.run_script("return window.pageErrors ?? []")
        yield
        self.run_script(RECORD_ERRORS_SCRIPT)

    def open_page(self, url: str) -> None:
        with self._replace_page():
            self.driver.get("about:blank")
            self.driver.get(url)

    def reload_page(self) -> None:
        with self._replace_page():
            self.driver.refresh()

    def take_page_errors(self) -> list[str]:
        """Returns the uncaught errors of the pages that have been left."""
        errors, self._page_errors = self._page_errors, []
        return errors

    def wait_until(
        self, condition: Callable[[], Optional[Result]], **options: float
    ) -> Result:
        """Adds the page's text to a TimeoutError."""
        try:
            return wait_until(condition, **options)
        except TimeoutError as error:
            error.add_note(f"page={self.get_text('body')!r}")
            raise

    def find_element(self, selector: str, strategy: str = By.CSS_SELECTOR) -> Any:
        find_elements = self.driver.find_elements
        elements: Any = self.wait_until(lambda: find_elements(strategy, selector))
        return elements[0]

    def count_elements(self, selector: str) -> int:
        return len(self.driver.find_elements(By.CSS_SELECTOR, selector))

    def get_text(self, selector: str) -> str:
        return self.run_script(GET_TEXT_SCRIPT, selector)

    def get_value(self, selector: str) -> str:
        return self.find_element(selector).get_property("value")

    def wait_for_text(self, selector: str, expected: str, **options: float) -> str:
        """Returns the element's whole text once it contains `expected`."""

        def get_matching_text() -> Optional[str]:
            text = self.get_text(selector)
            return text if expected in text else None

        return self.wait_until(get_matching_text, **options)

    def enter_text(self, selector: str, text: str) -> None:
        """Replaces the text of a field; a trailing newline submits its form."""
        field = self.find_element(selector)
        self.run_script("arguments[0].focus(); arguments[0].select()", field)
        field.send_keys(Keys.DELETE, text.replace("\n", Keys.ENTER))

    def select_option(self, selector: str, value: str) -> None:
        script = "return [...arguments[0].options].find(x => x.value === arguments[1])"
        self.run_script(script, self.find_element(selector), value).click()

    def _find_control(self, label: str) -> Any:
        return self.find_element(f"(//button | //a)[.='{label}']", By.XPATH)

    def click_control(self, label: str) -> None:
        """Clicks a button or a link, which a poll may replace at any time."""

        def attempt_click() -> bool:
            with contextlib.suppress(StaleElementReferenceException):
                self._find_control(label).click()
                return True
            return False

        self.wait_until(attempt_click)

    def double_click_control(self, label: str) -> None:
        control = self._find_control(label)
        self.run_script("arguments[0].scrollIntoView({block: 'center'})", control)
        ActionChains(self.driver).double_click(control).perform()

    def take_download(self, pattern: str) -> str:
        """Waits for a file that matches `pattern`, and returns its text."""
        directory = self._download_directory

        def find_complete_file() -> Optional[Path]:
            # Firefox creates an empty file, and later renames another to it.
            paths = (path for path in directory.glob(pattern) if path.stat().st_size)
            return next(paths, None)

        path = self.wait_until(find_complete_file)
        text = path.read_text(encoding="utf-8-sig")
        path.unlink()
        return text


@contextlib.contextmanager
def start_browser(name: str = "chromium") -> Iterator[Browser]:
    with tempfile.TemporaryDirectory() as directory:
        with BROWSERS[name](Path(directory)) as driver:
            browser = Browser(driver, Path(directory))
            browser.set_page_size(*PAGE_SIZE)
            yield browser
