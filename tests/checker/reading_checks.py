"""P2: compares the responses to writes with the committed history."""

from collections import Counter, defaultdict
from dataclasses import dataclass
from typing import Any, Iterator

from checker.commit_reports import CommitReports
from checker.history import History
from checker.plant_edits import get_base_name
from checker.record import HOLDING_PREFIX, Exchange, Identity, Record
from checker.revisions import Revisions
from local_cluster import parse_time

ACKNOWLEDGED = "acknowledged"
UNKNOWN = "unknown"
# Differs from each value that is sent; None is bad quality.
_ABSENT = "<absent>"


@dataclass
class Attempt:
    """One transmission of one reading."""

    exchange: Exchange
    value: Any
    # ACKNOWLEDGED, UNKNOWN or a refusal code.
    outcome: str


Writes = dict[Identity, list[Attempt]]


def _list_attempts(exchange: Exchange) -> Iterator[tuple[Identity, Attempt]]:
    is_decided = exchange.status in (200, 422)
    refusals = exchange.response["refused"] if is_decided else []
    codes = {refusal["index"]: refusal["code"] for refusal in refusals}
    for index, reading in enumerate(exchange.request["readings"]):
        outcome = codes.get(index, ACKNOWLEDGED) if is_decided else UNKNOWN
        identity = (reading["sensor"], reading["time"], reading["sequence"])
        yield identity, Attempt(exchange, reading["value"], outcome)


def collect_writes(record: Record) -> Writes:
    writes: Writes = defaultdict(list)
    for exchange in record.select_exchanges("POST", "/v1/readings"):
        for identity, attempt in _list_attempts(exchange):
            writes[identity].append(attempt)
    return writes


def count_outcomes(writes: Writes) -> Counter[str]:
    return Counter(x.outcome for attempts in writes.values() for x in attempts)


def check_outcomes(writes: Writes, history: History) -> Iterator[str]:
    """Each acknowledgement and each refusal must agree with the history."""
    for identity, attempts in writes.items():
        stored = history.values.get(identity, _ABSENT)
        for attempt in attempts:
            is_consistent = {
                UNKNOWN: True,
                # See check_sensor_revisions.
                "unknown_sensor": True,
                ACKNOWLEDGED: stored == attempt.value,
                "conflict": stored not in (_ABSENT, attempt.value),
                "too_late": stored == _ABSENT,
                "too_far_ahead": stored == _ABSENT
                and identity[1] > attempt.exchange.start,
            }.get(attempt.outcome, False)
            if not is_consistent:
                yield (
                    f"reading {identity}={attempt.value} was {attempt.outcome} in "
                    f"{attempt.exchange}, but history has value={stored}"
                )


def check_sensor_revisions(
    writes: Writes, revisions: Revisions, reports: CommitReports
) -> Iterator[str]:
    """The revision at a reading's time decides, unless it had yet to be chosen."""
    for identity, attempts in writes.items():
        sensor, time, _ = identity
        for attempt in attempts:
            exchange = attempt.exchange
            if attempt.outcome == "unknown_sensor":
                first_time = min(time, reports.get_commit_point(exchange.start))
                is_wrong = revisions.has_sensor(sensor, first_time, time)
                if is_wrong or _is_known_duplicate(exchange, attempts):
                    yield f"{exchange} refused {identity}, whose sensor exists"
            elif attempt.outcome == ACKNOWLEDGED:
                if not revisions.has_sensor(sensor, time, time):
                    yield f"{exchange} acknowledged {identity}, whose sensor is absent"


def check_history_origin(
    writes: Writes, history: History, reports: CommitReports
) -> Iterator[str]:
    """A stored reading must have been sent before its time was committed."""
    for identity, value in history.values.items():
        if not any(
            attempt.value == value
            and attempt.outcome in (ACKNOWLEDGED, UNKNOWN)
            and reports.get_commit_point(attempt.exchange.start) < identity[1]
            for attempt in writes.get(identity, [])
        ):
            yield f"history has {identity}={value}, which was never sent in time"


