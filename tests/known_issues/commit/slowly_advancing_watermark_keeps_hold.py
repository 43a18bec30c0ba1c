"""A source whose lag keeps growing never loses its hold if its requests are slow.

The gateway's node has a link delay of 70 ms each way, and each request advances the
watermark by 1 ms. With max_hold=2s, the hold must end within about 10 s. --control
keeps the watermark constant.
"""

import time

from commit_support import (
    IS_CONTROL,
    MILLISECOND,
    SECOND,
    create_plant,
    find_source,
    post_until_decided,
    run_cluster,
    run_main,
)
from local_cluster import wait_until


def check_promise():
    with run_cluster(
        create_plant(1), "--max-hold", "2s", has_network_faults=True
    ) as cluster:
        coordinator = cluster.get_status()["coordinator"]
        slow_node = 3 if coordinator == 4 else 4
        links = [(node, slow_node) for node in range(5) if node != slow_node]
        links += [link[::-1] for link in links]

        def send_watermark(watermark):
            """Returns whether the source holds afterwards."""
            reading = {"sensor": "current0", "time": time.time_ns(), "value": 7.5}
            batch = {"source": "gateway", "watermark": watermark, "readings": [reading]}
            post_until_decided([cluster.urls[slow_node]], batch)
            source = find_source(cluster.get_json("/v1/status", coordinator), "gateway")
            return bool(source and source["holding"])

        def acquire_hold():
            watermark = time.time_ns()
            return send_watermark(watermark) and watermark

        with cluster.network.delay_packets(links, 0.07):
            watermark = wait_until(acquire_hold)
            deadline = time.monotonic() + 15
            is_holding = True
            while is_holding and time.monotonic() < deadline:
                watermark += 0 if IS_CONTROL else MILLISECOND
                is_holding = send_watermark(watermark)
            lag = (time.time_ns() - watermark) / SECOND
    print(
        f"expected: holding=False; actual: holding={is_holding} at a lag of {lag:.1f} s"
    )
    return not is_holding


run_main(check_promise)
