"""GET /v1/parts/ID denies the body of a started order before its first reader.

GET /v1/orders lists the order as started, and its body is on the conveyor. --control
removes the reader from the plant.
"""

from local_cluster import wait_until
from plant_support import IS_CONTROL, run_check, start_cluster

READER = {"name": "booth.body", "object": "booth", "kind": "body_id"}
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "interval": "500ms", "next": ["belt"]},
        {"name": "belt", "type": "conveyor", "next": ["booth"]}
        | {"capacity": 500, "travel_time": "10m"},
        {"name": "booth", "type": "station", "cycle_time": "1s", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [] if IS_CONTROL else [READER],
}


def check_body_location():
    with start_cluster(PLANT, node_count=1) as cluster:
        cluster.submit_orders([{"id": "VIN1", "sequence": 1}])
        wait_until(
            lambda: cluster.get_json("/v1/orders")["orders"][0]["status"] == "started"
        )
        response = cluster.send_until_decided("GET", "/v1/parts/VIN1")
    actual = f"HTTP {response.status}, error={response.json.get('error')}"
    return response.status == 200, "HTTP 200", actual


run_check(check_body_location)
