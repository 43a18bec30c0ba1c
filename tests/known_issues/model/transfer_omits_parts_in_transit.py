"""The state of a transfer does not list its parts in transit.

--control has a conveyor instead.
"""

from model_support import IS_CONTROL, create_object, create_plant, run_case
from model_support import start_cluster

from local_cluster import wait_until


def check_promise() -> tuple[bool, str]:
    object_type = "conveyor" if IS_CONTROL else "transfer"
    plant = create_plant(
        create_object("source", "source", "link", interval="100ms"),
        create_object("link", object_type, "sink", capacity=5, travel_time="1h"),
        create_object("sink", "sink"),
    )
    with start_cluster(plant, node_count=1) as cluster:
        wait_until(lambda: cluster.get_json("/v1/summary")["parts"]["present"] == 5)
        actual = cluster.get_json("/v1/objects/link")["state"]["part_count"]
    return actual == 5, f"expected part_count=5; actual {actual}"


run_case(check_promise)
