"""Sends the audit's independent requests concurrently, within one deadline."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Callable, Sequence, TypeVar

from harness.client import Client

_MAX_COMPARED_NODE_COUNT = 9

Result = TypeVar("Result")


class RequestPool:
    """Spreads requests over `nodes`, with at most one thread for each node."""

    def __init__(self, nodes: Sequence[int], timeout: float) -> None:
        self._nodes = nodes
        self._timeout = timeout
        self._deadline = time.monotonic() + timeout
        self._request_count = 0

    def get_remaining_time(self) -> float:
        return max(0, self._deadline - time.monotonic())

    def run_on_several_nodes(
        self,
        create_client: Callable[[], Client],
        send_request: Callable[[Client, str], Result],
        arguments: Sequence[str],
    ) -> list[Result]:
        """Sends each request to all nodes, or to a sample that rotates over them."""
        count = min(len(self._nodes), _MAX_COMPARED_NODE_COUNT)
        repetitions = [x for x in arguments for _ in range(count)]
        return self.run_requests(create_client, send_request, repetitions, count)

    def run_requests(
        self,
        create_client: Callable[[], Client],
        send_request: Callable[[Client, str], Result],
        arguments: Sequence[str],
        max_thread_count: int = 32,
    ) -> list[Result]:
        """Returns the results in order. No request starts after one has raised."""
        first_index = self._request_count
        self._request_count += len(arguments)
        has_failed = threading.Event()

        def run_request(index: int) -> Result:
            if has_failed.is_set() or not self.get_remaining_time():
                raise TimeoutError(
                    f"request {index + 1} of {len(arguments)} has not started within "
                    f"timeout={self._timeout}s"
                )
            client = create_client()
            client.node = self._nodes[(first_index + index) % len(self._nodes)]
            try:
                return send_request(client, arguments[index])
            except Exception:
                has_failed.set()
                raise
            finally:
                client.close_connections()

        with ThreadPoolExecutor(min(len(self._nodes), max_thread_count)) as executor:
            return list(executor.map(run_request, range(len(arguments))))
