"""Each check of the black-box checker must reject a corrupted record."""

import copy
import gzip
import json
from datetime import datetime, timezone

import pytest

from checker.promises import check_record
from checker.record import HOLDING_PREFIX, Exchange, Recorder
from harness.client import SECOND


def format_time(second):
    text = datetime.fromtimestamp(second, timezone.utc).strftime("%FT%T")
    return text + ".000000000Z"


def create_reading(second, value, sequence=1000):
    return {
        "sensor": "s",
        "time": second * SECOND,
        "sequence": sequence,
        "value": value,
    }


def create_exchange(second, path, response, status=200, node=0, request=None):
    method = "NOTE" if path[0] != "/" else "POST" if request else "GET"
    start = int(second * SECOND)
    response = copy.deepcopy(response)
    return Exchange(
        "c", node, method, path, request, status, response, start, start + 9
    )


def create_write(second, reading, outcome):
    is_refused = outcome not in ("accepted", "duplicates")
    response = {
        "accepted": int(outcome == "accepted"),
        "duplicates": int(outcome == "duplicates"),
        "refused": [{"index": 0, "code": outcome}] if is_refused else [],
        "commit_point": format_time(second - 1),
    }
    status, request = 422 if is_refused else 200, {"readings": [reading]}
    return create_exchange(second, "/v1/readings", response, status, request=request)


def create_object_answer(second, name, node, part_id):
    sensors = {"s": {"time": format_time(11), "value": 1.5}} if name == "a" else {}
    parts = [{"id": part_id, "arrival_time": format_time(5)}]
    response = {
        "consistency": "committed",
        "time": format_time(12),
        "state": {"status": "working", "sensors": sensors, "parts": parts},
    }
    response["state"] |= {"type": "station", "parameters": {}, "part_count": 1}
    path = f"/v1/objects/{name}?at={12 * SECOND}"
    return create_exchange(second, path, response, node=node)


def create_summary(second, entered):
    parts = {"entered": entered, "present": 2, "shipped": entered - 2, "scrapped": 0}
    response = {"consistency": "committed", "digest": "d", "parts": parts}
    response["time"] = format_time(second)
    return create_exchange(second + 1, f"/v1/summary?at={second * SECOND}", response)


def create_valid_run():
    """Returns the exchanges by name, and the history, of a correct run."""
    final_summary = create_summary(30, 9)
    digests = {"cluster_digest": "d", "replay_digest": "d"}
    scenario = {"consistency": "speculative", "status": "done", "result": {"jph": 60}}
    notes = {
        "begin": 9 * SECOND,
        "history": {"from": 0, "to": 30 * SECOND, "is_complete": True},
        "sensors": {"s": "a"},
        "feed": {"acknowledged": 1, "unacknowledged": 0, "is_only_feed": True},
        "verify": {"exit_status": 0, "reading_count": 3, **digests},
        "simulate": {**final_summary.response, "time": 30 * SECOND},
    }
    notes["history"]["replay_from"] = 0
    run = {name: create_exchange(0, name, note, 0) for name, note in notes.items()}
    interval = f"/v1/readings?from=0&to={12 * SECOND}"
    run |= {
        "accepted": create_write(11, create_reading(11, 1.5), "accepted"),
        "duplicate": create_write(13, create_reading(11, 1.5), "duplicates"),
        "conflict": create_write(14, create_reading(11, 2.5), "conflict"),
        "late": create_write(15, create_reading(14, 3.5), "too_late"),
        "ahead": create_write(15, create_reading(999, 3.5), "too_far_ahead"),
        "unknown": create_write(16, create_reading(16, 4.5), "accepted"),
        "object": create_object_answer(13, "a", 0, "p1"),
        "same_node": create_object_answer(14, "a", 0, "p1"),
        "other_node": create_object_answer(15, "a", 1, "p1"),
        "other_object": create_object_answer(15, "b", 1, "p2"),
        "interval": create_exchange(13, interval, {"sha256": "1"}),
        "same_interval": create_exchange(14, interval, {"sha256": "1"}),
        "speculative": create_exchange(
            15, "/v1/objects/a?consistency=speculative", {"consistency": "speculative"}
        ),
        "future": create_exchange(15.5, f"/v1/objects/a?at={15 * SECOND}", {}, 409),
        "commit": create_exchange(20, "/v1/commit", {"commit_point": format_time(19)}),
        "summary": create_summary(20, 5),
        "final_summary": final_summary,
    }
    run["unknown"].status = 503
    for second in (17, 20, 23):
        status = {"epoch": 1, "confirmed": True, "has_lagging_source": False}
        run[f"status{second}"] = create_exchange(second, "/v1/status", status)
    for name in ("x", "y"):
        run[f"submit_{name}"] = create_exchange(
            20, "/v1/scenarios", {"id": name}, 202, request={"seed": 1}
        )
        run[f"result_{name}"] = create_exchange(25, f"/v1/scenarios/{name}", scenario)
    history = [
        create_reading(11, 1.5),
        create_reading(16, 4.5),
        create_reading(17, 0, 0),
    ]
    return run, history


