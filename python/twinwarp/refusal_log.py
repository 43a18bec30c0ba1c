"""Keeps a writer's refusals until a flush has raised them."""

import threading
import weakref
from dataclasses import dataclass, field

from twinwarp.errors import RefusedError
from twinwarp.model import Refusal


@dataclass
class _Refusals:
    count: int = 0
    kept: list[Refusal] = field(default_factory=list)


class RefusalLog:
    """Raises a refusal in the next flush, and in that of each registered thread.

    Its methods concern the calling thread. The caller serializes the calls.
    """

    def __init__(self, max_kept_count: int) -> None:
        self._max_kept_count = max_kept_count
        self._unraised = _Refusals()
        # Each includes those of _unraised.
        self._by_thread: weakref.WeakKeyDictionary[threading.Thread, _Refusals] = (
            weakref.WeakKeyDictionary()
        )

    def is_empty(self) -> bool:
        return self._unraised.count == 0

    def register_thread(self) -> None:
        thread = threading.current_thread()
        if thread not in self._by_thread:
            self._by_thread[thread] = _Refusals(
                self._unraised.count, list(self._unraised.kept)
            )

    def unregister_thread(self) -> None:
        self._by_thread.pop(threading.current_thread(), None)

    def add_refusal(self, refusal: Refusal) -> None:
        for refusals in (self._unraised, *self._by_thread.values()):
            refusals.count += 1
            if len(refusals.kept) < self._max_kept_count:
                refusals.kept.append(refusal)

    def raise_refusals(self) -> None:
        """Raises RefusedError if there are any, and unregisters the thread."""
        refusals = self._by_thread.pop(threading.current_thread(), self._unraised)
        self._unraised = _Refusals()
        if refusals.count:
            raise RefusedError(refusals.count, refusals.kept)