def check_response_counts(record: Record, writes: Writes) -> Iterator[str]:
    for exchange in record.select_exchanges("POST", "/v1/readings", 200, 422):
        response = exchange.response
        attempts = list(_list_attempts(exchange))
        acknowledged = [key for key, x in attempts if x.outcome == ACKNOWLEDGED]
        has_refusals = len(acknowledged) < len(attempts)
        if response["accepted"] + response["duplicates"] != len(acknowledged):
            yield f"the counts of {exchange} do not add up to its batch size"
        if has_refusals != (exchange.status == 422):
            yield f"status={exchange.status} contradicts the refusals of {exchange}"
        groups = [writes[identity] for identity in set(acknowledged)]
        lowest = sum(_is_first_attempt(exchange, group) for group in groups)
        highest = sum(not _is_known_duplicate(exchange, group) for group in groups)
        if not lowest <= response["accepted"] <= highest:
            yield (
                f"accepted={response['accepted']} of {exchange} is outside "
                f"[{lowest}, {highest}]"
            )


def _is_first_attempt(exchange: Exchange, attempts: list[Attempt]) -> bool:
    return all(
        x.exchange is exchange or x.exchange.start > exchange.end for x in attempts
    )


def _is_known_duplicate(exchange: Exchange, attempts: list[Attempt]) -> bool:
    return any(
        x.outcome == ACKNOWLEDGED and x.exchange.end < exchange.start for x in attempts
    )


def check_late_refusals(writes: Writes) -> Iterator[str]:
    for identity, attempts in writes.items():
        for exchange in (x.exchange for x in attempts if x.outcome == "too_late"):
            if parse_time(exchange.response["commit_point"]) < identity[1]:
                yield f"{exchange} refused {identity}, which is after its commit_point"
            if exchange.client.startswith(HOLDING_PREFIX):
                yield f"{exchange} refused {identity} from a holding source"


def list_own_resends(writes: Writes, history: History) -> set[Identity]:
    """Returns the resends in history of readings that the checker sent."""
    sent = {
        (get_base_name(sensor), time, attempt.value)
        for (sensor, time, _), attempts in writes.items()
        for attempt in attempts
    }
    return {
        identity
        for identity, (value, original_time) in history.resends.items()
        if (identity[0], original_time, value) in sent
    }


def check_resends(
    record: Record, writes: Writes, history: History, revisions: Revisions
) -> Iterator[str]:
    for identity, newer in history.superseding_resends.values():
        name, time, _ = identity
        # A sensor that is removed, and added under another name, is another one.
        if name == newer[0] or not revisions.was_removed(name, newer[1], time):
            yield f"resend {identity} supersedes {newer} with a later original time"
    if not record.get_notes("feed"):
        (begin_time,) = record.get_notes("begin")
        for identity in history.resends.keys() - list_own_resends(writes, history):
            if history.resends[identity][1] > begin_time:
                yield f"resend {identity} repeats no reading that was sent"
    for exchange in record.select_exchanges("POST", "/v1/readings", 200, 422):
        for resend in exchange.response.get("resent", []):
            reading = exchange.request["readings"][resend["index"]]
            time = parse_time(resend["time"])
            sensor = get_base_name(reading["sensor"])
            stored = history.resends.get((sensor, time, resend["sequence"]))
            if stored != (reading["value"], reading["time"]):
                yield f"{exchange} reported {resend}, but history has {stored}"


def check_feed_count(record: Record, writes: Writes, history: History) -> Iterator[str]:
    """Compares what `twinwarp feed` reported with the readings that verify saw."""
    reports = zip(record.get_notes("feed"), record.get_notes("verify"))
    for feed, verification in reports:
        lowest = feed["acknowledged"]
        highest = lowest + feed["unacknowledged"]
        count = verification.get("reading_count", 0) - len(history.values)
        count -= len(list_own_resends(writes, history)) + history.generated_count
        count += history.unreplayed_count
        if count < lowest or (feed["is_only_feed"] and count > highest):
            yield f"history has {count} feed readings, outside [{lowest}, {highest}]"
