"""Sending the whole plan again rebuilds the orders before a source's last 5,000.

--control has fewer orders.
"""

from local_cluster import parse_time
from model_support import (
    IS_CONTROL,
    SECOND,
    create_single_station_plant,
    run_case,
    start_cluster,
)

CYCLE_TIME = 2_000_000
ADDED_COUNT = 200


def check_promise() -> tuple[bool, str]:
    count = 4000 if IS_CONTROL else 5500
    orders = [{"id": f"VIN{n}", "sequence": n} for n in range(count + ADDED_COUNT)]
    plant = create_single_station_plant(cycle_time="2ms")
    options = ("--forecast-horizon=0s", "--lateness=3s")
    with start_cluster(plant, *options, node_count=1) as cluster:
        for plan, new_count in (
            (orders[:count], count),
            (orders[count:], ADDED_COUNT),
            (orders, 0),
        ):
            body = {"orders": plan}
            response = cluster.send_until_decided("POST", "/v1/orders", body)
            assert response.status == 200, response.body
            time = parse_time(response.json["time"])
            end_time = time + new_count * CYCLE_TIME + SECOND // 10
            cluster.wait_for_commit(end_time)
        listed = cluster.get_json(f"/v1/orders?at={end_time}")["orders"]
    rebuilt_count = sum(
        order["status"] != "started" or parse_time(order["start_time"]) >= time
        for order in listed
    )
    return rebuilt_count == 0, f"expected no rebuilt order; actual {rebuilt_count}"


run_case(check_promise)
