"""A request that was in progress at the DELETE of its source restores the hold.

The request has over 4,096 readings, or with --sealed 257 retried readings of a sealed
segment, and waits for a paused primary while the source is deleted. With --control, it
has neither.
"""
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from identity_support import (
    IS_CONTROL,
    SECOND,
    Cluster,
    create_line_plant,
    log_message,
    run_case,
)


def check_hold(directory):
    with Cluster(
        directory,
        create_line_plant(),
        settings={"failure_timeout": "3s", "segment_duration": "1s"},
    ) as cluster:
        cluster.create_cluster()
        first = {"sensor": "weld4.current", "time": time.time_ns(), "value": 1}
        cluster.request_json("POST", "/v1/readings", {"readings": [first]})
        cluster.wait_for_commit(time.time_ns() + 3 * SECOND)
        cluster.request_json(
            "POST",
            "/v1/readings",
            {"source": "gateway", "watermark": time.time_ns(), "readings": []},
            1,
        )
        now, is_sealed = time.time_ns(), "--sealed" in sys.argv
        readings = [
            first | {"time": now + x}
            for x in range(10 if IS_CONTROL or is_sealed else 5000)
        ] + [first] * 257 * is_sealed
        with ThreadPoolExecutor() as executor:
            with cluster.pause_node(4):
                write = executor.submit(
                    cluster.try_request,
                    1,
                    "POST",
                    "/v1/readings",
                    {
                        "source": "gateway",
                        "watermark": time.time_ns(),
                        "readings": readings,
                    },
                )
                time.sleep(0.3)
                delete = executor.submit(
                    cluster.try_request, 2, "DELETE", "/v1/sources/gateway"
                )
                time.sleep(0.3)
            log_message(
                f"write_status={write.result().status} "
                f"delete_status={delete.result().status}"
            )
            assert delete.result().status == 204
        time.sleep(1)
        return [], [
            x["name"] for x in cluster.get_json("/v1/status")["sources"] if x["holding"]
        ]


run_case(check_hold)
