"""Open bugs of edits, corrections and queries."""

import json

from end_to_end.known_issues.plants import (
    commit_request,
    create_buffer,
    create_line,
    create_plant,
    create_station,
    get_start_time,
    list_part_ids,
)
from support.api_contract import MILLISECOND, SECOND
from support.known_issues import check_promise, expected_failure


# Known issue: A second exchange of the same two names is ignored.
@expected_failure
def test_names_can_be_exchanged_twice(start_api):
    def create_revision(first, second, is_renamed):
        conveyor = {"type": "conveyor", "capacity": 1, "travel_time": "1h"}
        exchanged = [
            conveyor | {"name": name} | ({"renamed_from": other} if is_renamed else {})
            for name, other in ((first, second), (second, first))
        ]
        return create_plant(create_line(conveyor | {"name": "entry"}, *exchanged))

    api = start_api(create_revision("a", "b", False))
    commit_request(api, "/v1/inventory", {"objects": {"a": ["ONE"], "b": ["TWO"]}})
    commit_request(api, "/v1/plant", create_revision("b", "a", True))
    assert list_part_ids(api, "b") == ["ONE"]
    response = api.send_request("POST", "/v1/plant", create_revision("b", "a", False))
    assert response.status == 200, response.body

    commit_request(api, "/v1/plant", create_revision("a", "b", True))

    part_ids = list_part_ids(api, "a")
    check_promise(part_ids == ["ONE"], part_ids)


def list_departures(api, **query):
    response = api.send_request("GET", "/v1/events", types="departed", **query)
    events = map(json.loads, response.body.splitlines())
    return [event for event in events if event["type"] == "departed"]


# Known issue: Beyond 16 areas in a loop, an area counts a body at each exit.
@expected_failure
def test_each_of_20_looped_areas_counts_a_body_once(start_api):
    names = [f"booth-{index}" for index in range(20)]
    split = {"next": names, "routing": "percentage", "shares": dict.fromkeys(names, 1)}
    inspection = {"type": "inspection", "rework_rate": 0.8, "rework": "repair"}
    objects = [
        {"name": "in", "type": "source", "interval": "1s", "next": ["queue"]},
        create_buffer("queue", 500) | split,
        *(create_station(name, "5ms", area=name, next=["check"]) for name in names),
        create_station("check", "5ms", next=["out"]) | inspection,
        create_buffer("repair", 500) | {"next": ["queue"]},
        {"name": "out", "type": "sink"},
    ]
    api = start_api(create_plant(objects), "--initial-downtime=5m", "--seed=1")
    start = get_start_time(api)
    interval = {"from_": start, "to": start + 200 * SECOND + 900 * MILLISECOND}
    api.cluster.wait_for_commit(interval["to"])

    areas = api.get_json("/v1/kpis", **interval)["areas"]

    exits = {(x["object"], x["part"]) for x in list_departures(api, **interval)}
    for name in names:
        body_count = sum(object_name == name for object_name, _ in exits)
        job_count = areas[name]["job_count"]
        assert 0 < body_count <= job_count
        check_promise(job_count == body_count, f"{name=} {job_count=} {body_count=}")


# Known issue: A shipped body with a generated ID counts as a further job if it returns.
@expected_failure
def test_returned_body_with_a_generated_id_is_one_job(start_api):
    line = create_line(create_station("weld", "500ms", initial_parts=1))
    line[0]["interval"] = "9h"
    api = start_api(create_plant(line), "--initial-downtime=10s")
    api.cluster.wait_for_commit(get_start_time(api) + 10 * SECOND)
    (body_id,) = {event["part"] for event in list_departures(api, object="out")}
    move = {"changes": [{"part": body_id, "move_to": "weld"}]}
    api.cluster.wait_for_commit(commit_request(api, "/v1/changes", move) + SECOND)

    job_count = api.get_json("/v1/kpis")["plant"]["job_count"]

    check_promise(job_count == 1, job_count)
