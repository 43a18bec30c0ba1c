"""What a running plant and its PLCs do that the plant file does not describe."""

import enum
import json
import random
from typing import Any

from ground_truth.readings import Series
from ground_truth.simulation import GroundTruth

HOUR = 3600
BAD_READ_SHARE = 0.02
MAX_CLOCK_OFFSET = 0.5
VERDICT_DELAY = 1.0
# These are in seconds after the start of the twin.
OUTAGE = (2 * HOUR, 2 * HOUR + 1200)
TAG_OUTAGE = (2 * HOUR, 4 * HOUR)
RESTART_TIMES = (5 * HOUR, 21 * HOUR)
WARM_UP_TIME = 14 * HOUR


class Situation(enum.Flag):
    NONE = 0
    # The twin starts WARM_UP_TIME after the plant, so `initial_parts` is a guess.
    RUNNING_START = enum.auto()
    # Likewise, and the twin's file has no `initial_parts`.
    EMPTY_START = enum.auto()
    # The reader at the source loses BAD_READ_SHARE of its reads.
    SKIPPED_READS = enum.auto()
    # Every reader corrupts that share of its IDs, or reports NOREAD for it.
    MISREAD_IDS = enum.auto()
    FAILED_READS = enum.auto()
    # The last repair loop returns before the last split, and so passes readers.
    REPAINT = enum.auto()
    # Each sensor's clock is off by up to MAX_CLOCK_OFFSET, and verdicts are late.
    CLOCK_OFFSETS = enum.auto()
    # Counters send bad quality, then 0, and then their retained count.
    PLC_RESTARTS = enum.auto()
    # Counters declare no `max`, and are set to 0 at the end of each break.
    COUNTER_RESETS = enum.auto()
    # During OUTAGE the stations stand still and all sensors have bad quality.
    PLC_OUTAGE = enum.auto()
    # The plant works through the last break of the calendar.
    OVERTIME = enum.auto()
    # During TAG_OUTAGE the plant runs and all sensors have bad quality.
    TAG_OUTAGE = enum.auto()


def get_start_time(situation: Situation) -> int:
    """Returns the seconds from the start of the ground truth to that of the twin."""
    is_late = situation & (Situation.RUNNING_START | Situation.EMPTY_START)
    return WARM_UP_TIME if is_late else 0


def create_plants(plant: Any, situation: Situation) -> tuple[Any, Any]:
    """Returns the plant files of the ground truth and of the twin."""
    actual = json.loads(json.dumps(plant))
    if Situation.REPAINT in situation:
        objects = {entry["name"]: entry for entry in actual["objects"]}
        split = [x for x in objects.values() if len(x.get("next", [])) > 1][-1]
        repair = objects[[x["rework"] for x in objects.values() if "rework" in x][-1]]
        while "cycle_time" not in repair:
            repair = objects[repair["next"][0]]
        objects[repair["next"][0]].pop("merge_priority", None)
        repair["next"], split["merge_priority"] = [split["name"]], [repair["name"]]
    modeled = json.loads(json.dumps(actual))
    if Situation.OVERTIME in situation:
        actual["calendars"][0]["breaks"].pop()
    if Situation.EMPTY_START in situation:
        for entry in modeled["objects"]:
            entry.pop("initial_parts", None)
    return actual, modeled


def get_value(series: Series, time: float) -> str:
    return next((x[1] for x in reversed(series) if x[0] <= time), '""')


def replace_interval(series: Series, values: Series, end: float) -> Series:
    """Reports `values` from the first of their times until `end`."""
    before = [x for x in series if x[0] < values[0][0]]
    after = [x for x in series if x[0] > end]
    return [*before, *values, (end, get_value(series, end)), *after]


def reset_counter(series: Series, time: float) -> Series:
    offset = int(get_value(series, time))
    after = [(x[0], str(int(x[1]) - offset)) for x in series if x[0] > time]
    return [*(x for x in series if x[0] < time), (time, "0"), *after]


def distort_series(
    series: Series, truth: GroundTruth, sensor: Any, situation: Situation
) -> Series:
    """Returns what the twin receives of the exact readings in `series`."""
    generator = random.Random(f"{truth.seed} {sensor['name']} situation")
    start, kind = get_start_time(situation), sensor["kind"]

    def draw_error(cause: Situation) -> bool:
        return cause in situation and generator.random() < BAD_READ_SHARE

    def distort_id(value: str) -> str:
        if draw_error(Situation.MISREAD_IDS):
            return json.dumps(f"X{generator.getrandbits(40)}")
        return '"NOREAD"' if draw_error(Situation.FAILED_READS) else value

    if kind == "body_id":
        if truth.objects[sensor["object"]] in truth.body_sources:
            series = [x for x in series if not draw_error(Situation.SKIPPED_READS)]
        series = [(time, distort_id(value)) for time, value in series]
    if kind == "counter" and Situation.COUNTER_RESETS in situation:
        for end in truth.breaks.edges[1::2]:
            if start < end < truth.duration:
                series = reset_counter(series, end - 1)
    if kind == "counter" and Situation.PLC_RESTARTS in situation:
        for time in (start + offset for offset in RESTART_TIMES):
            values: Series = [(time, "null"), (time + 20, "0")]
            series = replace_interval(series, values, time + 22)
    if Situation.PLC_OUTAGE in situation:
        values = [(start + OUTAGE[0] + 1.0, "null")]
        series = replace_interval(series, values, start + OUTAGE[1] - 2)
    if Situation.TAG_OUTAGE in situation:
        values = [(start + TAG_OUTAGE[0], "null")]
        series = replace_interval(series, values, start + TAG_OUTAGE[1])
    if Situation.CLOCK_OFFSETS in situation:
        offset = generator.uniform(-MAX_CLOCK_OFFSET, MAX_CLOCK_OFFSET)
        offset = VERDICT_DELAY if kind == "verdict" else offset
        series = [(time + offset * (time > 0), value) for time, value in series]
    later = [x for x in series if x[0] > start]
    if kind == "verdict" or len(later) == len(series):
        return later
    return [(start + 1e-6, get_value(series, start)), *later]
