"""Sending orders again rebuilds those before a source's last 105,000 or so.

--control has fewer orders.
"""

from typing import Any

from model_support import IS_CONTROL, run_case
from order_support import count_ordered_bodies

BATCH_SIZE = 5000


def create_batch(index: int, hour: int) -> Any:
    numbers = range(index * BATCH_SIZE, (index + 1) * BATCH_SIZE)
    orders = [{"id": f"VIN{n}", "sequence": n, "color": "red"} for n in numbers]
    return {"orders": orders, "after": f"{hour}h"}


def check_promise() -> tuple[bool, str]:
    batch_count = 21 if IS_CONTROL else 24
    changes = [create_batch(index, index) for index in range(batch_count)]
    changes.append(create_batch(0, batch_count))
    expected = batch_count * BATCH_SIZE
    actual = count_ordered_bodies(changes, f"{batch_count + 1}h")
    assert expected <= actual <= expected + BATCH_SIZE, actual
    return actual == expected, f"expected {expected} ordered bodies; actual {actual}"


run_case(check_promise)
