"""Readings within a few milliseconds of simulated time exceed a node's memory_budget.

A holding source sends 2 million readings that are 1 ns apart. --control spreads them
over 8 s.
"""

import re
import time
from pathlib import Path

from local_cluster import wait_until
from plant_support import IS_CONTROL, run_check, start_cluster

PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "next": ["weld"]},
        {"name": "weld", "type": "station", "cycle_time": "500ms", "next": ["out"]},
        {"name": "out", "type": "sink"},
    ],
    "sensors": [{"name": "weld.current", "object": "weld", "kind": "analog"}],
}
BUDGET_MIB = 128
LIMIT_MIB = 192
BATCH_SIZE = 20_000
BATCH_COUNT = 100
INTERVAL_NS = 4000 if IS_CONTROL else 1


def read_peak_memory_mib(cluster):
    status = Path(f"/proc/{cluster.nodes[0]['process_group']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024


def check_memory_growth():
    options = ["--memory-budget", f"{BUDGET_MIB}MiB", "--max-hold", "60s"]
    with start_cluster(PLANT, *options, node_count=1) as cluster:

        def acquire_hold():
            batch = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
            cluster.post_json("/v1/readings", batch)
            return any(
                source["holding"]
                for source in cluster.get_json("/v1/status")["sources"]
            )

        wait_until(acquire_hold)
        initial_mib = read_peak_memory_mib(cluster)
        watermark = time.time_ns() + 8 * 10**9
        for _ in range(BATCH_COUNT):
            readings = b",".join(
                b'{"sensor":"weld.current","time":%d,"value":%d}'
                % (watermark + index * INTERVAL_NS, index)
                for index in range(1, BATCH_SIZE + 1)
            )
            watermark += BATCH_SIZE * INTERVAL_NS
            body = b'{"source":"gateway","watermark":%d,"readings":[%s]}' % (
                watermark,
                readings,
            )
            cluster.post_json("/v1/readings", body)
        cluster.send_until_decided("DELETE", "/v1/sources/gateway")
        cluster.wait_for_commit(watermark)
        growth_mib = read_peak_memory_mib(cluster) - initial_mib
    return (
        growth_mib <= LIMIT_MIB,
        f"growth of at most {LIMIT_MIB} MiB",
        f"{growth_mib} MiB",
    )


run_check(check_memory_growth)
