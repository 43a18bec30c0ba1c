"""Node 3 is replaced, and its former machine starts at the same time as the
replacement.
"""
import time

from identity_support import (
    IS_CONTROL,
    Cluster,
    create_line_plant,
    log_message,
    run_case,
)


def check(directory):
    with Cluster(directory, create_line_plant()) as cluster:
        cluster.create_cluster()
        cluster.kill_nodes(3)
        time.sleep(2)
        machine = cluster.replace_node(3)
        if not IS_CONTROL:
            cluster.start_nodes(3)
        time.sleep(10)
        samples = [
            time.sleep(0.5) or cluster.try_request(machine, "GET", "/readyz").status
            for _ in range(40)
        ]
        log_message(
            f"ready in {samples.count(200)} of 40 samples;"
            f" {cluster.get_json('/v1/status')['warnings']}"
        )
        return True, samples.count(200) > 30


run_case(check)
