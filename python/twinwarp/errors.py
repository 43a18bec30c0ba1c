"""The exceptions of this package."""

from typing import Sequence

from twinwarp.model import Refusal


class TwinwarpError(Exception):
    """The base class of the exceptions below."""


class ApiError(TwinwarpError):
    """The cluster rejected a request, and a retry would not change that."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(f"{status} {code}: {message}")
        self.status = status
        self.code = code


class UnavailableError(TwinwarpError):
    """No node decided a request in time; its outcome is unknown."""


class RefusedError(TwinwarpError):
    """Readings were refused; all others that were flushed are durable."""

    def __init__(self, count: int, refusals: Sequence[Refusal]) -> None:
        first = refusals[0]
        super().__init__(f"{count} refused; first: {first.code}: {first.message}")
        self.count = count
        #: The first refusals; at most Writer.MAX_KEPT_REFUSAL_COUNT.
        self.refusals = refusals
