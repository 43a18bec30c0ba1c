"""Sends an idempotent request to further nodes while it has no response."""

import math
from concurrent.futures import FIRST_COMPLETED, Future, wait
from functools import partial
from time import monotonic
from typing import Any, Mapping, Optional, Sequence

from twinwarp.transport import RequestProgress, Transport
from twinwarp.worker_pool import WorkerPool

# The minimum waits before the second and the third node. See
# journal/writer-failover.md.
_HEDGE_DELAYS_SECONDS = (0.025, 0.1)
# Allows for a link of 1 MB/s, so that hedging does not congest it further.
_HEDGE_SECONDS_PER_BYTE = 1e-6
# For this long after a Retry-After, another node would only add load.
_OVERLOAD_SECONDS = 5.0
# A saturated cluster replaces a silent primary only after 1 s.
_SATURATED_HEDGE_DELAY_SECONDS = 0.6
_MIN_ATTEMPT_TIMEOUT_SECONDS = 0.5
_MAX_ATTEMPT_TIMEOUT_SECONDS = 3.5


class HedgedSender:
    """Thread-safe for `parallel_count` concurrent calls."""

    def __init__(self, transport: Transport, parallel_count: int) -> None:
        self._transport = transport
        # An attempt that has lost keeps its thread until its timeout.
        self._pool = WorkerPool(parallel_count * (len(_HEDGE_DELAYS_SECONDS) + 2))
        # These are in seconds.
        self._last_latency = 0.0
        self._mean_latency = 0.0
        self._overload_end_time = -math.inf
        self._saturation_end_time = -math.inf

    def stop_threads(self) -> None:
        self._pool.stop_threads()

    def post_until_decided(
        self,
        target: str,
        body: bytes,
        headers: Mapping[str, str],
        urls: Sequence[Optional[str]],
        timeout: float,
    ) -> Any:
        """Like Transport.send_until_decided, which tries `urls` first."""
        is_saturated = monotonic() < self._saturation_end_time
        min_delay = _SATURATED_HEDGE_DELAY_SECONDS if is_saturated else 0.0
        expected_latency = max(self._last_latency, min_delay)
        send_request = partial(
            self._transport.send_until_decided,
            "POST",
            target,
            body,
            timeout=timeout,
            attempt_timeout=min(
                max(_MIN_ATTEMPT_TIMEOUT_SECONDS, 3 * expected_latency),
                _MAX_ATTEMPT_TIMEOUT_SECONDS,
            ),
            preferred_urls=urls,
            retries_overload=True,
        )
        branches: dict[Future[Any], tuple[RequestProgress, float]] = {}

        def start_branch() -> RequestProgress:
            # The next branch must know this URL even if the thread starts late.
            progress = RequestProgress(self._transport.choose_url(urls))
            # Only the first branch's refusals are counted.
            copy_header = {"Twinwarp-Copy": "true"} if branches else {}
            future = self._pool.submit_task(
                partial(
                    send_request, progress=progress, headers={**headers, **copy_header}
                )
            )
            branches[future] = (progress, monotonic())
            return progress

        progress = start_branch()
        for delay in _HEDGE_DELAYS_SECONDS[: self._transport.get_url_count() - 1]:
            delay = max(delay, 4 * self._mean_latency, min_delay)
            delay += len(body) * _HEDGE_SECONDS_PER_BYTE
            if (
                wait(branches, delay, FIRST_COMPLETED).done
                or progress.is_overloaded
                or monotonic() < self._overload_end_time
            ):
                break
            if progress.url:
                self._transport.avoid_url(progress.url)
            progress = start_branch()
        winner = wait(branches, return_when=FIRST_COMPLETED).done.pop()
        for progress, _ in branches.values():
            progress.is_cancelled = True
            if progress.is_overloaded:
                self._overload_end_time = monotonic() + _OVERLOAD_SECONDS
        self._last_latency = monotonic() - branches[winner][1]
        self._mean_latency += (self._last_latency - self._mean_latency) / 64
        response = winner.result()
        if response.headers.get("Twinwarp-Saturated") == "true":
            self._saturation_end_time = monotonic() + _OVERLOAD_SECONDS
        return response
