"""Summarizes durations."""

import math
from typing import Iterable


def compute_percentiles(values: Iterable[int], unit: int) -> dict[str, float]:
    """Returns nearest-rank percentiles of nanoseconds, in multiples of `unit`."""
    ordered = sorted(values)
    ranks = {"p50": 0.5, "p95": 0.95, "p99": 0.99, "max": 1} if ordered else {}
    return {"count": len(ordered)} | {
        name: round(ordered[math.ceil(rank * len(ordered)) - 1] / unit, 3)
        for name, rank in ranks.items()
    }
