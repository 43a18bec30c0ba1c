"""A source ignores new orders after a job number, their ID and sequence, wraps.

With --control only the ID wraps.
"""

from typing import Any

from model_support import IS_CONTROL, run_case
from order_support import count_ordered_bodies

JOB_NUMBER_COUNT = 10000
ORDER_COUNT = 12000
BATCH_SIZE = 1000


def create_order(index: int) -> Any:
    number = index % JOB_NUMBER_COUNT
    sequence = index if IS_CONTROL else number
    return {"id": f"J{number}", "sequence": sequence, "color": "red"}


def check_promise() -> tuple[bool, str]:
    orders = [create_order(index) for index in range(ORDER_COUNT)]
    changes = [
        {"orders": orders[first : first + BATCH_SIZE], "after": f"{first}s"}
        for first in range(0, ORDER_COUNT, BATCH_SIZE)
    ]
    actual = count_ordered_bodies(changes, f"{ORDER_COUNT}s")
    assert actual in (JOB_NUMBER_COUNT, ORDER_COUNT), actual
    summary = f"expected {ORDER_COUNT} ordered bodies; actual {actual}"
    return actual == ORDER_COUNT, summary


run_case(check_promise)