def list_failed_checks(directory, run, history):
    recorder = Recorder(directory)
    for exchange in run.values():
        recorder.add_exchange(exchange)
    lines = (
        json.dumps({**reading, "time": format_time(reading["time"] // SECOND)}) + "\n"
        for reading in history
    )
    recorder.close()
    recorder.history_path.write_bytes(gzip.compress("".join(lines).encode()))
    return set(check_record(directory)["violations"])


def test_accepts_valid_run(tmp_path):
    assert list_failed_checks(tmp_path, *create_valid_run()) == set()


@pytest.mark.parametrize(
    "check, field, value",
    [
        ("P1 final answers", "same_node.state.status", "down"),
        ("P1 final answers", "same_interval.sha256", "2"),
        ("P2 outcomes", "conflict.refused.0.code", "too_late"),
        ("P2 outcomes", "late.refused.0.code", "conflict"),
        ("P2 outcomes", "late.refused.0.code", "too_far_ahead"),
        ("P2 outcomes", "late.refused.0.code", "invalid"),
        ("P2 counts", "accepted.duplicates", 1),
        ("P2 late refusals", "late.commit_point", format_time(13)),
        ("P2 feed count", "feed.acknowledged", 2),
        ("P2 feed count", "feed.acknowledged", 0),
        ("P3 nodes agree", "other_node.state.status", "down"),
        ("P3 replay", "verify.exit_status", 1),
        ("P3 replay", "verify.replay_digest", "e"),
        ("P3 replay", "simulate.digest", "e"),
        ("P3 replay", "simulate.parts.present", 3),
        ("P3 what-ifs", "result_y.result.jph", 61),
        ("P3 what-ifs", "result_y.status", "failed"),
        ("P4 labels", "speculative.consistency", "committed"),
        ("P4 labels", "result_x.consistency", "committed"),
        ("P4 labels", "other_object.consistency", "speculative"),
        ("P4 labels", "other_object.time", format_time(11)),
        ("P4 commit order", "late.commit_point", format_time(15)),
        ("P4 write order", "duplicate.commit_point", format_time(9)),
        ("P4 no future", "commit.commit_point", format_time(21)),
        ("P5 capacities", "other_object.state.part_count", 2),
        ("P5 capacities", "other_object.state.target_capacity", 0),
        ("P4 healthy lag", "commit.commit_point", format_time(18)),
        ("P5 part totals", "summary.parts.present", 3),
        ("P5 part totals", "summary.parts", create_summary(20, 10).response["parts"]),
        ("P5 part locations", "other_object.state.parts.0.id", "p1"),
        (
            "P5 part locations",
            "other_object.state.parts.0.arrival_time",
            format_time(13),
        ),
    ],
)
def test_rejects_corrupted_response(tmp_path, check, field, value):
    run, history = create_valid_run()
    name, *keys, last_key = [int(x) if x.isdigit() else x for x in field.split(".")]
    container = run[name].response
    for key in keys:
        container = container[key]
    container[last_key] = value
    assert list_failed_checks(tmp_path, run, history) == {check}


@pytest.mark.parametrize(
    "status, fields, checks",
    [
        (200, {}, set()),
        (503, {"status": None}, set()),
        (200, {"result": {"jph": 61}}, {"P3 what-ifs"}),
        (200, {"status": "running"}, {"P3 what-ifs"}),
        (404, {"status": None}, {"P3 what-ifs", "HTTP statuses"}),
    ],
)
def test_compares_a_what_if_between_nodes(tmp_path, status, fields, checks):
    run, history = create_valid_run()
    last = run.pop("result_x")
    other = create_exchange(25, last.path, last.response | fields, status, node=1)
    other.client = last.client = "audit"
    run |= {"other_result": other, "last_result": last}
    assert list_failed_checks(tmp_path, run, history) == checks


@pytest.mark.parametrize(
    "checks, first_entries",
    [
        ({"P2 outcomes", "P3 last readings"}, []),
        ({"P2 outcomes", "P2 origin", "P3 last readings"}, [(11, 9.5)]),
        ({"P2 outcomes", "P2 origin", "P3 last readings"}, [(10, 1.5)]),
        ({"P2 outcomes", "P2 origin"}, [(11, 1.5), (14, 3.5)]),
        ({"P2 origin"}, [(11, 1.5), (15, 7.5)]),
        ({"P2 history order", "P2 feed count"}, [(11, 1.5), (11, 1.5)]),
        ({"P2 history order", "P2 feed count"}, [(11, 1.5), (8, 1.5)]),
    ],
    ids=["lost", "altered", "moved", "refused", "invented", "repeated", "unordered"],
)
def test_rejects_corrupted_history(tmp_path, checks, first_entries):
    run, history = create_valid_run()
    history[:1] = [create_reading(*entry) for entry in first_entries]
    run["verify"].response["reading_count"] = len(history)
    assert list_failed_checks(tmp_path, run, history) == checks


@pytest.mark.parametrize(
    "check, exchange",
    [
        ("P2 counts", create_write(17, create_reading(11, 1.5), "accepted")),
        ("P2 counts", create_write(10, create_reading(16, 4.5), "duplicates")),
        ("HTTP statuses", create_exchange(9, "/v1/commit", {}, 500)),
        (
            "P4 commit order",
            create_exchange(12.5, "/v1/commit", {"commit_point": format_time(9)}),
        ),
    ],
    ids=["accepted twice", "false duplicate", "server error", "commit point decreased"],
)
def test_rejects_added_exchange(tmp_path, check, exchange):
    run, history = create_valid_run()
    assert list_failed_checks(tmp_path, {**run, "added": exchange}, history) == {check}


@pytest.mark.parametrize(
    "original_second, value, is_reported, checks",
    [
        (16, 4.5, False, set()),
        (14, 3.5, True, {"P2 resends"}),
        (16, 4.5, True, {"P2 resends"}),
        (16, 9.5, False, {"P2 resends"}),
    ],
    ids=["valid", "superseding", "lost", "invented"],
)
def test_checks_resends(tmp_path, original_second, value, is_reported, checks):
    run, history = create_valid_run()
    del run["feed"]
    original = {"original_time": format_time(original_second)}
    history[-1] = create_reading(17, value, 7) | original
    if is_reported:
        resend = {"index": 0, "time": format_time(17), "sequence": 7}
        run["late"].response["resent"] = [resend]
    assert list_failed_checks(tmp_path, run, history) == checks


@pytest.mark.parametrize("names, checks", [([], {"P2 resends"}), (["s"], set())])
def test_only_an_event_may_precede_outdated_bad_quality(tmp_path, names, checks):
    run, history = create_valid_run()
    history[-1] = create_reading(17, None, 7) | {"original_time": format_time(14)}
    run["event_sensors"] = create_exchange(0, "event_sensors", names, 0)
    assert list_failed_checks(tmp_path, run, history) & {"P2 resends"} == checks


def test_rejects_reading_admitted_behind_commit_point(tmp_path):
    run, history = create_valid_run()
    run["unknown"].start = 21 * SECOND
    assert list_failed_checks(tmp_path, run, history) == {"P2 origin"}


def test_expects_verify_to_count_from_the_version_switch(tmp_path):
    run, history = create_valid_run()
    run["history"].response["replay_from"] = 12 * SECOND
    assert "P3 replay" in list_failed_checks(tmp_path, run, history)
    run["verify"].response["reading_count"] = 2
    assert list_failed_checks(tmp_path, run, history) == set()


@pytest.mark.parametrize("unreplayed_count", [5, 6, 7])
def test_counts_feed_readings_of_unsampled_objects_before_a_switch(
    tmp_path, unreplayed_count
):
    run, history = create_valid_run()
    run["history"].response |= {
        "is_complete": False,
        "replay_from": 12 * SECOND,
        "unreplayed_count": unreplayed_count,
    }
    run["verify"].response["reading_count"] = 2
    run["feed"].response["acknowledged"] = 6
    expected = set() if unreplayed_count == 6 else {"P2 feed count"}
    assert list_failed_checks(tmp_path, run, history) == expected


def add_revisions(run, *revisions):
    """Each of `revisions` has its first second, its sensors and its objects."""
    for second, sensors, objects in ((0, {"s": "a"}, "ab"), *revisions):
        note = {"after": second * SECOND, "sensors": sensors, "objects": list(objects)}
        note["capacities"] = {}
        run[f"revision{second}"] = create_exchange(0, "revision", note, 0)


@pytest.mark.parametrize(
    "revision, checks",
    [
        ((20, {}, "b"), set()),
        ((10, {}, "ab"), {"P2 sensors"}),
        ((10, {"s": "a"}, "a"), {"P3 last readings"}),
    ],
)
def test_rejects_names_that_a_revision_has_removed(tmp_path, revision, checks):
    run, history = create_valid_run()
    add_revisions(run, revision)
    assert list_failed_checks(tmp_path, run, history) == checks


@pytest.mark.parametrize("second", [17, 18])
def test_accepts_unknown_names_only_after_their_removal(tmp_path, second):
    run, history = create_valid_run()
    add_revisions(run, (17, {}, "b"))
    run["refusal"] = create_write(18, create_reading(second, 1.0), "unknown_sensor")
    run["absent"] = create_exchange(21, f"/v1/objects/a?at={second * SECOND}", {}, 404)
    expected = set() if second == 18 else {"P2 sensors", "HTTP statuses"}
    assert list_failed_checks(tmp_path, run, history) == expected


@pytest.mark.parametrize(
    "name, note, check",
    [
        ("missing_order", "ORDER1", "P2 orders"),
        ("interval_replay", {"exit_status": 1}, "P3 replay"),
    ],
)
def test_rejects_failed_audit_step(tmp_path, name, note, check):
    run, history = create_valid_run()
    run[name] = create_exchange(31, name, note, 0)
    assert list_failed_checks(tmp_path, run, history) == {check}


@pytest.mark.parametrize(
    "is_stored, is_shown", [(True, True), (True, False), (False, True)]
)
def test_compares_bad_quality_with_history(tmp_path, is_stored, is_shown):
    run, history = create_valid_run()
    del run["feed"]
    if is_stored:
        history.insert(1, create_reading(12, None, 0))
        run["verify"].response["reading_count"] = len(history)
    for name in ("object", "same_node", "other_node") if is_shown else ():
        run[name].response["state"]["sensors"]["s"]["bad_quality_at"] = format_time(12)
    expected = set() if is_stored == is_shown else {"P3 last readings"}
    assert list_failed_checks(tmp_path, run, history) == expected


def test_rejects_lost_bad_quality(tmp_path):
    run, history = create_valid_run()
    run["bad"] = create_write(18, create_reading(18, None), "accepted")
    assert list_failed_checks(tmp_path, run, history) == {"P2 outcomes"}


@pytest.mark.parametrize("retention, checks", [(60, set()), (59, {"P2 settings"})])
def test_rejects_undone_settings_change(tmp_path, retention, checks):
    run, history = create_valid_run()
    request = {"retention": "60s"}
    run["change"] = create_exchange(21, "/v1/settings", {}, request=request)
    run["change"].method = "PATCH"
    run["status23"].response["retention"] = f"{retention}s"
    assert list_failed_checks(tmp_path, run, history) == checks


def test_rejects_export_that_differs_from_verify(tmp_path):
    run, history = create_valid_run()
    assert list_failed_checks(tmp_path, run, history[:-1]) == {"P3 replay"}


def test_rejects_late_refusal_of_holding_source(tmp_path):
    run, history = create_valid_run()
    run["late"].client = HOLDING_PREFIX + "0"
    assert list_failed_checks(tmp_path, run, history) == {"P2 late refusals"}


@pytest.mark.parametrize(
    "change", [{"epoch": 2}, {"confirmed": False}, {"has_lagging_source": True}]
)
def test_accepts_lag_while_unhealthy(tmp_path, change):
    run, history = create_valid_run()
    run["commit"].response["commit_point"] = format_time(18)
    run["status23"].response |= change
    assert list_failed_checks(tmp_path, run, history) == set()


@pytest.mark.parametrize("repair_time, checks", [(19, set()), (17, {"P4 healthy lag"})])
def test_accepts_lag_only_until_repair(tmp_path, repair_time, checks):
    run, history = create_valid_run()
    run["commit"].response["commit_point"] = format_time(18)
    run["fault"] = create_exchange(16, "fault", {"name": "pause"}, 0)
    run["repaired"] = create_exchange(repair_time, "repaired", None, 0)
    assert list_failed_checks(tmp_path, run, history) == checks


LATE_ENTRY = ["s", 14 * SECOND, 1000, 3.5]


@pytest.mark.parametrize(
    "export_second, entries, is_valid",
    [
        (16, [LATE_ENTRY], True),
        (14, [], True),
        (16, [], False),
        (16, [LATE_ENTRY] * 2, False),
        (16, [LATE_ENTRY, ["s", 11 * SECOND, 1000, 1.5]], False),
    ],
    ids=["listed", "earlier export", "lost", "repeated", "acknowledged"],
)
def test_checks_late_archive(tmp_path, export_second, entries, is_valid):
    run, history = create_valid_run()
    run["late"].response["refused"][0]["archived"] = True
    note = {"node": 0, "start": export_second * SECOND, "from": 0, "to": 14 * SECOND}
    run["export"] = create_exchange(17, "late_archive", note | {"entries": entries}, 0)
    expected = set() if is_valid else {"N5 late archive"}
    assert list_failed_checks(tmp_path, run, history) == expected


@pytest.mark.parametrize(
    "change_second, capacity, checks",
    [(6, "1", set()), (4, "1", {"P5 capacities"}), (6, "2", {"P5 capacities"})],
)
def test_checks_objects_above_their_capacity(tmp_path, change_second, capacity, checks):
    run, history = create_valid_run()
    state = {"part_count": 2, "parameters": {"capacity": 2}, "target_capacity": 1}
    run["other_object"].response["state"] |= state
    change = create_reading(change_second, capacity) | {"sensor": "b:capacity"}
    history.insert(0, change)
    run["verify"].response["reading_count"] = len(history)
    assert list_failed_checks(tmp_path, run, history) == checks


@pytest.mark.parametrize(
    "change_seconds, edit_second, resized_name, is_valid",
    [
        ([2, 6], 4, "b", True),
        ([2, 6], 4, "a", False),
        ([2, 6], 1, "b", False),
        ([2, 4], 3, "b", False),
        ([6], 7, "b", False),
        ([6], 12, "b", True),
    ],
    ids=["replaced", "other", "earlier", "admitted", "not replaced", "later"],
)
def test_edit_of_a_capacity_replaces_its_live_change(
    tmp_path, change_seconds, edit_second, resized_name, is_valid
):
    """The part of object b has arrived in second 5."""
    run, history = create_valid_run()
    state = {"part_count": 2, "parameters": {"capacity": 2}, "target_capacity": 1}
    run["other_object"].response["state"] |= state
    add_revisions(run, (edit_second, {"s": "a"}, "ab"))
    run[f"revision{edit_second}"].response["capacities"] = {resized_name: 8}
    changes = (create_reading(second, "1") for second in change_seconds)
    history[:0] = [change | {"sensor": "b:capacity"} for change in changes]
    run["verify"].response["reading_count"] = len(history)
    expected = set() if is_valid else {"P5 capacities"}
    assert list_failed_checks(tmp_path, run, history) == expected


@pytest.mark.parametrize(
    "ends, mark, is_valid",
    [
        ("deletion", {}, True),
        ("deletion", {"sequence": 2**32 - 2}, True),
        ("lapse", {}, True),
        ("stopped_feed", {}, True),
        ("", {}, False),
        ("other_deletion", {}, False),
        ("other_deletion upgraded", {}, False),
        ("silence", {}, False),
        ("deletion", {"time": 18 * SECOND}, False),
        ("deletion", {"time": 28 * SECOND}, False),
        ("lapse", {"time": 28 * SECOND}, False),
        ("stopped_feed", {"time": 18 * SECOND}, False),
        ("deletion", {"sensor": "other"}, False),
        ("stopped_feed", {"sensor": "other"}, False),
        ("deletion no_kpi", {}, False),
        ("deletion", {"value": 1}, False),
    ],
)
def test_accepts_outage_mark_only_at_the_end_of_its_hold(
    tmp_path, ends, mark, is_valid
):
    run, history = create_valid_run()
    ends = ends.split()
    kpi_sensors = [] if "no_kpi" in ends else ["s", "other"]
    run["kpi_sensors"] = create_exchange(0, "kpi_sensors", kpi_sensors, 0)
    run["accepted"].request["source"] = "plc"
    commit = {"commit_point": format_time(25)}
    run["later_commit"] = create_exchange(26, "/v1/commit", commit)
    for name, source in (("deletion", "plc"), ("other_deletion", "other")):
        if name in ends:
            run[name] = create_exchange(22, f"/v1/sources/{source}", "", 204)
            run[name].method = "DELETE"
    if "lapse" in ends or "silence" in ends:
        run["return"] = create_write(22, create_reading(11, 1.5), "duplicates")
        run["return"].request["source"] = "plc"
    if "upgraded" in ends:
        run["upgraded"] = create_exchange(12, "upgraded", None, 0)
    if "lapse" in ends:
        run["lapse"] = create_exchange(0, "lapsing_source", "plc", 0)
    if "stopped_feed" in ends:
        interval = {"start": 22 * SECOND, "end": 23 * SECOND}
        run["stopped_feed"] = create_exchange(23, "stopped_feed", interval, 0)
    history.append(create_reading(22, None, 2**32 - 1) | mark)
    run["verify"].response["reading_count"] = len(history)
    expected = set() if is_valid else {"P2 outage marks"}
    assert list_failed_checks(tmp_path, run, history) == expected


@pytest.mark.parametrize(
    "start_second, query_second, status, is_valid",
    [
        (13, 9, 410, True),
        (13, 14, 200, True),
        (16, 9, 410, False),
        (9, 9, 410, False),
        (13, 19, 410, False),
        (13, 9, 200, False),
    ],
    ids=["expired", "retained", "early start", "late start", "early 410", "late 200"],
)
def test_checks_retention(tmp_path, start_second, query_second, status, is_valid):
    run, history = create_valid_run()
    for second, start in ((17, 0), (20, 0), (23, start_second)):
        fields = {"retention": "10s", "history_start": format_time(start)}
        run[f"status{second}"].response |= fields
    run["expiry"] = create_exchange(22, "expired_before", 10 * SECOND, 0)
    path = f"/v1/map?at={query_second * SECOND}"
    run["query"] = create_exchange(24, path, {}, status)
    expected = set() if is_valid else {"Q3 retention"}
    assert list_failed_checks(tmp_path, run, history) == expected


@pytest.mark.parametrize("second, checks", [(24, set()), (21, {"I10 deletions"})])
def test_rejects_hold_of_deleted_source(tmp_path, second, checks):
    run, history = create_valid_run()
    run["deletion"] = create_exchange(second, "/v1/sources/transient-0", "", 204)
    run["deletion"].method = "DELETE"
    run["status23"].response["holding_sources"] = ["transient-0"]
    assert list_failed_checks(tmp_path, run, history) == checks


EVENTS = [
    {"cursor": "1", "type": "departed", "part": "p0"},
    {"cursor": "2", "type": "entered", "part": "p2"},
    {"cursor": "3", "type": "status", "status": "working"},
]


@pytest.mark.parametrize(
    "exported, followed, checks",
    [
        ([0, 1, 2], [0, 1], set()),
        ([0, 1, 2], [0, 2], {"N4 event order"}),
        ([0, 1, 2], [0, 0, 1], {"N4 event order"}),
        ([0, 1], [0, 1], {"N4 event states"}),
        ([1, 2], [1, 2], {"N4 event states"}),
        ([0, 1, 1, 2], [0], {"N4 event states"}),
    ],
    ids=["valid", "gap", "repeat", "no status", "no departure", "second entry"],
)
def test_checks_events(tmp_path, exported, followed, checks):
    run, history = create_valid_run()
    first = run["first_state"] = create_object_answer(31, "b", 1, "p0")
    first.path = f"/v1/objects/b?at={9 * SECOND}"
    first.response["time"] = format_time(9)
    first.response["state"]["status"] = "blocked"
    events = [event | {"object": "b", "time": format_time(10)} for event in EVENTS]
    note = {"from": 9 * SECOND, "events": [events[index] for index in exported]}
    run["export"] = create_exchange(31, "event_export", note, 0)
    note = {"consumer": "c", "events": [events[index] for index in followed]}
    run["feed_lines"] = create_exchange(31, "followed_events", note, 0)
    run["feed_lines"].response["end"] = 31 * SECOND
    assert list_failed_checks(tmp_path, run, history) == checks


@pytest.mark.parametrize("check", ["N6 trends", "N7 precision", "N8 inventories"])
@pytest.mark.parametrize("actual", [1, 2])
def test_checks_comparisons(tmp_path, check, actual):
    run, history = create_valid_run()
    note = {"subject": "a query", "expected": 1, "actual": actual}
    run["comparison"] = create_exchange(31, check, note, 0)
    checks = set() if actual == 1 else {check}
    assert list_failed_checks(tmp_path, run, history) == checks


@pytest.mark.parametrize(
    "is_revoked, status, what_if_count, checks",
    [
        (True, 401, 2, set()),
        (True, 204, 2, {"N9 revocations", "N9 audit log"}),
        (False, 204, 2, {"N9 audit log"}),
        (False, 503, 1, {"N9 audit log"}),
    ],
)
def test_checks_access(tmp_path, is_revoked, status, what_if_count, checks):
    run, history = create_valid_run()
    use = {"token": "t", "method": "DELETE", "path": "/v1/sources/a"}
    use |= {"is_revoked": is_revoked, "status": status}
    run["use"] = create_exchange(30, "token_use", use, 0)
    entries = [["admin", "POST", "/v1/scenarios"]] * what_if_count
    run["log"] = create_exchange(40, "audit_log", entries, 0)
    assert list_failed_checks(tmp_path, run, history) == checks
