"""Edits and live changes are checked with the parameters that will be in effect."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import parse_time, wait_until
from support.api_contract import check_error

LINE_NAMES = ("restored", "edited", "sequential", "concurrent")


def create_line(name):
    """The line is sustainable while either of its conveyors is slow."""
    conveyor = {"type": "conveyor", "capacity": 10, "travel_time": "1m"}
    return [
        {"name": f"{name}-in", "type": "source", "next": [f"{name}-0"]},
        {"name": f"{name}-0", "next": [f"{name}-1"], **conveyor},
        {"name": f"{name}-1", "next": [f"{name}-out"], **conveyor},
        {"name": f"{name}-out", "type": "sink"},
    ]


def create_plant(edited_name=None, **fields):
    objects = {
        entry["name"]: entry for name in LINE_NAMES for entry in create_line(name)
    }
    objects["restored-0"]["travel_time"] = "1ms"
    if edited_name:
        objects[edited_name] |= fields
    return {"format": 1, "objects": list(objects.values())}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--forecast-horizon=0s", plant=create_plant())


def post_until_decided(cluster, path, body, node=0):
    def try_request():
        response = cluster.send_request("POST", path, body, node=node)
        return response if response.status != 503 else None

    return wait_until(try_request)


def set_parameters(cluster, name, node=0, after="0s", **values):
    body = {"changes": [{"object": name, "after": after, "set": values}]}
    return post_until_decided(cluster, "/v1/changes", body, node)


def test_return_to_the_value_of_the_plant_file_is_checked(cluster):
    assert set_parameters(cluster, "restored-0", travel_time="1m").status == 200
    response = set_parameters(cluster, "restored-1", travel_time="1ms")
    cluster.wait_for_commit(parse_time(response.json["time"]))

    assert set_parameters(cluster, "restored-0", travel_time="1ms").status == 400


def test_edit_is_checked_with_pending_and_committed_changes(cluster):
    edited = create_plant("edited-1", travel_time="1ms")
    path = "/v1/plant?dry_run=true"
    assert post_until_decided(cluster, path, edited).status == 200
    response = set_parameters(cluster, "edited-0", node=1, travel_time="1ms")

    assert post_until_decided(cluster, path, edited).status == 400
    cluster.wait_for_commit(parse_time(response.json["time"]))
    assert post_until_decided(cluster, path, edited).status == 400


def test_change_is_checked_with_a_later_one_of_another_node(cluster):
    assert (
        set_parameters(cluster, "sequential-0", 1, "50s", travel_time="1ms").status
        == 200
    )
    assert (
        set_parameters(cluster, "sequential-1", 2, "40s", travel_time="1ms").status
        == 400
    )


def test_only_one_of_two_concurrent_changes_is_accepted(cluster):
    def accelerate_conveyor(node):
        return set_parameters(
            cluster, f"concurrent-{node}", node, "50s", travel_time="1ms"
        ).status

    with ThreadPoolExecutor() as pool:
        assert sorted(pool.map(accelerate_conveyor, range(2))) == [200, 400]


def test_capacity_behind_an_unlimited_source_is_limited(cluster):
    response = set_parameters(cluster, "edited-0", after="50s", capacity=1_000_000)

    assert response.status == 400
    assert b"200000 parts in zero time" in response.body


@pytest.mark.parametrize("thread_count", [1, 2], ids=["sequential", "concurrent"])
def test_only_one_of_an_edit_and_a_change_is_accepted(start_cluster, thread_count):
    cluster = start_cluster(
        "--forecast-horizon=0s", "--max-hold=5m", plant=create_plant()
    )
    hold = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
    assert post_until_decided(cluster, "/v1/readings", hold).status == 200
    edited = create_plant("edited-1", travel_time="1ms")
    # The hold keeps this time open, and the edit's switch follows it.
    change = {
        "time": time.time_ns(),
        "changes": [{"object": "edited-0", "set": {"travel_time": "1ms"}}],
    }
    with ThreadPoolExecutor(thread_count) as pool:
        responses = [
            pool.submit(post_until_decided, cluster, "/v1/plant", edited, 1),
            pool.submit(post_until_decided, cluster, "/v1/changes", change, 2),
        ]
    assert sorted(x.result().status for x in responses) == [200, 400]


def test_uncommitted_change_is_checked_after_a_restart(start_cluster):
    cluster = start_cluster("--forecast-horizon=0s", plant=create_plant())
    assert (
        set_parameters(cluster, "edited-0", 1, "50s", travel_time="1ms").status == 200
    )
    cluster.stop()
    cluster.start()

    assert (
        set_parameters(cluster, "edited-1", 2, "50s", travel_time="1ms").status == 400
    )


def test_change_that_is_too_fast_for_the_planned_orders_is_refused(start_cluster):
    objects = create_line("line")
    objects[0]["interval"] = "1s"
    objects[1]["travel_time"] = objects[2]["travel_time"] = "1ms"
    plant = {"format": 1, "objects": objects}
    cluster = start_cluster("--forecast-horizon=0s", plant=plant, node_count=1)
    for first in (0, 10_000):
        orders = [
            {"id": f"V{index}", "sequence": index}
            for index in range(first, first + 10_000)
        ]
        response = post_until_decided(cluster, "/v1/orders", {"orders": orders})
    cluster.wait_for_commit(parse_time(response.json["time"]))

    refusal = set_parameters(cluster, "line-in", interval="5ms")

    check_error(refusal, 400, "invalid", "sustains 10000 planned orders")
    assert set_parameters(cluster, "line-in", interval="100ms").status == 200


def test_edited_plant_of_a_what_if_is_checked_with_the_live_changes(start_cluster):
    cluster = start_cluster(plant=create_plant(), node_count=1)
    change = set_parameters(cluster, "edited-0", travel_time="1ms")
    time_ns = parse_time(change.json["time"])
    cluster.wait_for_commit(time_ns)
    request = {"horizon": "1s", "plant": create_plant("edited-1", travel_time="1ms")}

    response = post_until_decided(cluster, "/v1/scenarios", request)

    check_error(response, 400, "invalid", "events/s")
    request["at"] = time_ns - 1
    assert post_until_decided(cluster, "/v1/scenarios", request).status == 202
