"""The link between node 8 and the scheduler's node is cut. With --mtu, the scheduler's
node sends no large packet.
"""
import contextlib
import sys
import time

from identity_support import (
    IS_CONTROL,
    Cluster,
    create_line_plant,
    log_message,
    run_case,
)


def check(directory):
    with Cluster(directory, create_line_plant(12), 12) as cluster:
        network = cluster.create_network()
        cluster.create_cluster()
        cluster.wait_for_repair()
        for _ in range(20):
            cluster.request_json("POST", "/v1/scenarios", {"horizon": "1m"}, 8)
        fault = (
            contextlib.nullcontext()
            if IS_CONTROL
            else (
                network.drop_large_packets([(4, x) for x in range(12)])
                if "--mtu" in sys.argv
                else network.drop_packets([(8, 4), (4, 8)])
            )
        )
        with fault:
            deadline = time.monotonic() + 30
            while (
                status := cluster.try_request(8, "GET", "/v1/scenarios").status
            ) != 200 and time.monotonic() < deadline:
                pass
            log_message(
                str(
                    {
                        x: cluster.get_json("/v1/status")[x]
                        for x in ("healthy", "warnings")
                    }
                )
            )
        return 200, status


run_case(check)
