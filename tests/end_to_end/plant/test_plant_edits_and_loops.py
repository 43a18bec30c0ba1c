"""Repeated renames, and more areas in a loop than a body has exit marks."""

from end_to_end.known_issues.plants import (
    commit_request,
    create_buffer,
    create_line,
    create_plant,
    create_station,
    get_start_time,
    list_departures,
    list_part_ids,
)
from support.api_contract import MILLISECOND, SECOND, ApiClient


def test_names_can_be_exchanged_twice(start_cluster):
    def create_revision(first, second, is_renamed):
        conveyor = {"type": "conveyor", "capacity": 1, "travel_time": "1h"}
        exchanged = [
            conveyor | {"name": name} | ({"renamed_from": other} if is_renamed else {})
            for name, other in ((first, second), (second, first))
        ]
        return create_plant(create_line(conveyor | {"name": "entry"}, *exchanged))

    api = ApiClient(start_cluster(plant=create_revision("a", "b", False), node_count=1))
    commit_request(api, "/v1/inventory", {"objects": {"a": ["ONE"], "b": ["TWO"]}})
    commit_request(api, "/v1/plant", create_revision("b", "a", True))
    assert list_part_ids(api, "b") == ["ONE"]
    response = api.send_request("POST", "/v1/plant", create_revision("b", "a", False))
    assert response.status == 200, response.body

    commit_request(api, "/v1/plant", create_revision("a", "b", True))

    assert list_part_ids(api, "a") == ["ONE"]


def test_each_of_20_looped_areas_counts_a_body_once(start_cluster):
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
    options = ("--forecast-horizon=0s", "--initial-downtime=5m", "--seed=1")
    api = ApiClient(start_cluster(*options, plant=create_plant(objects), node_count=1))
    start = get_start_time(api)
    interval = {"from_": start, "to": start + 200 * SECOND + 900 * MILLISECOND}
    api.cluster.wait_for_commit(interval["to"])

    areas = api.get_json("/v1/kpis", **interval)["areas"]

    exits = {(x["object"], x["part"]) for x in list_departures(api, **interval)}
    for name in names:
        body_count = sum(object_name == name for object_name, _ in exits)
        assert 0 < body_count == areas[name]["job_count"], name


def test_returned_body_with_a_generated_id_is_one_job(start_cluster):
    line = create_line(create_station("weld", "500ms", initial_parts=1))
    line[0]["interval"] = "9h"
    plant = create_plant(line)
    api = ApiClient(start_cluster("--initial-downtime=10s", plant=plant, node_count=1))
    api.cluster.wait_for_commit(get_start_time(api) + 10 * SECOND)
    (body_id,) = {event["part"] for event in list_departures(api, object="out")}
    move = {"changes": [{"part": body_id, "move_to": "weld"}]}
    api.cluster.wait_for_commit(commit_request(api, "/v1/changes", move) + SECOND)

    job_count = api.get_json("/v1/kpis")["plant"]["job_count"]

    assert job_count == 1
