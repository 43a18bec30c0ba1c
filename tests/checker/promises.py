"""Checks a finished record against each promise."""

import itertools
from collections import Counter
from pathlib import Path
from typing import Any

from checker import (
    access,
    answer_checks,
    capacity_changes,
    commit_checks,
    comparisons,
    event_feed,
    late_archive_checks,
    reading_checks,
)
from checker.commit_reports import (
    CommitReports,
    list_commit_reports,
    list_committed_answers,
)
from checker.history import History
from checker.outage_marks import check_outage_marks
from checker.record import Record
from checker.retention import check_retention
from checker.revisions import Revisions
from checker.settings_changes import check_settings_order
from checker.source_deletions import check_source_deletions

_MAX_EXAMPLE_COUNT = 3
_COMPARISONS = (comparisons.TRENDS, comparisons.PRECISION, comparisons.INVENTORIES)


def check_record(directory: Path, checks_lag: bool = True) -> dict[str, Any]:
    """Returns {"violations": {CHECK: {"count", "examples"}}, "coverage"}."""
    record = Record(directory)
    history = History(record, answer_checks.list_queried_sensors(record))
    revisions = Revisions(record)
    reports = CommitReports(list_commit_reports(record))
    writes = reading_checks.collect_writes(record)
    checks = {
        "P1 final answers": answer_checks.check_answers_are_final(record),
        "P2 outcomes": reading_checks.check_outcomes(writes, history),
        "P2 origin": reading_checks.check_history_origin(writes, history, reports),
        "P2 outage marks": check_outage_marks(record, writes, history, reports),
        "P2 counts": reading_checks.check_response_counts(record, writes),
        "P2 late refusals": reading_checks.check_late_refusals(writes),
        "P2 history order": iter(history.errors),
        "P2 feed count": reading_checks.check_feed_count(record, writes, history),
        "P2 resends": reading_checks.check_resends(record, writes, history, revisions),
        "P2 sensors": reading_checks.check_sensor_revisions(writes, revisions, reports),
        "P2 orders": (f"order={x} is lost" for x in record.get_notes("missing_order")),
        "P2 settings": check_settings_order(record),
        "P3 nodes agree": answer_checks.check_nodes_agree(record),
        "P3 last readings": answer_checks.check_last_readings(
            record, history, revisions
        ),
        "P3 replay": answer_checks.check_replays(record, history),
        "P3 what-ifs": answer_checks.check_scenarios(record),
        "P4 labels": commit_checks.check_labels(record),
        "P4 commit order": commit_checks.check_commit_order(record, reports),
        "P4 write order": commit_checks.check_write_commit_order(record),
        "P4 no future": commit_checks.check_commit_is_past(record),
        "P5 part totals": answer_checks.check_part_totals(record),
        "P5 part locations": answer_checks.check_part_locations(record),
        "P5 capacities": itertools.chain(
            answer_checks.check_capacities(record, history),
            capacity_changes.check_admissions(record, history, revisions),
        ),
        "N4 event order": event_feed.check_followed_events(record),
        "N4 event states": event_feed.check_event_states(record),
        "N5 late archive": late_archive_checks.check_late_archive(record, writes),
        **{x: comparisons.check_comparisons(record, x) for x in _COMPARISONS},
        "N9 revocations": access.check_revocations(record),
        "N9 audit log": access.check_audit_log(record),
        "I10 deletions": check_source_deletions(record),
        "Q3 retention": check_retention(record),
        "HTTP statuses": commit_checks.check_statuses(record, revisions, reports),
    }
    if checks_lag:
        checks["P4 healthy lag"] = commit_checks.check_healthy_lag(record)
        checks["P4 zone loss lag"] = commit_checks.check_zone_loss_lag(record)
    violations = {
        name: {"count": len(messages), "examples": messages[:_MAX_EXAMPLE_COUNT]}
        for name, check in checks.items()
        if (messages := list(check))
    }
    faults = Counter(note["name"] for note in record.get_notes("fault"))
    coverage = {
        "exchange_count": len(record.exchanges),
        "reading_outcomes": reading_checks.count_outcomes(writes),
        "history_reading_count": history.reading_count,
        "resend_count": len(history.resends),
        "outage_mark_count": len(history.outage_marks),
        "committed_answer_count": len(list(list_committed_answers(record))),
        "what_if_count": len(record.select_exchanges("POST", "/v1/scenarios", 202)),
        "revision_count": len(record.get_notes("revision")),
        "archived_reading_count": len(late_archive_checks.map_archive_times(record)),
        "above_capacity_count": len(
            list(capacity_changes.list_answers_above_capacity(record))
        ),
        "expired_query_count": len(record.select_exchanges("GET", "/v1/", 410)),
        "followed_event_count": sum(
            len(note["events"]) for note in record.get_notes("followed_events")
        ),
        "comparison_counts": {x: len(record.get_notes(x)) for x in _COMPARISONS},
        "token_statuses": Counter(x["status"] for x in record.get_notes("token_use")),
        "faults": faults,
        "zone_loss_lags": commit_checks.measure_zone_loss_lags(record),
    }
    return {"violations": violations, "coverage": coverage}
