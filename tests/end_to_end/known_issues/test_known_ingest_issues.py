"""Open bugs of sources and their readings."""

import time

import pytest

from end_to_end.known_issues.plants import (
    create_line,
    create_plant,
    create_station,
    send_last_reading,
)
from ingest_support import list_holding_sources
from local_cluster import wait_until
from support.api_contract import SECOND, create_reading
from support.known_issues import (
    check_promise,
    expected_failure,
    timing_dependent_failure,
)

LINE = create_line(create_station("weld", "100ms"))


def get_weld_kpis(api, start, end):
    api.cluster.wait_for_commit(end)
    return api.get_json("/v1/kpis", object="weld", from_=start, to=end)["object"]


# Known issue: A writer without a hold that stops counts as observed for a while.
@timing_dependent_failure
def test_silence_after_part_of_a_backlog_is_unobserved(start_api):
    api = start_api(create_plant(LINE, "weld.fault"), "--max-hold=3s")
    last_time = send_last_reading(api, "weld.fault", 0)
    wait_until(lambda: not list_holding_sources(api.cluster))
    api.cluster.wait_for_commit(last_time + SECOND)
    reading = create_reading("weld.fault", last_time + SECOND, 1)
    api.post_readings([reading], source="plc", watermark=last_time, resend_late=True)
    start = time.time_ns()

    kpis = get_weld_kpis(api, start, start + SECOND)

    check_promise(kpis["observed_share"] == 0, kpis)


# Known issue: A delayed heartbeat without a timestamp can make readings late.
@timing_dependent_failure
@pytest.mark.parametrize("max_disorder, delay", [("100ms", 1.4), ("500ms", 3)])
def test_reading_after_a_delayed_heartbeat_is_stored(start_api, max_disorder, delay):
    api = start_api(create_plant(LINE, "weld.analog"), "--max-hold=60s")
    source = {"source": "gateway", "max_disorder": max_disorder}
    wait_until(lambda: api.post_readings([], **source).status == 200)
    reading = create_reading("weld.analog", time.time_ns(), 1)
    # The heartbeat is in transit, and the reading waits for its response.
    time.sleep(delay)
    api.post_readings([], **source)
    time.sleep(0.5)

    response = api.post_readings([reading], **source)

    check_promise(response.status == 200, response.body)


# Known issue: Two devices can feed one sensor.
@expected_failure
def test_devices_that_differ_in_host_are_told_apart(start_api):
    api = start_api(create_plant(LINE, "weld.fault"))
    statuses = set()
    for index in (1, 2, 1, 2):
        time_ns = time.time_ns() + 30 * SECOND
        line = f"weld,host=line-{index} fault={index - 1} {time_ns}"
        statuses.add(api.send_request("POST", "/api/v2/write", line.encode()).status)

    check_promise(statuses != {204}, statuses)
