"""Starts headless Chromium or Firefox, and returns a Selenium driver."""

import contextlib
import json
import os
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any, Iterator

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from local_cluster import wait_until
from support.marionette import MarionetteConnection

# Not UTC and without daylight saving, so that tests can predict local times.
TIME_ZONE = "Asia/Kolkata"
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
)
FIREFOX_PREFERENCES = {
    "browser.download.alwaysOpenPanel": False,
    "browser.download.folderList": 2,
    "marionette.port": 0,
    "network.proxy.type": 0,
    # Without name resolution, Firefox's own services reach no other host.
    "network.dns.disabled": True,
}


@contextlib.contextmanager
def start_chromium(download_directory: Path) -> Iterator[Any]:
    options = webdriver.ChromeOptions()
    for option in CHROMIUM_OPTIONS:
        options.add_argument(option)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")
    options.add_experimental_option(
        "prefs", {"download.default_directory": str(download_directory)}
    )
    # A test cluster has its own certificate authority.
    options.accept_insecure_certs = True
    service = Service(
        shutil.which("chromedriver") or "chromedriver",
        env=os.environ | {"TZ": TIME_ZONE},
    )
    with webdriver.Chrome(service=service, options=options) as driver:
        yield driver


@contextlib.contextmanager
def start_firefox(download_directory: Path) -> Iterator[Any]:
    preferences = FIREFOX_PREFERENCES | {
        "browser.download.dir": str(download_directory)
    }
    with contextlib.ExitStack() as cleanup:
        profile = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
        (profile / "user.js").write_text(
            "".join(
                f'user_pref("{name}", {json.dumps(value)});\n'
                for name, value in preferences.items()
            )
        )
        program = shutil.which("firefox-esr") or "firefox"
        process = subprocess.Popen(
            [program, "--headless", "--marionette", "--profile", profile],
            env=os.environ | {"TZ": TIME_ZONE, "HOME": str(profile)},
            stdout=subprocess.DEVNULL,
        )
        cleanup.enter_context(process)
        cleanup.callback(process.kill)
        port_file = profile / "MarionetteActivePort"
        wait_until(lambda: port_file.exists() and port_file.stat().st_size > 0, 120)
        connection = MarionetteConnection(int(port_file.read_text()))
        options = webdriver.FirefoxOptions()
        options.accept_insecure_certs = True
        options.set_capability("moz:debuggerAddress", False)
        with webdriver.Remote(connection, options=options) as driver:
            yield driver
        process.wait(120)


BROWSERS = {"chromium": start_chromium, "firefox": start_firefox}
