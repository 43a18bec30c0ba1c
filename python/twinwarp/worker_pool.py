"""Runs tasks on threads that outlive the main thread."""

import threading
from concurrent.futures import Future
from queue import SimpleQueue
from typing import Any, Callable, TypeVar

_Result = TypeVar("_Result")


class WorkerPool:
    """Daemon threads that all start at construction. Thread-safe.

    ThreadPoolExecutor rejects tasks once the main thread has returned, and
    Python 3.12 starts no thread in an atexit handler.
    """

    def __init__(self, thread_count: int) -> None:
        self._tasks: SimpleQueue[Any] = SimpleQueue()
        self._threads = [
            threading.Thread(target=self._run_tasks, daemon=True)
            for _ in range(thread_count)
        ]
        for thread in self._threads:
            thread.start()

    def submit_task(
        self, function: Callable[..., _Result], *arguments: Any
    ) -> Future[_Result]:
        future: Future[_Result] = Future()
        self._tasks.put((future, function, arguments))
        return future

    def owns_current_thread(self) -> bool:
        return threading.current_thread() in self._threads

    def stop_threads(self) -> None:
        """Returns at once; the threads end after the submitted tasks."""
        for _ in self._threads:
            self._tasks.put(None)

    def _run_tasks(self) -> None:
        while task := self._tasks.get():
            future, function, arguments = task
            try:
                future.set_result(function(*arguments))
            except BaseException as error:
                future.set_exception(error)
