"""A transfer whose parts are all in transit has the status starved.

--control uses a conveyor with the same capacity and travel_time.
"""

import model_support as support
from local_cluster import wait_until
from model_support import create_object


def check_promise() -> tuple[bool, str]:
    link_type = "conveyor" if support.IS_CONTROL else "transfer"
    plant = support.create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "link", cycle_time="1s"),
        create_object("link", link_type, "sink", capacity=30, travel_time="5m"),
        create_object("sink", "sink"),
    )
    with support.start_cluster(plant, node_count=1) as cluster:
        wait_until(lambda: cluster.get_json("/v1/summary")["parts"]["present"] > 1)
        status = cluster.get_json("/v1/objects/link")["state"]["status"]
    return status == "working", f"expected status=working, actual {status}"


support.run_case(check_promise)
