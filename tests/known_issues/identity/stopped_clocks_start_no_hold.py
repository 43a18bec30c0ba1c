"""A node acknowledges a first watermark without a hold after all its clocks stopped.

A hypervisor may stop them while it pauses a machine. By the node's time, the watermark
is then beyond max_ahead. --control pauses the node while its clocks run.
"""
import json
import time

from identity_support import IS_CONTROL, create_line_plant, run_case

from local_cluster import LocalCluster, run_twinwarp
from support.suspended_clock import CLUSTER_OPTIONS, send_watermark_after_suspension

CLOCK_IDS = [time.CLOCK_REALTIME, time.CLOCK_MONOTONIC, time.CLOCK_BOOTTIME]


def check_hold(directory):
    plant_path = directory / "plant.json"
    plant_path.write_text(json.dumps(create_line_plant()))
    with LocalCluster(directory / "cluster", plant_path, *CLUSTER_OPTIONS) as cluster:
        stopped_clock_ids = [] if IS_CONTROL else CLOCK_IDS
        status = send_watermark_after_suspension(cluster, stopped_clock_ids).status
        assert status in (200, 503), f"status={status}"
        run_twinwarp("cluster", "wait", "--url", cluster.url)
        sources = cluster.get_json("/v1/status")["sources"]
        is_hold_missing = status == 200 and not any(x["holding"] for x in sources)
        return {"hold_missing": False}, {"hold_missing": is_hold_missing}


run_case(check_hold)
