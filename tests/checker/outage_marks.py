"""P2: history has an outage mark only where the hold of a source has ended."""

import itertools
import math
from collections import defaultdict
from dataclasses import dataclass
from typing import Iterator

from checker.commit_reports import CommitReports
from checker.history import History
from checker.plant_edits import get_base_name
from checker.reading_checks import ACKNOWLEDGED, UNKNOWN, Writes
from checker.record import Exchange, Record, parse_duration
from checker.writers import LapsingWriter
from harness.client import SECOND

# No reading of a source, and no closed time, is further ahead of true time.
_MAX_LEAD = SECOND


@dataclass
class HoldEnd:
    """A hold ended, or may have ended, between the wall times `start` and `end`."""

    start: int
    end: int
    # The base name of each sensor of the source, with the time of its first use.
    sensors: dict[str, int]
    # Unlike a close, an expiry also marks the sensors whose source is unknown.
    is_expiry: bool = False


def _map_source_sensors(writes: Writes) -> dict[str, dict[str, int]]:
    sources: dict[str, dict[str, int]] = defaultdict(dict)
    for (name, _, _), attempts in writes.items():
        for attempt in attempts:
            source = attempt.exchange.request.get("source")
            if source and attempt.outcome in (ACKNOWLEDGED, UNKNOWN):
                sensors, sensor = sources[source], get_base_name(name)
                time = attempt.exchange.start
                sensors[sensor] = min(time, sensors.get(sensor, time))
    return sources


def _list_hold_ends(
    record: Record, writes: Writes, history: History
) -> Iterator[HoldEnd]:
    sensors = _map_source_sensors(writes)
    deletions: dict[str, list[Exchange]] = defaultdict(list)
    for exchange in record.select_exchanges("DELETE", "/v1/sources/"):
        deletions[exchange.path.rpartition("/")[2]].append(exchange)
    for source, attempts in deletions.items():
        yield HoldEnd(attempts[0].start, attempts[-1].end, sensors[source])
    # No other source is ever silent for its max_hold.
    max_hold = parse_duration(LapsingWriter.MAX_HOLD)
    for source in record.get_notes("lapsing_source"):
        requests = record.select_exchanges("POST", "/v1/readings", 200, 422)
        requests = [x for x in requests if x.request.get("source") == source]
        for earlier, later in itertools.pairwise(requests + deletions[source]):
            if later.end - earlier.start >= max_hold:
                yield HoldEnd(earlier.start, later.end, sensors[source], True)
    for interval in record.get_notes("stopped_feed"):
        yield HoldEnd(interval["start"], interval["end"], history.foreign_sensors)


def check_outage_marks(
    record: Record, writes: Writes, history: History, reports: CommitReports
) -> Iterator[str]:
    """A mark is on a KPI sensor of a source, at the time when its hold ended."""
    kpi_sensors: set[str] = set().union(*record.get_notes("kpi_sensors"))
    # Earlier releases did not record the source of each sensor.
    upgrades = record.select_exchanges("NOTE", "upgraded")
    upgrade_time = upgrades[0].end if upgrades else 0
    unbound_sensors = {get_base_name(x[0]) for x in writes if x[1] <= upgrade_time}
    intervals = [
        (
            reports.get_commit_point(hold_end.start),
            # The marks are stored before a later time is committed.
            reports.get_report_time(hold_end.end + _MAX_LEAD) + _MAX_LEAD,
            hold_end.sensors,
            unbound_sensors if hold_end.is_expiry else set(),
        )
        for hold_end in _list_hold_ends(record, writes, history)
    ]
    for identity, value in history.outage_marks.items():
        sensor, time = get_base_name(identity[0]), identity[1]
        if value is not None or sensor not in kpi_sensors:
            yield f"outage mark {identity}={value} is no bad quality of a KPI sensor"
        elif not any(
            after < time <= through
            and (sensors.get(sensor, math.inf) < through or sensor in unbound)
            for after, through, sensors, unbound in intervals
        ):
            yield f"history has the outage mark {identity}, but no hold of it ended"
