"""Open bugs of sources and their readings."""

import time

import pytest

from end_to_end.known_issues.plants import (
    create_line,
    create_plant,
    create_station,
    send_last_reading,
)
from local_cluster import run_twinwarp_json, wait_until
from support.api_contract import MILLISECOND, SECOND, create_reading
from support.known_issues import (
    check_promise,
    expected_failure,
    timing_dependent_failure,
)
from twinwarp import Client, Writer

LINE = create_line(create_station("weld", "1s"))


def get_weld_kpis(api, start, end):
    api.cluster.wait_for_commit(end)
    return api.get_json("/v1/kpis", object="weld", from_=start, to=end)["object"]


def store_series(api, sensor, values, period):
    """Sends `values` without a hold, and returns the time of the first."""

    def send_readings():
        start = time.time_ns()
        readings = [
            create_reading(sensor, start + index * period, value)
            for index, value in enumerate(values)
        ]
        return api.post_readings(readings, source="poller").status == 200 and start

    return wait_until(send_readings)


# Known issue: The silence of a writer without a hold counts as an observed stop.
@expected_failure
def test_stopped_polling_writer_is_unobserved(start_api):
    api = start_api(create_plant(LINE, "weld.counter"), "--max-hold=1s")
    values = [index // 10 for index in range(20)]
    start = store_series(api, "weld.counter", values, 100 * MILLISECOND)

    kpis = get_weld_kpis(api, start + 5 * SECOND, start + 6 * SECOND)

    check_promise(kpis["observed_share"] != 1, kpis)


# Known issue: Two devices can feed one sensor without a warning.
@expected_failure
def test_devices_that_differ_in_host_are_told_apart(start_api):
    api = start_api(create_plant(LINE, "weld.fault"), node_count=5)
    statuses = set()
    for node in (1, 2, 1, 2):
        line = f"weld,host=line-{node} fault={node - 1} {time.time_ns() + 30 * SECOND}"
        response = api.send_request("POST", "/api/v2/write", line.encode(), node)
        statuses.add(response.status)

    logs = "".join(map(api.cluster.read_node_log, range(5)))
    check_promise(statuses != {204} or "line-2" in logs, statuses)


# Known issue: A delayed heartbeat without a timestamp makes later readings late.
@timing_dependent_failure
def test_reading_after_a_delayed_heartbeat_is_stored(start_api):
    api = start_api(create_plant(LINE, "weld.analog"), "--max-hold=60s")
    source = {"source": "gateway", "max_disorder": "500ms"}

    def acquire_hold():
        api.post_readings([], **source)
        return any(x["holding"] for x in api.get_json("/v1/status")["sources"])

    wait_until(acquire_hold)
    reading = create_reading("weld.analog", time.time_ns(), 1)
    # The heartbeat is in transit, and the reading waits for its response.
    time.sleep(3)
    api.post_readings([], **source)
    time.sleep(0.5)

    response = api.post_readings([reading], **source)

    check_promise(response.status == 200, response.body)


# Known issue: A gateway whose clock steps back raises the lag to about 3 s.
@pytest.mark.idle_cores
@timing_dependent_failure
def test_clock_step_keeps_the_lag_bound(start_api):
    api = start_api(create_plant(LINE, "weld.analog"))
    for index in range(100):
        clock_time = time.time_ns() - (3600 * SECOND if index >= 50 else 0)
        reading = create_reading("weld.analog", clock_time, 1)
        watermark = clock_time - 1600 * MILLISECOND
        api.post_readings([reading], source="gateway", watermark=watermark)
        time.sleep(0.05)
        lag = time.time_ns() - api.cluster.get_commit_point()
        check_promise(index < 50 or lag < 2 * SECOND, f"{lag=}")


# Known issue: `restate` counts a gap within a forwarded buffer as observed.
@timing_dependent_failure
def test_restate_detects_a_gap_in_the_middle_of_a_buffer(start_api):
    api = start_api(create_plant(LINE, "weld.counter"), "--max-hold=1s")
    start = send_last_reading(api, "weld.counter", 0)
    end = start + 6 * SECOND
    readings = [
        create_reading("weld.counter", start + index * 100 * MILLISECOND, index // 10)
        for index in range(61)
    ]
    api.cluster.wait_for_commit(end)
    buffer = readings[1:15] + readings[55:]

    def archive_buffer():
        refusals = api.post_readings(buffer, source="plc").json["refused"]
        return all(refusal["archived"] for refusal in refusals)

    wait_until(archive_buffer)

    report = run_twinwarp_json(
        *("restate", "--url", api.cluster.url, "--object=weld"),
        *("--from", start, "--to", end),
    )

    share = report["object"]["observed_share"]
    check_promise(share < 0.9 or bool(report["warnings"]), f"{share=}")


# Known issue: An unusual error text can be stored as a number with a unit.
@expected_failure
def test_error_text_is_no_value(start_api):
    api = start_api(create_plant(LINE, "weld.analog"))
    line = f'weld analog="0 Bruch" {time.time_ns() + 30 * SECOND}'

    response = api.send_request("POST", "/api/v2/write", line.encode())

    check_promise(response.status != 204, "stored")


# Known issue: A poller that closes its source after each poll gets modeled jobs.
@timing_dependent_failure
def test_stopped_station_has_no_job_between_polls(start_api):
    line = create_line(create_station("weld", "100ms"))
    api = start_api(create_plant(line, "weld.counter"))
    poll_times = []
    for _ in range(3):
        poll_times.append(time.time_ns())
        with Writer(Client(api.cluster.url), source="poller") as writer:
            writer.write("weld.counter", 7)
        api.cluster.wait_for_commit(time.time_ns() + SECOND // 2)

    kpis = get_weld_kpis(api, poll_times[1], poll_times[2])

    check_promise(kpis["job_count"] == 0, kpis)
