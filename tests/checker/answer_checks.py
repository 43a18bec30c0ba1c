"""P1, P3 and P5: checks the answers to committed queries."""

import bisect
import itertools
import json
from collections import defaultdict
from typing import Any, Iterator
from urllib.parse import unquote

from checker.commit_reports import list_committed_answers
from checker.history import History
from checker.plant_edits import get_base_name
from checker.record import SENSOR_INDEXES_KEY, Exchange, Record, is_digested_query
from checker.revisions import Revisions
from harness.client import NO_RESPONSE
from local_cluster import parse_time


def _list_differing_answers(record: Record) -> Iterator[tuple[Exchange, Exchange]]:
    questions = [
        (f"{exchange.path.partition('?')[0]}?at={time}", exchange)
        for exchange, time in list_committed_answers(record)
    ]
    answers = record.select_exchanges("GET", "/v1/", 200)
    digested = [x for x in answers if is_digested_query(x.path)]
    upgrades = record.select_exchanges("NOTE", "upgraded")
    upgrade_time = upgrades[0].end if upgrades else 0
    first_answers: dict[str, Exchange] = {}
    for question, exchange in questions + [(x.path, x) for x in digested]:
        first = first_answers.setdefault(question, exchange)
        response = exchange.response
        if first.start < upgrade_time and SENSOR_INDEXES_KEY not in first.response:
            first_answers[question] = exchange
            response = {x: response[x] for x in response if x != SENSOR_INDEXES_KEY}
        if first.response != response:
            yield first, exchange


def check_answers_are_final(record: Record) -> Iterator[str]:
    for first, later in _list_differing_answers(record):
        if first.node == later.node:
            yield f"the answer changed between {first} and {later}"


def check_nodes_agree(record: Record) -> Iterator[str]:
    for first, later in _list_differing_answers(record):
        if first.node != later.node:
            yield f"the answer differs between {first} and {later}"


def list_object_answers(record: Record) -> Iterator[tuple[str, int, Exchange]]:
    for exchange, time in list_committed_answers(record):
        resource = exchange.path.partition("?")[0]
        if resource.startswith("/v1/objects/"):
            yield unquote(resource.removeprefix("/v1/objects/")), time, exchange


def list_queried_sensors(record: Record) -> set[str]:
    """Returns the sensors of the objects that have a committed answer."""
    names = {get_base_name(name) for name, _, _ in list_object_answers(record)}
    (object_names,) = record.get_notes("sensors")
    return {sensor for sensor, name in object_names.items() if name in names}


def check_last_readings(
    record: Record, history: History, revisions: Revisions
) -> Iterator[str]:
    """An object's state at T must show each sensor's last good reading through T.

    It must also show the last bad quality that follows that reading.
    """
    for name, time, exchange in list_object_answers(record):
        addition_times = revisions.find_sensors(name, time)
        if addition_times is None:
            yield f"{exchange} describes an object that is absent at time={time}"
            continue
        for sensor, addition_time in addition_times.items():
            series = history.series.get(get_base_name(sensor), [])
            index = bisect.bisect_right(series, time, key=lambda entry: entry[0])
            expected = series[index - 1][::2] if index else None
            # A sensor that is added again may continue an earlier one.
            if expected and expected[0] <= addition_time:
                expected = None
            shown = exchange.response["state"]["sensors"].get(sensor)
            first_time = max(history.start_time, addition_time)
            actual = (parse_time(shown["time"]), shown["value"]) if shown else None
            if actual and (actual[0] <= first_time or actual[1] is None):
                actual = None
            if actual != expected:
                yield f"{exchange} shows {sensor}={actual}, expected {expected}"
            last_good = series[index - 1][:2] if index else (0, 0)
            bad_time = _find_bad_quality_time(history, sensor, last_good, time)
            shown_text = (shown or {}).get("bad_quality_at")
            shown_time = parse_time(shown_text) if shown_text else 0
            if max(shown_time, first_time) != max(bad_time, first_time):
                yield f"{exchange} shows {sensor}={shown}, with bad quality {bad_time}"


