"""A backlog that a hold admitted expires before a frequent backup can copy it.

retention=20s, and a backup runs every 5 s. A gateway with max_hold=2m is silent for 40
s, and then sends its backlog. --control shortens the silence to 5 s.
"""

import time

from commit_support import (
    IS_CONTROL,
    SECOND,
    count_too_late,
    create_plant,
    post_until_decided,
    run_cluster,
    run_main,
)
from local_cluster import run_twinwarp


def check_promise():
    with run_cluster(
        create_plant(2), "--retention=20s", "--max-hold=2m", "--segment-duration=2s"
    ) as cluster:
        command = (
            "backup",
            "--url",
            cluster.url,
            "--output",
            cluster.directory / "backup",
        )
        start_time = time.time_ns()
        post_until_decided(
            cluster.urls, {"source": "gateway", "watermark": start_time, "readings": []}
        )
        for _ in range(1 if IS_CONTROL else 8):
            time.sleep(5)
            run_twinwarp(*command)
        reading = {"sensor": "current1", "time": start_time + SECOND, "value": 1}
        batch = {
            "source": "gateway",
            "watermark": time.time_ns(),
            "readings": [reading],
        }
        assert count_too_late(post_until_decided(cluster.urls, batch)) == 0
        time.sleep(5)
        result = run_twinwarp(*command, check=False)
    print(f"expected: a backup without a gap; actual: {result.stderr!r}")
    return not result.stderr


run_main(check_promise)
