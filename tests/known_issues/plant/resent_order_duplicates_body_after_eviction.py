"""A resent order builds its body again after 5,000 later orders have started.

The whole plan is sent again after one new order. Its bodies are still in the plant, so
two parts have one ID. --control sends 4,000 orders instead of 5,100.
"""

from local_cluster import wait_until
from plant_support import IS_CONTROL, run_check, start_cluster

ORDER_COUNT = 4000 if IS_CONTROL else 5100
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["store"]},
        {"name": "store", "type": "buffer", "capacity": 1, "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "1h", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
}


def check_unique_ids():
    orders = [{"id": f"VIN{index}", "sequence": index} for index in range(ORDER_COUNT)]
    plans = [orders, [{"id": "NEXT", "sequence": ORDER_COUNT}], orders]
    with start_cluster(PLANT, node_count=1) as cluster:
        for index, plan in enumerate(plans, 1):
            capacity = ORDER_COUNT + 10 * index
            wait_until(
                lambda: cluster.send_until_decided(
                    "POST", "/v1/orders", {"orders": plan}
                ).status
                == 200
            )
            cluster.apply_changes({"object": "store", "set": {"capacity": capacity}})
            wait_until(lambda: cluster.get_totals()["present"] >= capacity)
        part_ids = [part["id"] for part in cluster.get_state("store")["parts"]]
    duplicate_count = len(part_ids) - len(set(part_ids))
    return duplicate_count == 0, "0 duplicate body IDs", duplicate_count


run_check(check_unique_ids)
