"""P4: labels, and the order and currency of the commit point."""

import bisect
from typing import Iterator, Optional
from urllib.parse import parse_qs, unquote, urlsplit

from checker.commit_reports import (
    CommitReports,
    list_commit_reports,
    list_committed_answers,
)
from checker.record import Exchange, Record, is_interval_query
from checker.revisions import Revisions
from harness.client import NO_RESPONSE, SECOND
from local_cluster import parse_time

MAX_HEALTHY_LAG = 2 * SECOND
# Between the checker's clock and the correct clocks of a remote cluster.
MAX_CLOCK_ERROR = SECOND // 10


def _get_requested_time(exchange: Exchange) -> Optional[int]:
    query = parse_qs(urlsplit(exchange.path).query)
    times = query.get("at") or query.get("to")
    return int(times[0]) if times else None


def check_labels(record: Record) -> Iterator[str]:
    for prefix in ("/v1/objects/", "/v1/summary", "/v1/scenarios/"):
        for exchange in record.select_exchanges("GET", prefix, 200):
            if is_interval_query(exchange.path):
                continue
            is_speculative = "speculative" in exchange.path or "scenarios" in prefix
            expected = "speculative" if is_speculative else "committed"
            if exchange.response.get("consistency") != expected:
                yield f"{exchange} is not labeled {expected}"
    for exchange, time in list_committed_answers(record):
        if _get_requested_time(exchange) not in (None, time):
            yield f"{exchange} answered for time={time}"


def check_commit_order(record: Record, reports: CommitReports) -> Iterator[str]:
    """No response may imply a commit point below one reported before its request."""
    upper_bounds = [
        (exchange, parse_time(exchange.response["commit_point"]))
        for exchange in record.select_exchanges("GET", "/v1/commit", 200)
    ]
    upper_bounds += [x for x in list_committed_answers(record) if "?" not in x[0].path]
    for exchange in record.select_exchanges("GET", "/v1/", 409):
        upper_bounds.append((exchange, (_get_requested_time(exchange) or 0) - 1))
    for exchange, commit_point in upper_bounds:
        reported = reports.get_commit_point(exchange.start)
        if commit_point < reported:
            yield (
                f"{exchange} implies commit_point<={commit_point} after "
                f"commit_point={reported} was reported"
            )


def check_write_commit_order(record: Record) -> Iterator[str]:
    """On one node, commit_point in the responses to writes never decreases."""
    upgrade_times = [x.start for x in record.select_exchanges("NOTE", "upgraded")]
    writes = record.select_exchanges("POST", "/v1/readings", 200, 422)
    # Release 0.1.0 does not keep this promise.
    writes = [x for x in writes if x.start > max(upgrade_times, default=0)]
    for node in {write.node for write in writes}:
        exchanges = [write for write in writes if write.node == node]
        reports = CommitReports(
            (x.end, parse_time(x.response["commit_point"])) for x in exchanges
        )
        for exchange in exchanges:
            reported = reports.get_commit_point(exchange.start)
            decrease = reported - parse_time(exchange.response["commit_point"])
            if decrease > 0:
                yield f"commit_point decreased by {decrease} ns in {exchange}"


def check_commit_is_past(record: Record) -> Iterator[str]:
    """No wrong clock may finalize the future."""
    for report_time, commit_point in list_commit_reports(record):
        if commit_point > report_time + MAX_CLOCK_ERROR:
            yield f"commit_point={commit_point} was reported at time={report_time}"


def check_healthy_lag(record: Record) -> Iterator[str]:
    """Applies where the cluster is healthy within MAX_HEALTHY_LAG of a read.

    The status field `healthy` is no evidence, because a high lag clears it.
    """
    polls = record.select_exchanges("GET", "/v1/status")
    polls.sort(key=lambda poll: poll.start)
    poll_times = [poll.start for poll in polls]
    fault_times = [note.start for note in record.select_exchanges("NOTE", "fault")]
    repair_times = [note.start for note in record.select_exchanges("NOTE", "repaired")]
    for exchange in record.select_exchanges("GET", "/v1/commit", 200):
        lag = exchange.start - parse_time(exchange.response["commit_point"])
        start, end = exchange.start - MAX_HEALTHY_LAG, exchange.end + MAX_HEALTHY_LAG
        first = bisect.bisect(poll_times, start) - 1
        last = bisect.bisect(poll_times, end)
        if lag < MAX_HEALTHY_LAG or first < 0 or last == len(polls):
            continue
        last_fault = max((x for x in fault_times if x < end), default=0)
        last_repair = max((x for x in repair_times if x < start), default=0)
        if last_fault <= last_repair and _are_healthy(polls[first : last + 1]):
            yield f"{exchange} has lag={lag / SECOND:.2f}s while healthy"


def measure_zone_loss_lags(record: Record) -> list[tuple[str, float]]:
    """Returns the highest lag, in seconds, from each loss of a zone to its repair."""
    repair_times = [note.start for note in record.select_exchanges("NOTE", "repaired")]
    reads = record.select_exchanges("GET", "/v1/commit", 200)
    reads.sort(key=lambda read: read.end)
    results = []
    for note in record.select_exchanges("NOTE", "zone loss"):
        end = min(time for time in repair_times if time > note.start)
        commit_point = max_lag = 0
        # A read that waits for the recovery shows the stall only by its end.
        for read in reads:
            if note.start < read.end <= end and commit_point:
                max_lag = max(max_lag, read.end - commit_point)
            commit_point = max(commit_point, parse_time(read.response["commit_point"]))
        results.append((note.response, round(max_lag / SECOND, 2)))
    return results


def check_zone_loss_lag(record: Record) -> Iterator[str]:
    for name, lag in measure_zone_loss_lags(record):
        if lag * SECOND >= MAX_HEALTHY_LAG:
            yield f"the loss of a zone by fault={name} caused lag={lag}s"


def _are_healthy(polls: list[Exchange]) -> bool:
    return all(
        poll.status == 200
        and poll.response["confirmed"]
        and poll.response["epoch"] == polls[0].response["epoch"]
        and not poll.response["has_lagging_source"]
        for poll in polls
    )


def _may_lack_object(
    exchange: Exchange, revisions: Revisions, reports: CommitReports
) -> bool:
    url = urlsplit(exchange.path)
    names = parse_qs(url.query).get("object")
    if url.path.startswith("/v1/objects/"):
        names = [unquote(url.path.split("/")[3])]
    time = _get_requested_time(exchange)
    is_speculative = "speculative" in url.query
    first_time = 0 if is_speculative else reports.get_commit_point(exchange.start)
    interval = (time, time) if time else (first_time, exchange.end + SECOND)
    return names is not None and not revisions.has_object(names[0], *interval)


def check_statuses(
    record: Record, revisions: Revisions, reports: CommitReports
) -> Iterator[str]:
    """The checker sends only valid requests, so few statuses are possible."""
    for exchange in record.exchanges:
        expected = {NO_RESPONSE, 200, 202, 204, 503}
        if exchange.method == "POST":
            expected.add(422 if exchange.path == "/v1/readings" else 429)
        elif _get_requested_time(exchange) is not None:
            # See check_retention.
            expected |= {409, 410}
        if exchange.status == 404 and _may_lack_object(exchange, revisions, reports):
            continue
        if exchange.status not in expected:
            yield f"{exchange} has status={exchange.status}: {exchange.response}"
