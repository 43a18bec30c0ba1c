"""One old segment without an intact copy stops commit, or a drain, for good.

Segment 0 of LP 0 is damaged on its three replicas. "All else keeps working." By
default, a holding source's batch has one reading with a time in that segment, such as
the last change of a state that a gateway sends when it connects. It repeats the batch
after each 503. With --drain, node 3, which has no replica of LP 0, is drained instead.
With --control, only two copies are damaged.
"""

import struct
import sys
import time

from identity_support import (
    IS_CONTROL,
    SECOND,
    Cluster,
    create_line_plant,
    log_message,
    run_case,
)
from local_cluster import parse_time


def damage_first_segment(cluster, node):
    path = min((cluster.get_data_directory(node) / "database/segments/0").iterdir())
    with path.open("r+b") as file:
        offset, size = struct.unpack("<2Q", file.read(16))
        file.seek(offset + size // 2)
        file.write(b"damaged!")


def check_progress(directory):
    with Cluster(
        directory,
        create_line_plant(),
        settings={"segment_duration": "2s", "max_hold": "2s"},
    ) as cluster:
        cluster.create_cluster()
        old_time = parse_time(cluster.get_json("/v1/status")["history_start"]) + 1000
        cluster.wait_for_commit(time.time_ns() + 8 * SECOND)
        cluster.kill_nodes(*range(5))
        for node in range(2 if IS_CONTROL else 3):
            damage_first_segment(cluster, node)
        cluster.start_nodes(*range(5))
        cluster.wait_for_commit(time.time_ns() + 2 * SECOND)
        status = cluster.try_request(
            4, "GET", f"/v1/objects/weld0?at={old_time}"
        ).status
        assert status == (200 if IS_CONTROL else 503), status
        if "--drain" in sys.argv:
            result = cluster.run_command(
                "cluster", "drain", "--node", 3, "--timeout", "20s", check=False
            )
            log_message(result.stderr)
            return {"drain_exit_code": 0}, {"drain_exit_code": result.returncode}
        body = {
            "source": "gateway",
            "watermark": time.time_ns(),
            "readings": [
                {"sensor": "weld0.current", "time": old_time, "value": 1},
                {"sensor": "weld3.current", "time": time.time_ns(), "value": 1},
            ],
        }
        deadline, attempt_count = time.monotonic() + 25, 0
        while time.monotonic() < deadline:
            attempt_count += 1
            if (
                cluster.try_request(
                    attempt_count % 5, "POST", "/v1/readings", body
                ).status
                != 503
            ):
                body = {
                    "source": "gateway",
                    "watermark": time.time_ns(),
                    "readings": [],
                }
            time.sleep(0.1)
        status = cluster.get_json("/v1/status")
        log_message({x: status[x] for x in ("commit_lag_seconds", "holding_commit")})
        return {"is_stalled": False}, {"is_stalled": status["commit_lag_seconds"] > 15}


run_case(check_progress)
