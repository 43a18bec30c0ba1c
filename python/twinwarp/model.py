"""The values that requests and responses hold."""

import math
from datetime import datetime, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
from typing import Any, Literal, NamedTuple, Optional, TypedDict, Union

#: None means bad quality.
Value = Union[float, bool, str, None]
#: Nanoseconds since the Unix epoch, or a datetime with a time zone.
Instant = Union[int, datetime]
# Text such as "06:00" is in the time zone of the plant.
ClockTime = Union[Instant, str]
Consistency = Literal["committed", "speculative"]

_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)


class Reading(NamedTuple):
    sensor: str
    #: Nanoseconds since the Unix epoch.
    time: int
    value: Value
    sequence: int = 0
    #: Only on a resend in history: when its value was measured.
    original_time: Optional[int] = None


class Refusal(NamedTuple):
    reading: Reading
    code: str
    message: str


class ObjectState(TypedDict):
    consistency: Consistency
    time: str
    state: dict[str, Any]


class _RequiredPartTotals(TypedDict):
    entered: int
    present: int
    shipped: int
    scrapped: int


class PartTotals(_RequiredPartTotals, total=False):
    #: Absent in history of model versions 1 and 2.
    withdrawn: int


class Summary(TypedDict):
    consistency: Consistency
    time: str
    digest: str
    parts: PartTotals


class Scenario(TypedDict):
    id: str
    status: Literal["queued", "running", "done", "failed", "cancelled"]
    consistency: Consistency
    progress: float
    result: Optional[dict[str, Any]]


def convert_to_nanoseconds(instant: Instant) -> int:
    """Converts without rounding. Float seconds and naive datetimes are errors."""
    if isinstance(instant, datetime):
        if instant.utcoffset() is None:
            raise ValueError(f"time={instant} has no time zone")
        microseconds = (instant - _EPOCH) // timedelta(microseconds=1)
        # A pandas.Timestamp is a datetime with nanoseconds.
        return microseconds * 1000 + getattr(instant, "nanosecond", 0)
    if not hasattr(instant, "__index__"):
        raise TypeError(f"time={instant!r} must be integer nanoseconds or a datetime")
    return int(instant)


def convert_value(value: Any) -> Value:
    """Converts a Python, NumPy or pandas scalar without rounding an integer."""
    if type(value).__name__ in ("NAType", "NaTType", "MaskedConstant"):
        return None
    if hasattr(value, "item"):
        value = value.item()
    if value is None or isinstance(value, (int, str)):
        return value
    if isinstance(value, (Decimal, Fraction)) and math.isfinite(value):
        return int(value) if value == int(value) else float(value)
    if not hasattr(value, "__float__"):
        raise TypeError(f"value={value!r} must be a number, boolean, string or None")
    return float(value) if math.isfinite(value) else None


def parse_time(text: str) -> int:
    """Converts a time in a response to nanoseconds since the Unix epoch."""
    seconds, fraction = text.removesuffix("Z").split(".")
    whole = datetime.fromisoformat(seconds).replace(tzinfo=timezone.utc)
    return convert_to_nanoseconds(whole) + int(fraction)
