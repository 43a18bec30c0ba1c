"""The trace of a generated ID that a reader has replaced."""

from end_to_end.known_issues.plants import (
    commit_request,
    create_buffer,
    create_line,
    create_plant,
    create_station,
    list_part_ids,
)
from local_cluster import wait_until
from support.api_contract import SECOND, ApiClient
from support.dashboard_support import commit_readings


def test_simultaneous_readers_rename_their_own_parts(start_cluster):
    objects = [
        entry
        for prefix in "ab"
        for entry in create_line(
            create_station(f"{prefix}-frame", "1ms"),
            create_station(f"{prefix}-weld", "1ms"),
            prefix=prefix,
        )
    ]
    plant = create_plant(objects, "a-weld.body_id", "b-weld.body_id")
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    # The first readings close the gates, so that the next parts wait.
    time = commit_readings(api, {"a-weld.body_id": "A1", "b-weld.body_id": "B1"})
    api.cluster.wait_for_commit(time + SECOND)
    (first,) = wait_until(lambda: list_part_ids(api, "a-frame"))
    (second,) = wait_until(lambda: list_part_ids(api, "b-frame"))

    time = commit_readings(api, {"a-weld.body_id": "A2", "b-weld.body_id": "B2"})
    api.cluster.wait_for_commit(time + SECOND)

    assert api.get_json(f"/v1/parts/{first}")["renamed_to"] == "A2"
    assert api.get_json(f"/v1/parts/{second}")["renamed_to"] == "B2"
    shipped = api.get_json("/v1/parts/P0-0")
    assert not shipped["present"] and "renamed_to" not in shipped


def test_withdrawn_parts_do_not_name_an_adopted_body(start_cluster):
    line = create_line(create_buffer("store", 5), create_station("weld", "100h"))
    plant = create_plant(line, "weld.body_id")
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    ids = wait_until(lambda: list_part_ids(api, "store"))

    commit_request(api, "/v1/inventory", {"objects": {"store": ["VIN1"]}})

    for part_id in ids:
        trace = api.get_json(f"/v1/parts/{part_id}")
        assert not trace["present"] and "renamed_to" not in trace
