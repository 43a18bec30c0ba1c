"""A what-if's default extension ignores a calendar that a live change has set.

The lead time is working time, and the shift ends with the horizon, so the extension
must be as long as with that calendar in the plant file. --control has it in both plant
files.
"""

import time

import model_support as support
from local_cluster import parse_time
from model_support import SECOND, create_object, format_time

HOUR = 3600 * SECOND


def measure_extension_hours(is_live_calendar: bool) -> float:
    now = time.time_ns()
    start, end = (format_time(now + hours * HOUR)[11:16] for hours in (6, 4))
    plant = support.create_plant(
        create_object("source", "source", "weld"),
        create_object("weld", "station", "store", cycle_time="60s"),
        create_object("store", "buffer", "seal", capacity=100),
        create_object("seal", "station", "sink", cycle_time="60s"),
        create_object("sink", "sink"),
        calendars=[support.create_calendar("day", start, end)],
        **({} if is_live_calendar else {"calendar": "day"}),
    )
    with support.start_cluster(plant, node_count=1) as cluster:
        change = {"area": "plant", "after": "3s", "set": {"calendar": "day"}}
        response = cluster.send_until_decided(
            "POST", "/v1/changes", {"changes": [change]}
        )
        assert response.status == 200, response.body
        cluster.wait_for_commit(parse_time(response.json["time"]) + 3 * SECOND)
        start_time = cluster.get_commit_point()
        stop = {"object": "weld", "after": "210m", "stop_for": "20m"}
        request = {
            "at": start_time,
            "horizon": "4h",
            "baseline": True,
            "changes": [stop],
        }
        extension = support.run_scenario(cluster, request)["result"]["extension"]
    return (parse_time(extension["to"]) - start_time) / HOUR - 4


def check_promise() -> tuple[bool, str]:
    expected = measure_extension_hours(False)
    actual = measure_extension_hours(not support.IS_CONTROL)
    return (
        abs(actual - expected) < 0.6,
        f"expected an extension of {expected:.1f} h, actual {actual:.1f} h",
    )


support.run_case(check_promise)
