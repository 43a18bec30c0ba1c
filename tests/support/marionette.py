"""Connects Selenium to Firefox without geckodriver, which Debian 12 lacks.

Marionette carries the WebDriver commands as length-prefixed JSON over TCP:
https://firefox-source-docs.mozilla.org/remote/marionette/Protocol.html
"""

import json
import socket
from typing import Any

from selenium.common.exceptions import (
    StaleElementReferenceException,
    WebDriverException,
)
from selenium.webdriver.remote.command import Command

COMMAND_NAMES = {
    Command.CLICK_ELEMENT: "WebDriver:ElementClick",
    Command.FIND_ELEMENTS: "WebDriver:FindElements",
    Command.GET: "WebDriver:Navigate",
    Command.GET_CURRENT_URL: "WebDriver:GetCurrentURL",
    Command.GET_ELEMENT_PROPERTY: "WebDriver:GetElementProperty",
    Command.GO_BACK: "WebDriver:Back",
    Command.NEW_SESSION: "WebDriver:NewSession",
    Command.QUIT: "Marionette:Quit",
    Command.REFRESH: "WebDriver:Refresh",
    Command.SCREENSHOT: "WebDriver:TakeScreenshot",
    Command.SEND_KEYS_TO_ELEMENT: "WebDriver:ElementSendKeys",
    Command.SET_WINDOW_RECT: "WebDriver:SetWindowRect",
    Command.W3C_ACTIONS: "WebDriver:PerformActions",
    Command.W3C_EXECUTE_SCRIPT: "WebDriver:ExecuteScript",
}
TIMEOUT_SECONDS = 300


class MarionetteConnection:
    """A `command_executor` of selenium.webdriver.Remote."""

    def __init__(self, port: int) -> None:
        self._socket = socket.create_connection(("127.0.0.1", port), TIMEOUT_SECONDS)
        self._reader = self._socket.makefile("rb")
        self._message_id = 0
        self._read_message()  # The server's greeting.

    def execute(self, command: str, parameters: dict[str, Any]) -> dict[str, Any]:
        if command == Command.NEW_SESSION:
            parameters = parameters["capabilities"]["alwaysMatch"]
        elif command == Command.SCREENSHOT:
            parameters = {"full": False}
        self._message_id += 1
        message = [0, self._message_id, COMMAND_NAMES[command], parameters]
        payload = json.dumps(message).encode()
        self._socket.sendall(b"%d:%s" % (len(payload), payload))
        _, _, error, result = self._read_message()
        if error and error["error"] == "stale element reference":
            raise StaleElementReferenceException(error["message"])
        if error:
            raise WebDriverException(f"command={command}: {error['message']}")
        is_wrapped = isinstance(result, dict) and list(result) == ["value"]
        return result if is_wrapped else {"value": result}

    def close(self) -> None:
        self._reader.close()
        self._socket.close()

    def _read_message(self) -> Any:
        length = b""
        while (character := self._reader.read(1)) != b":":
            if not character:
                raise ConnectionError("Firefox closed the Marionette connection")
            length += character
        return json.loads(self._reader.read(int(length)))
