"""What the cluster had reported as committed by each instant of a run."""

import bisect
import itertools
import math
from typing import Iterable, Iterator

from checker.record import Exchange, Record, is_interval_query
from local_cluster import parse_time


def list_committed_answers(record: Record) -> Iterator[tuple[Exchange, int]]:
    """Yields each successful committed query, with the time that it describes."""
    for prefix in ("/v1/objects/", "/v1/summary"):
        for exchange in record.select_exchanges("GET", prefix, 200):
            path = exchange.path
            if "consistency=speculative" not in path and not is_interval_query(path):
                yield exchange, parse_time(exchange.response["time"])


def list_commit_reports(record: Record) -> list[tuple[int, int]]:
    """Returns the arrival time and the commit point of each response with one."""
    exchanges = record.select_exchanges("GET", "/v1/commit", 200)
    exchanges += record.select_exchanges("POST", "/v1/readings", 200, 422)
    reports = [(x.end, parse_time(x.response["commit_point"])) for x in exchanges]
    for note in record.get_notes("followed_events"):
        reports.append((note["end"], parse_time(note["events"][-1]["time"])))
    return reports + [(x.end, time) for x, time in list_committed_answers(record)]


class CommitReports:
    def __init__(self, unsorted_reports: Iterable[tuple[int, int]]) -> None:
        reports = sorted(unsorted_reports)
        self._report_times = [report_time for report_time, _ in reports]
        values = (commit_point for _, commit_point in reports)
        self._maxima = list(itertools.accumulate(values, max, initial=0))

    def get_commit_point(self, time: int) -> int:
        """Returns the highest commit point that any client had before `time`."""
        return self._maxima[bisect.bisect_left(self._report_times, time)]

    def get_report_time(self, time: int) -> float:
        """Returns when a client first had a commit point after `time`, or infinity."""
        index = bisect.bisect_right(self._maxima, time, lo=1) - 1
        is_reported = index < len(self._report_times)
        return self._report_times[index] if is_reported else math.inf
