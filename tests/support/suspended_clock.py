"""Suspends a node so that some of its machine's clocks omit the suspension."""

import os
import signal
import struct
import subprocess
import time
from unittest import mock

from local_cluster import REPOSITORY, LocalCluster, Response, run_twinwarp

SUSPENSION_SECONDS = 6
# The suspension exceeds max_ahead.
CLUSTER_OPTIONS = ("--max-ahead", "2s", "--max-hold", "5m")


def send_watermark_after_suspension(
    cluster: LocalCluster, stopped_clock_ids: list[int]
) -> Response:
    """Sends a source's first watermark to a resumed node before its peers reach it."""
    *peers, node = range(cluster.node_count)
    library = cluster.directory / "suspended_clock.so"
    source = REPOSITORY / "tests/support/suspended_clock.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    clock_ids = range(time.CLOCK_BOOTTIME + 1)
    file_format = struct.Struct(f"{len(clock_ids)}q")
    path = cluster.directory / "omitted-seconds"
    path.write_bytes(bytes(file_format.size))
    cluster.kill_node(node)
    with mock.patch.dict(
        os.environ,
        LD_PRELOAD=str(library),
        SUSPENDED_CLOCK_FILE=str(path),
        ASAN_OPTIONS="verify_asan_link_order=0",
    ):
        cluster.start_node(node)
    cluster.wait_for_commit(time.time_ns(), node)
    run_twinwarp("cluster", "wait", "--url", cluster.url)

    try:
        cluster.signal_node(node, signal.SIGSTOP)
        # No clock may go backward, even if the signal takes effect late.
        time.sleep(SUSPENSION_SECONDS + 1)
        seconds = [SUSPENSION_SECONDS * (x in stopped_clock_ids) for x in clock_ids]
        with path.open("r+b") as file:
            file.write(file_format.pack(*seconds))
        for peer in peers:
            cluster.signal_node(peer, signal.SIGSTOP)
        cluster.signal_node(node, signal.SIGCONT)
        body = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
        return cluster.send_request("POST", "/v1/readings", body, node)
    finally:
        for index in range(cluster.node_count):
            cluster.signal_node(index, signal.SIGCONT)
