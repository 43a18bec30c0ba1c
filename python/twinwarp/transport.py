"""HTTP requests that any node of a cluster may answer."""

import json
import math
import os
import random
import ssl
import time
from concurrent.futures import wait
from dataclasses import dataclass
from functools import partial
from typing import Any, Callable, Mapping, NamedTuple, Optional, Sequence

import urllib3

from twinwarp.errors import ApiError, TwinwarpError, UnavailableError
from twinwarp.worker_pool import WorkerPool

# The module ssl has it from Python 3.10 on.
_VERIFY_X509_PARTIAL_CHAIN = 0x80000
_EJECTION_SECONDS = 2.0
_TIMEOUT_EJECTION_SECONDS = 10.0
_CONNECT_TIMEOUT_SECONDS = 1.0
# Fewer nodes may have outdated credentials.
_MAX_REJECTION_COUNT = 3
_MAX_RETRY_DELAY_SECONDS = 0.1
_MAX_RETRY_AFTER_SECONDS = 5
# A node that works answers within 3 s, even if it is overloaded.
_OVERLOAD_ATTEMPT_TIMEOUT_SECONDS = 3.5
# A read with a longer timeout lasts only while its node answers probes.
_MAX_UNPROBED_SECONDS = 5.0
_PROBE_INTERVAL_SECONDS = 1.5


