"""No what-if is accepted while the scheduler's disk is frozen during a source's hold.

With --control, no source holds the commit point.
"""

import time

from harness.disk import LoopDisk
from identity_support import IS_CONTROL, SECOND, Cluster, create_line_plant, run_case

# The last control node. If another node is the scheduler, the promise holds.
SCHEDULER_NODE = 4


def try_submission(cluster):
    """Returns whether a what-if is accepted before the timeout."""
    try:
        response = cluster.send_until_decided(
            "POST", "/v1/scenarios", {"horizon": "1m"}, timeout=15
        )
    except TimeoutError:
        return False
    assert response.status == 202, response.body
    return True


def check_submission(directory):
    cluster = Cluster(directory, create_line_plant(2), settings={"max_hold": "10m"})
    data_directory = cluster.get_data_directory(SCHEDULER_NODE)
    data_directory.mkdir()
    disk = LoopDisk(directory / "disk.img", data_directory, 1 << 30)
    try:
        with cluster:
            cluster.create_cluster()
            watermark = time.time_ns() + SECOND
            if not IS_CONTROL:
                body = {"source": "plc", "watermark": watermark, "readings": []}
                cluster.request_json("POST", "/v1/readings", body)
            cluster.wait_for_commit(watermark)
            # A pending write would reveal the frozen disk.
            time.sleep(1)
            with disk.freeze_disk():
                return {"is_accepted": True}, {"is_accepted": try_submission(cluster)}
    finally:
        disk.unmount()


run_case(check_submission)
