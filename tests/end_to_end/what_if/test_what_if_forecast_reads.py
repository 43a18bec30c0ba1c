"""Predicted exits from the rolling forecast."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from ingest_support import get_future_time
from local_cluster import parse_time, wait_until
from support.api_contract import SECOND

pytestmark = pytest.mark.idle_cores

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "interval": "60s", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "50s", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
}


def create_part_path(part_id):
    instant = get_future_time(7 * 3600 * SECOND)
    return f"/v1/parts/{part_id}?consistency=speculative&at={instant}"


def test_ordered_body_has_a_predicted_exit(start_cluster):
    node = start_cluster(plant=PLANT, node_count=1)
    orders = [{"id": f"VIN{index}", "sequence": index} for index in range(40)]
    response = node.send_until_decided("POST", "/v1/orders", {"orders": orders})
    order_time = parse_time(response.json["time"])
    wait_until(
        lambda: parse_time(node.get_json("/v1/forecast")["commit_point"]) >= order_time
    )
    trace = node.get_json(create_part_path("VIN20"))
    assert trace["exit_predicted"]
    assert trace["locations"][0]["object"] == "weld"
    # The orders replace this ID.
    assert node.send_until_decided("GET", create_part_path("P0-20")).status == 404


def test_predicted_exit_outlasts_forecast_renewal(start_cluster):
    node = start_cluster(plant=PLANT, node_count=1)
    path = create_part_path("P0-100")
    fork_times = {node.get_json(path)["commit_point"]}

    def send_changes():
        for seconds in range(30, 36):
            body = {
                "changes": [{"object": "weld", "set": {"cycle_time": f"{seconds}s"}}]
            }
            response = node.send_until_decided("POST", "/v1/changes", body)
            node.wait_for_commit(parse_time(response.json["time"]))

    def read_exit():
        response = node.send_request("GET", path)
        assert b"was replaced" not in response.body
        if response.status != 503:
            assert response.json["exit_predicted"]
            fork_times.add(response.json["commit_point"])
        return changes.done() and len(fork_times) > 1

    with ThreadPoolExecutor() as executor:
        changes = executor.submit(send_changes)
        wait_until(read_exit)
        changes.result()


def test_present_body_that_the_forecast_lacks_has_not_left(start_cluster):
    plant = {
        "format": 1,
        "objects": [
            {"name": "in", "type": "source", "interval": "400ms", "next": ["belt"]},
            {
                "name": "belt",
                "type": "conveyor",
                "capacity": 2000,
                "travel_time": "10m",
                "next": ["out"],
            },
            {"name": "out", "type": "sink"},
        ],
        "sensors": [{"name": "reader", "object": "out", "kind": "body_id"}],
    }
    node = start_cluster(plant=plant, node_count=1)
    orders = [{"id": f"VIN{index}", "sequence": index} for index in range(500)]
    response = node.send_until_decided("POST", "/v1/orders", {"orders": orders})
    order_time = parse_time(response.json["time"])
    wait_until(
        lambda: parse_time(node.get_json("/v1/forecast")["commit_point"]) >= order_time
    )
    start_time = node.get_commit_point()
    node.wait_for_commit(start_time + 2 * SECOND)
    parts = node.get_json("/v1/objects/belt")["state"]["parts"]
    serial_number = max(int(part["id"].removeprefix("P0-")) for part in parts)
    response = node.send_request("GET", create_part_path(f"P0-{serial_number}"))
    # A renewed forecast has the body.
    if response.status != 503:
        assert parse_time(response.json["last_seen"]) > start_time + 600 * SECOND
