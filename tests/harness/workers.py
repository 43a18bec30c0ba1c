"""Background threads that repeat a step until they are stopped."""

import threading
from concurrent.futures import Future
from typing import Callable

from harness.client import SECOND, get_time


class Workers:
    """On exit, stops and joins the threads, and raises their first exception."""

    def __init__(self) -> None:
        self.stop_event = threading.Event()
        self._futures: list[Future[None]] = []

    def __enter__(self) -> "Workers":
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_event.set()
        for future in self._futures:
            future.result()

    def start_task(self, task: Callable[[], object]) -> None:
        """Runs `task` once. It must return soon after `stop_event` is set."""
        future: Future[None] = Future()
        self._futures.append(future)

        def run_task() -> None:
            try:
                task()
                future.set_result(None)
            except Exception as error:
                future.set_exception(error)

        threading.Thread(target=run_task, daemon=True).start()

    def start_periodic(
        self, step: Callable[[], object], interval: float, delay: float = 0
    ) -> None:
        """Runs `step` every `interval` seconds, skipping the ticks it overruns."""

        def run_steps() -> None:
            first_tick = get_time() / SECOND + delay
            sleep_time = delay
            while not self.stop_event.wait(sleep_time):
                step()
                sleep_time = (first_tick - get_time() / SECOND) % interval

        self.start_task(run_steps)