def _find_bad_quality_time(
    history: History, sensor: str, last_good: tuple[int, int], time: int
) -> int:
    """Returns 0 unless bad quality follows the time and sequence `last_good`."""
    series = history.bad_series.get(get_base_name(sensor), [])
    index = bisect.bisect_right(series, time, key=lambda entry: entry[0])
    return series[index - 1][0] if index and series[index - 1] > last_good else 0


def _map_summaries(record: Record) -> dict[int, Any]:
    exchanges = record.select_exchanges("GET", "/v1/summary", 200)
    return {parse_time(x.response["time"]): x.response for x in exchanges}


def check_replays(record: Record, history: History) -> Iterator[str]:
    summaries = _map_summaries(record)
    digest = summaries[history.end_time]["digest"]
    expected = {"exit_status": 0, "cluster_digest": digest, "replay_digest": digest}
    if history.is_complete:
        expected["reading_count"] = history.replayed_count
    for report in record.get_notes("verify"):
        if not expected.items() <= report.items():
            yield f"verify reported {report}, expected {expected}"
    for report in record.get_notes("interval_replay"):
        if report["exit_status"] != 0:
            yield f"verify of an interval reported {report}"
    for result in record.get_notes("simulate"):
        summary = summaries[result["time"]]
        if any(result[key] != summary[key] for key in ("digest", "parts")):
            yield f"simulate reported {result}, but the summary is {summary}"


def check_scenarios(record: Record) -> Iterator[str]:
    """An accepted what-if must finish, with a result that its request fixes."""
    exchanges = record.select_exchanges("GET", "/v1/scenarios/")
    last_answers = {exchange.path: exchange.response for exchange in exchanges}
    audit_answers = defaultdict(list)
    for exchange in exchanges:
        if exchange.client == "audit" and exchange.status not in (NO_RESPONSE, 503):
            audit_answers[exchange.path].append(exchange.response)
    first_results: dict[str, Any] = {}
    for submission in record.select_exchanges("POST", "/v1/scenarios", 202):
        path = f"/v1/scenarios/{submission.response['id']}"
        request = json.dumps(submission.request)
        answers = audit_answers[path] or [last_answers[path]]
        unfinished = [x for x in answers if x.get("status") != "done"]
        if unfinished:
            yield f"the what-if of {submission} ended as {unfinished[0]}"
        elif any(x["result"] != answers[0]["result"] for x in answers):
            yield f"the what-if of {submission} has different results on two nodes"
        elif (
            first_results.setdefault(request, answers[0]["result"])
            != answers[0]["result"]
        ):
            yield f"the what-if of {submission} has another result than its twin"


def check_part_totals(record: Record) -> Iterator[str]:
    totals = [(t, x["parts"]) for t, x in sorted(_map_summaries(record).items())]
    for time, parts in totals:
        if parts["entered"] != sum(parts[key] for key in parts.keys() - {"entered"}):
            yield f"parts={parts} are not conserved at time={time}"
    for (_, earlier), (time, later) in itertools.pairwise(totals):
        if any(later[key] < earlier[key] for key in earlier.keys() - {"present"}):
            yield f"parts decreased from {earlier} to {later} at time={time}"


def check_part_locations(record: Record) -> Iterator[str]:
    """No part may be in two objects at one instant, or be there before arrival."""
    locations: dict[tuple[int, str], set[str]] = defaultdict(set)
    for name, time, exchange in list_object_answers(record):
        for part in exchange.response["state"]["parts"]:
            locations[time, part["id"]].add(name)
            if parse_time(part["arrival_time"]) > time:
                yield f"{exchange} shows part={part} before its arrival"
    for (time, part_id), names in locations.items():
        if len(names) > 1:
            yield f"part={part_id} is in {sorted(names)} at time={time}"


def check_capacities(record: Record, history: History) -> Iterator[str]:
    """Covers the current model. A sink has no limit; an assembly adds components."""
    for _, time, exchange in list_object_answers(record):
        state = exchange.response["state"]
        # With a `target_capacity`, this is the part count; see check_admissions.
        capacity = state["parameters"].get("capacity", 1)
        if time <= history.replay_start_time or state["type"] in ("assembly", "sink"):
            continue
        if state["part_count"] > capacity:
            yield f"{exchange} has {state['part_count']} parts at capacity={capacity}"
