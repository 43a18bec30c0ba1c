"""Shared function of the reproductions about a source whose clock steps back."""

import time

from identity_support import Cluster, create_line_plant

from local_cluster import wait_until


def check_clock_step(directory, step, interval_seconds, has_readings, timeout_seconds):
    def send_watermark(clock_offset):
        """Returns whether the source holds afterwards."""
        time_ns = time.time_ns() + clock_offset
        reading = {"sensor": "weld0.current", "time": time_ns, "value": 1}
        readings = [reading] if has_readings else []
        body = {"source": "gateway", "watermark": time_ns, "readings": readings}
        cluster.send_until_decided("POST", "/v1/readings", body)
        return any(x["holding"] for x in cluster.get_json("/v1/status")["sources"])

    with Cluster(directory, create_line_plant(1), 1, {"max_hold": "5m"}) as cluster:
        cluster.create_cluster()
        wait_until(lambda: send_watermark(0), 120)
        deadline = time.monotonic() + timeout_seconds
        is_holding = True
        while is_holding and time.monotonic() < deadline:
            time.sleep(interval_seconds)
            is_holding = send_watermark(-step)
        return {"holding": False}, {"holding": is_holding}
