"""Concurrent invalid ingest bodies take a node far beyond its memory_budget.

Eight clients each send five invalid bodies of 14 MB to a node with memory_budget=64MiB.
--control sends bodies of 14 kB.
"""

import concurrent.futures
import contextlib
import re
from pathlib import Path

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
BUDGET_MIB = 64
BODY_SIZE = 14_000 if IS_CONTROL else 14_000_000
ENTRIES = [b"1", b"{}", b'{"sensor":"x","time":1,"value":1}']


def read_peak_memory_mib(cluster):
    status = Path(f"/proc/{cluster.nodes[0]['process_group']}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status)[1]) // 1024


def check_memory_growth():
    bodies = [
        b'{"readings":[%s%s]}'
        % ((entry + b",") * (BODY_SIZE // (len(entry) + 1)), entry)
        for entry in ENTRIES
    ]
    fields = b",".join(b'"%d":""' % index for index in range(BODY_SIZE // 12))
    bodies += [b'{"readings":[{%s}]}' % fields, b'{"readings":[{%s},1e]}' % fields]
    with start_cluster(
        PLANT, "--memory-budget", f"{BUDGET_MIB}MiB", node_count=1
    ) as cluster:
        initial_mib = read_peak_memory_mib(cluster)

        def post_body(body):
            with contextlib.suppress(OSError):
                cluster.send_request("POST", "/v1/readings", body)

        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(post_body, bodies * 8))
        growth_mib = read_peak_memory_mib(cluster) - initial_mib
    return (
        growth_mib <= BUDGET_MIB,
        f"growth of at most {BUDGET_MIB} MiB",
        f"{growth_mib} MiB",
    )


run_check(check_memory_growth)
