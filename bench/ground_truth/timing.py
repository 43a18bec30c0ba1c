"""Durations, distributions and breaks of a plant file, in seconds."""

import bisect
import math
import random
import re
from dataclasses import dataclass
from datetime import datetime, time, timedelta
from typing import Any, Callable
from zoneinfo import ZoneInfo

UNIT_SECONDS = {"ms": 0.001, "s": 1, "m": 60, "h": 3600}


def parse_duration(text: str) -> float:
    terms = re.findall(r"([0-9.]+)(ms|s|m|h)", text)
    if not terms or "".join(number + unit for number, unit in terms) != text:
        raise ValueError(f"duration={text!r} is not like 90s or 1h30m")
    return sum(float(number) * UNIT_SECONDS[unit] for number, unit in terms)


@dataclass(frozen=True)
class Distribution:
    mean: float
    draw_value: Callable[[], float]


def parse_distribution(text: str, generator: random.Random) -> Distribution:
    *names, _ = words = text.split()
    values = [parse_duration(word) for word in words[bool(names) :]]
    first = values[0]
    if not names:
        return Distribution(first, lambda: first)
    if names[0] == "exponential":
        return Distribution(first, lambda: generator.expovariate(1 / first))
    if names[0] == "uniform":
        return Distribution(sum(values) / 2, lambda: generator.uniform(*values))
    if names[0] == "triangular":
        low, mode, high = values
        return Distribution(
            sum(values) / 3, lambda: generator.triangular(low, high, mode)
        )
    if names[0] == "lognormal":
        sigma = math.sqrt(math.log1p((values[1] / first) ** 2))
        mu = math.log(first) - sigma**2 / 2
        return Distribution(first, lambda: generator.lognormvariate(mu, sigma))
    raise ValueError(f"distribution={text!r} is not supported")


class Breaks:
    """The breaks of a plant's default calendar, relative to the start of a run."""

    def __init__(self, plant: Any, start: datetime, duration: float) -> None:
        # Even indexes begin a break, and odd indexes end it.
        self.edges: list[float] = []
        for calendar in plant.get("calendars", []):
            if calendar["name"] == plant.get("calendar"):
                self._add_edges(calendar, start, duration)
        self.edges.sort()

    def _add_edges(self, calendar: Any, start: datetime, duration: float) -> None:
        shifts = calendar["shifts"]
        starts, ends = ({x[key] for x in shifts} for key in ("start", "end"))
        has_days = any("days" in shift for shift in shifts)
        if "holidays" in calendar or has_days or starts != ends:
            raise ValueError(f"calendar={calendar['name']!r} must cover all 24 h")
        zone = ZoneInfo(calendar["time_zone"])
        for day in range(-1, int(duration / 86400) + 3):
            date = start.date() + timedelta(days=day)
            for interval in calendar.get("breaks", []):
                for key in ("start", "end"):
                    edge = datetime.combine(
                        date, time.fromisoformat(interval[key]), zone
                    )
                    self.edges.append(edge.timestamp() - start.timestamp())

    def add_shift_time(self, start: float, duration: float) -> float:
        """Returns the time at which `duration` outside breaks has passed."""
        index = bisect.bisect_right(self.edges, start)
        if index % 2:
            start = self.edges[index]
            index += 1
        while index < len(self.edges) and start + duration > self.edges[index]:
            duration -= self.edges[index] - start
            start = self.edges[index + 1]
            index += 2
        return start + duration

    def measure_shift_time(self, end: float) -> float:
        """Returns the time outside breaks from 0 to `end`."""
        return end - sum(
            max(0, min(end, break_end) - max(0, break_start))
            for break_start, break_end in zip(self.edges[::2], self.edges[1::2])
        )