def create_api_error(status: int, body: bytes) -> ApiError:
    try:
        error = json.loads(body)["error"]
        return ApiError(status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        return ApiError(status, "unknown", body[:200].decode(errors="replace"))


def _is_timeout(error: Exception) -> bool:
    # urllib3 derives the error of a refused connection from its TimeoutError.
    return isinstance(error, urllib3.exceptions.TimeoutError) and not isinstance(
        error, urllib3.exceptions.NewConnectionError
    )


class Routing(NamedTuple):
    epoch: int
    # By LP; None for a node without a URL.
    primary_urls: list[Optional[str]]
    # By the URL of the primary.
    standby_urls: dict[Optional[str], Optional[str]]


@dataclass
class RequestProgress:
    """Lets another thread observe and cancel send_until_decided."""

    # Of the current attempt. The caller may choose that of the first.
    url: Optional[str] = None
    # A response had Retry-After.
    is_overloaded: bool = False
    # It then starts no further attempt.
    is_cancelled: bool = False


class _Failure(NamedTuple):
    time: float = -math.inf
    is_timeout: bool = False


class Transport:
    """Thread-safe."""

    def __init__(
        self, urls: Sequence[str], token: Optional[str], ca_file: Optional[str]
    ) -> None:
        if not urls or not all(u.startswith(("http://", "https://")) for u in urls):
            raise ValueError(f"urls={urls!r} must be http:// or https:// URLs")
        self._given_urls = [url.rstrip("/") for url in urls]
        self._urls = self._given_urls
        self._default_url = self._urls[0]
        # Of each URL whose last attempt failed.
        self._failures: dict[str, _Failure] = {}
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        tls_context = None
        if ca_file:
            tls_context = urllib3.util.ssl_.create_urllib3_context()
            # The authority may be an intermediate one.
            tls_context.verify_flags |= _VERIFY_X509_PARTIAL_CHAIN
            # The default from Python 3.13 on rejects authorities that the nodes accept.
            tls_context.verify_flags &= ~ssl.VERIFY_X509_STRICT
        self._create_pool = partial(
            urllib3.PoolManager,
            num_pools=128,
            maxsize=8,
            ca_certs=ca_file,
            ssl_context=tls_context,
        )
        self._pool = self._create_pool()
        self._process_id = os.getpid()

    def set_member_urls(self, urls: Sequence[str]) -> None:
        self._urls = list(dict.fromkeys([*self._given_urls, *urls]))

    def get_url_count(self) -> int:
        return len(self._urls)

    def close_connections(self) -> None:
        self._get_pool().clear()

    def send_until_decided(
        self,
        method: str,
        target: str,
        body: Optional[bytes] = None,
        *,
        timeout: float,
        attempt_timeout: float,
        preferred_urls: Sequence[Optional[str]] = (),
        progress: Optional[RequestProgress] = None,
        is_streamed: bool = False,
        retries_overload: bool = False,
        headers: Optional[Mapping[str, str]] = None,
        create_retry_body: Optional[Callable[[Exception], bytes]] = None,
    ) -> Any:
        """Returns a urllib3 response with a status of 2xx or 422.

        Tries other nodes after a connection failure, a 5xx status or
        `attempt_timeout`, which then grows, until `timeout` has passed. With
        `retries_overload`, it also does so after 429. After a response with
        Retry-After it waits that long, and tries the same node. A token or
        certificate error is raised once three nodes, or most, have caused one.

        `create_retry_body` gets the error of each attempt that may have reached a
        node. It raises if a repetition is unsafe.
        """
        deadline = time.monotonic() + timeout
        delay = 0.005
        overload_timeout = max(attempt_timeout, _OVERLOAD_ATTEMPT_TIMEOUT_SECONDS)
        has_timed_out = False
        rejecting_urls: set[str] = set()
        progress = progress or RequestProgress()
        first_url = progress.url
        while not progress.is_cancelled:
            url = progress.url = first_url or self.choose_url(preferred_urls)
            first_url = None
            retry_after = ""
            is_sent = False
            try:
                if has_timed_out or self._get_failure(url).is_timeout:
                    self._probe_node(url)
                is_sent = True
                send_request = partial(
                    self._get_pool().request,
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
                if method == "GET" and attempt_timeout > _MAX_UNPROBED_SECONDS:
                    response = self._send_while_responsive(url, send_request)
                else:
                    response = send_request()
                if response.status < 300 or response.status == 422:
                    self._record_success(url)
                    return response
                error: Exception = create_api_error(response.status, response.data)
                is_overload = retries_overload and response.status == 429
                if response.status in (401, 403):
                    rejecting_urls.add(url)
                elif response.status < 500 and not is_overload:
                    self._record_success(url)
                    raise error
                retry_after = response.headers.get("Retry-After", "")
                attempt_timeout = min(attempt_timeout, overload_timeout)
            except urllib3.exceptions.HTTPError as failure:
                error = failure
                if "CERTIFICATE_VERIFY_FAILED" in str(failure):
                    error = TwinwarpError(f"{url}: {failure}; check ca_file")
                    rejecting_urls.add(url)
                    is_sent = False
                if isinstance(failure, urllib3.exceptions.ConnectTimeoutError):
                    is_sent = False
                if is_sent and isinstance(failure, urllib3.exceptions.ReadTimeoutError):
                    attempt_timeout *= 1.5
                    has_timed_out = True
            majority_count = len(self._urls) // 2 + 1
            if len(rejecting_urls) >= min(_MAX_REJECTION_COUNT, majority_count):
                raise error
            if retry_after.isdecimal() and int(retry_after) > 0:
                delay = min(int(retry_after), _MAX_RETRY_AFTER_SECONDS)
                delay *= random.uniform(1, 1.25)
                attempt_timeout = overload_timeout
                progress.is_overloaded = True
                self._failures.pop(url, None)
            else:
                self._failures[url] = _Failure(time.monotonic(), _is_timeout(error))
            if create_retry_body and is_sent:
                body = create_retry_body(error)
            if time.monotonic() > deadline:
                raise UnavailableError(
                    f"{method} {target} is undecided after timeout={timeout}s: {error}"
                ) from error
            time.sleep(delay)
            delay = min(2 * delay, _MAX_RETRY_DELAY_SECONDS)
        raise UnavailableError(f"{method} {target} is cancelled")

    def avoid_url(self, url: str) -> None:
        """Prefers other nodes for a while, or until `url` answers."""
        is_timeout = self._get_failure(url).is_timeout
        self._failures[url] = _Failure(time.monotonic(), is_timeout)

    def _get_pool(self) -> urllib3.PoolManager:
        # On an inherited connection, a forked process reads other processes' responses.
        if self._process_id != os.getpid():
            self._pool = self._create_pool()
            self._process_id = os.getpid()
        return self._pool

    def _send_while_responsive(self, url: str, send_request: Callable[[], Any]) -> Any:
        worker = WorkerPool(1)
        future = worker.submit_task(send_request)
        worker.stop_threads()
        while not wait([future], _PROBE_INTERVAL_SECONDS).done:
            try:
                self._probe_node(url, _OVERLOAD_ATTEMPT_TIMEOUT_SECONDS)
            except urllib3.exceptions.HTTPError:
                if not future.done():
                    future.add_done_callback(
                        lambda done: done.exception() or done.result().close()
                    )
                    raise
        return future.result()

    def _probe_node(self, url: str, timeout: float = _CONNECT_TIMEOUT_SECONDS) -> None:
        """Raises unless `url` responds, so that a paused node gets no long attempt."""
        self._get_pool().request(
            "GET",
            url + "/healthz",
            retries=False,
            redirect=False,
            timeout=timeout,
        )

    def _record_success(self, url: str) -> None:
        self._failures.pop(url, None)
        if self._default_url in self._failures:
            self._default_url = url

    def _get_failure(self, url: str) -> _Failure:
        return self._failures.get(url, _Failure())

    def choose_url(self, preferred_urls: Sequence[Optional[str]]) -> str:
        for url in filter(None, (*preferred_urls, self._default_url)):
            failure_time, is_timeout = self._get_failure(url)
            duration = _TIMEOUT_EJECTION_SECONDS if is_timeout else _EJECTION_SECONDS
            if failure_time + duration <= time.monotonic():
                return url
        urls = list(self._urls)
        random.shuffle(urls)
        return min(urls, key=self._get_failure)
