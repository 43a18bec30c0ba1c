"""An order builds a second body with an ID that a removed reader has supplied.

The source's reader supplies VIN1, an edit removes the reader, and the order VIN1
arrives while that body is in the plant. --control keeps the reader.
"""

from plant_support import IS_CONTROL, run_check, start_cluster

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "interval": "1s", "next": ["belt"]},
        {"name": "belt", "type": "conveyor", "next": ["out"]}
        | {"capacity": 200, "travel_time": "10m"},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "in.body", "object": "in", "kind": "body_id"}],
}


def check_body_count():
    with start_cluster(PLANT, node_count=1) as cluster:
        cluster.wait_for_commit(cluster.send_reading("in.body", "VIN1", delay=5))
        if not IS_CONTROL:
            cluster.apply_plant({**PLANT, "sensors": []})
        order_time = cluster.submit_orders([{"id": "VIN1", "sequence": 1}])
        cluster.wait_for_commit(order_time + 3 * 10**9)
        part_ids = [part["id"] for part in cluster.get_state("belt")["parts"]]
    body_count = part_ids.count("VIN1")
    return body_count == 1, "1 body with id=VIN1", body_count


run_check(check_body_count)
