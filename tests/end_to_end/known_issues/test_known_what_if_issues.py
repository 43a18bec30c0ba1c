"""Open bugs of what-ifs and their scheduler."""

import time

import pytest

from end_to_end.api import test_sustainability
from end_to_end.known_issues.plants import (
    commit_request,
    create_line,
    create_parallel_lines,
    create_plant,
    create_station,
    get_start_time,
)
from local_cluster import REPOSITORY, parse_time
from support.api_contract import SECOND
from support.known_issues import check_promise, expected_failure
from support.what_if_support import run_scenario

pytestmark = pytest.mark.idle_cores

HOUR = 3600 * SECOND
WELD_PLANT = create_plant(create_line(create_station("weld", "60s")))


# Known issue: An order that ships on time can count as late.
@expected_failure
def test_order_on_a_parallel_line_ships_on_time(start_api):
    api = start_api(create_parallel_lines(2, "10m"))
    order = {"id": "VIN1", "sequence": 1, "source": "0-in"}
    order["due"] = time.time_ns() + 2 * HOUR
    commit_request(api, "/v1/orders", {"orders": [order]})
    commit_request(api, "/v1/inventory", {"objects": {"s1": ["VIN1"]}})

    result = run_scenario(api, at="now", horizon="3h")["result"]

    (order,) = result["orders"]
    check_promise(order["on_time_probability"] == 1, order)


# Known issue: An order that ships on time can count as late.
@expected_failure
def test_order_that_ships_before_it_gets_its_due_time_is_on_time(start_api):
    api = start_api(WELD_PLANT)
    orders = [{"id": f"VIN{index}", "sequence": index} for index in range(20)]
    due = commit_request(api, "/v1/orders", {"orders": orders}) + HOUR
    change = {"orders": [order | {"due": due} for order in orders], "after": "10m"}

    result = run_scenario(api, at="now", horizon="2h", changes=[change])["result"]

    assert result["orders"]
    check_promise(result["late_order_count"] == 0, result["orders"])


# Known issue: A what-if with `precision` can differ from one with its `replications`.
@expected_failure
def test_precision_equals_its_number_of_replications(start_api):
    plant = REPOSITORY / "examples/repair-crews.json"
    api = start_api(plant, "--initial-downtime=6h", "--seed=1")
    fork_time = get_start_time(api) + 5 * HOUR
    api.cluster.wait_for_commit(fork_time)
    change = {"object": "weld", "stop_for": "60m", "after": "50m"}
    request = {"at": fork_time, "horizon": "2h", "baseline": True, "changes": [change]}
    for seed in range(0, 12000, 100):
        precision = {"kpi": "job_count", "half_width": 7}
        result = run_scenario(api, seed=seed, precision=precision, **request)["result"]
        count = result["replication_count"]
        expected = run_scenario(api, seed=seed, replications=count, **request)["result"]
        check_promise(result == expected, f"{seed=}")


# Known issue: A what-if's edited plant can exceed the event rate limit.
@expected_failure
def test_edited_plant_is_checked_with_the_live_changes(start_api):
    api = start_api(test_sustainability.create_plant())
    response = test_sustainability.set_parameters(
        api.cluster, "edited-0", travel_time="1ms"
    )
    api.cluster.wait_for_commit(parse_time(response.json["time"]))
    plant = test_sustainability.create_plant("edited-1", travel_time="1ms")
    assert api.send_request("POST", "/v1/plant", plant, dry_run="true").status == 400

    request = {"at": "now", "horizon": "1s", "plant": plant}
    response = api.send_request("POST", "/v1/scenarios", request)

    assert response.status in (202, 400), response.body
    check_promise(response.status == 400, response.status)
