"""One stray quotation mark makes `feed` drop every row of a CSV file.

The other rows are valid, so `feed` must send them and exit with 1. With --control, the
invalid row has an unreadable time instead.
"""

import time

import model_support as support
from local_cluster import run_twinwarp
from model_support import SECOND, format_time


def check_promise() -> tuple[bool, str]:
    plant = support.create_single_station_plant("analog", cycle_time="1s")
    with support.start_cluster(plant, node_count=1) as cluster:
        start_time = time.time_ns() + 5 * SECOND
        times = [format_time(start_time + index * 10**6) for index in range(1, 4)]
        invalid_row = (
            "x,weld.analog,2" if support.IS_CONTROL else f'{times[1]},weld.analog,"2'
        )
        rows = [f"{times[0]},weld.analog,1", invalid_row, f"{times[2]},weld.analog,3"]
        path = cluster.directory.parent / "readings.csv"
        path.write_text("\n".join(["time,tag,value", *rows, ""]))
        result = run_twinwarp(
            "feed", "--url", cluster.url, "--replay", path, check=False
        )
        assert "row 3" in result.stderr, result.stderr
        cluster.wait_for_commit(max(start_time, time.time_ns()) + SECOND)
        response = cluster.send_until_decided("GET", f"/v1/readings?from={start_time}")
        assert response.status == 200, response.body
    reading_count = len(response.body.splitlines())
    return reading_count >= 2, f"expected 2 stored readings, actual {reading_count}"


support.run_case(check_promise)
