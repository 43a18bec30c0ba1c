"""Consecutive changes of the settings stop commit for as long as they continue.

An operator's script gives each source its own `max_hold`. With --edits, it applies
consecutive edits of the plant; the lag then keeps growing after the last one. With
--control, the requests are 3 s apart.
"""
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


def check_lag(directory):
    has_edits = "--edits" in sys.argv
    plant = create_line_plant(400 if has_edits else 5)
    with Cluster(directory, plant) as cluster:
        cluster.create_cluster()
        cluster.wait_for_commit(time.time_ns() + SECOND)
        deadline, index = time.monotonic() + 12, 0
        while time.monotonic() < deadline:
            index += 1
            if has_edits:
                plant["objects"][1]["cycle_time"] = f"{10000 + index}ms"
                cluster.request_json("POST", "/v1/plant", plant)
            else:
                cluster.request_json(
                    "PATCH",
                    "/v1/settings",
                    {"source_max_holds": {f"gateway{index % 900}": "1m"}},
                )
            time.sleep(3 * IS_CONTROL)
        lag = (time.time_ns() - cluster.get_commit_point()) / SECOND
        log_message(f"request_count={index} lag={lag:.1f} s")
        return {"has_lag_over_4_seconds": False}, {"has_lag_over_4_seconds": lag > 4}


run_case(check_lag)
