"""HTTP requests that any node of a cluster may answer."""

import json
import random
import time
from typing import Any, Mapping, Optional, Sequence

import urllib3

from twinwarp.errors import ApiError, TwinwarpError, UnavailableError

_EJECTION_SECONDS = 2.0
_CONNECT_TIMEOUT_SECONDS = 1.0
_MAX_RETRY_DELAY_SECONDS = 0.1
_MAX_RETRY_AFTER_SECONDS = 5
# A node that works answers within 3 s, even if it is overloaded.
_OVERLOAD_ATTEMPT_TIMEOUT_SECONDS = 3.5


def create_api_error(status: int, body: bytes) -> ApiError:
    try:
        error = json.loads(body)["error"]
        return ApiError(status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return ApiError(status, "unknown", body[:200].decode(errors="replace"))


class Transport:
    """Thread-safe."""

    def __init__(
        self, urls: Sequence[str], token: Optional[str], ca_file: Optional[str]
    ) -> None:
        if not urls or not all(u.startswith(("http://", "https://")) for u in urls):
            raise ValueError(f"urls={urls!r} must be http:// or https:// URLs")
        self._given_urls = [url.rstrip("/") for url in urls]
        self._urls = self._given_urls
        self._ejected_until: dict[str, float] = {}
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._pool = urllib3.PoolManager(num_pools=128, maxsize=8, ca_certs=ca_file)

    def set_member_urls(self, urls: Sequence[str]) -> None:
        self._urls = list(dict.fromkeys([*self._given_urls, *urls]))

    def close_connections(self) -> None:
        self._pool.clear()

    def send_until_decided(
        self,
        method: str,
        target: str,
        body: Optional[bytes] = None,
        *,
        timeout: float,
        attempt_timeout: float,
        preferred_url: Optional[str] = None,
        is_streamed: bool = False,
        retries_overload: bool = False,
        headers: Optional[Mapping[str, str]] = None,
    ) -> Any:
        """Returns a urllib3 response with a status of 2xx or 422.

        Tries other nodes after a connection failure, a 5xx status or
        `attempt_timeout`, which then grows, until `timeout` has passed. With
        `retries_overload`, it also does so after 429. After a response with
        Retry-After it waits that long, and tries the same node.
        """
        deadline = time.monotonic() + timeout
        delay = 0.005
        while True:
            url = self._choose_url(preferred_url)
            retry_after = ""
            try:
                response = self._pool.request(
                    method,
                    url + target,
                    body=body,
                    headers={**self._headers, **(headers or {})},
                    retries=False,
                    redirect=False,
                    preload_content=not is_streamed,
                    timeout=urllib3.Timeout(
                        connect=_CONNECT_TIMEOUT_SECONDS, read=attempt_timeout
                    ),
                )
                if response.status < 300 or response.status == 422:
                    return response
                error: Exception = create_api_error(response.status, response.data)
                is_overload = retries_overload and response.status == 429
                if response.status < 500 and not is_overload:
                    raise error
                retry_after = response.headers.get("Retry-After", "")
            except urllib3.exceptions.HTTPError as failure:
                if "CERTIFICATE_VERIFY_FAILED" in str(failure):
                    raise TwinwarpError(f"{url}: {failure}; check ca_file") from failure
                if isinstance(failure, urllib3.exceptions.ReadTimeoutError):
                    attempt_timeout *= 1.5
                error = failure
            if retry_after.isdecimal() and int(retry_after) > 0:
                delay = min(int(retry_after), _MAX_RETRY_AFTER_SECONDS)
                delay *= random.uniform(1, 1.25)
                attempt_timeout = max(
                    attempt_timeout, _OVERLOAD_ATTEMPT_TIMEOUT_SECONDS
                )
            else:
                self._ejected_until[url] = time.monotonic() + _EJECTION_SECONDS
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"{method} {target} is undecided after timeout={timeout}s: {error}"
                ) from error
            time.sleep(delay)
            delay = min(2 * delay, _MAX_RETRY_DELAY_SECONDS)

    def _choose_url(self, preferred_url: Optional[str]) -> str:
        now = time.monotonic()
        preferred_url = preferred_url or self._urls[0]
        if self._ejected_until.get(preferred_url, 0) <= now:
            return preferred_url
        urls = random.sample(self._urls, len(self._urls))
        return min(urls, key=lambda url: max(now, self._ejected_until.get(url, 0)))
