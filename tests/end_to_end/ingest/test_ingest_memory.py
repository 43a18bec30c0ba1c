"""Invalid bodies and dense readings stay within a node's memory_budget."""

import contextlib
import copy
import time
from concurrent.futures import ThreadPoolExecutor

from ingest_support import SECOND
from local_cluster import read_peak_memory_mib, wait_until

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


def create_partitioned_plant(lp_count):
    """Returns PLANT with further lines, each of which is an LP."""
    plant = copy.deepcopy(PLANT) | {"lp_count": lp_count}
    for index in range(1, lp_count):
        for entry in copy.deepcopy(PLANT["objects"]):
            entry["name"] += str(index)
            if "next" in entry:
                entry["next"][0] += str(index)
            plant["objects"].append(entry)
        sensor = {"name": f"weld{index}.current", "object": f"weld{index}"}
        plant["sensors"].append(sensor | {"kind": "analog"})
    return plant


def encode_burst(source, sensor, time_ns):
    """Returns a request with the most readings that an LP admits for `time_ns`."""
    template = b'{"sensor":"%s","time":%d,"sequence":%d,"value":1}'
    readings = (template % (sensor.encode(), time_ns, x) for x in range(131_072))
    return b'{"source":"%s","readings":[%s]}' % (source.encode(), b",".join(readings))


@contextlib.contextmanager
def start_checked_node(start_cluster, plant=PLANT):
    options = ("--forecast-horizon=0s", "--max-hold=5m")
    cluster = start_cluster(
        f"--memory-budget={BUDGET_MIB}MiB", *options, plant=plant, node_count=1
    )
    process_id = cluster.nodes[0]["process_group"]
    initial_mib = read_peak_memory_mib(process_id)
    yield cluster
    growth_mib = read_peak_memory_mib(process_id) - initial_mib
    print(f"growth_mib={growth_mib}")
    assert growth_mib <= BUDGET_MIB


def test_flood_of_invalid_bodies_stays_within_the_budget(start_cluster):
    unknown_reading = b'{"sensor":"%s","time":1,"value":1}' % (b"x" * 45)
    fields = b"{%s}" % b",".join(b'"%d":""' % index for index in range(1_150_000))
    entry_lists = [
        [b"1"] * 7_000_000,
        [b"{}"] * 200_000,
        [unknown_reading] * 200_000,
        [fields],
        [fields, b"1e"],
    ]
    bodies = [b'{"readings":[%s]}' % b",".join(entries) for entries in entry_lists]
    with start_checked_node(start_cluster) as cluster:

        def post_body(body):
            with contextlib.suppress(OSError):
                cluster.send_request("POST", "/v1/readings", body)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(post_body, bodies * 8))
        statuses = [
            cluster.send_until_decided("POST", "/v1/readings", body).status
            for body in bodies
        ]
        assert statuses == [400, 422, 422, 422, 400]


def test_readings_within_two_milliseconds_stay_within_the_budget(start_cluster):
    batch_size = 20_000
    with start_checked_node(start_cluster) as cluster:
        hold = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
        assert cluster.send_until_decided("POST", "/v1/readings", hold).status == 200
        last_time = time.time_ns() + 8 * 10**9
        for _ in range(100):
            readings = b",".join(
                b'{"sensor":"weld.current","time":%d,"value":1}' % (last_time + offset)
                for offset in range(batch_size)
            )
            last_time += batch_size
            body = b'{"source":"gateway","watermark":%d,"readings":[%s]}' % (
                last_time - 1,
                readings,
            )
            response = cluster.send_until_decided("POST", "/v1/readings", body)
            assert response.status == 200
        cluster.send_until_decided("DELETE", "/v1/sources/gateway")
        cluster.wait_for_commit(last_time)


def post_readings(cluster, source, watermark, keys=()):
    """Sends a reading for each (time, sequence) in `keys`, and retries after 503."""
    template = b'{"sensor":"weld.current","time":%d,"sequence":%d,"value":1}'
    fields = (source.encode(), watermark, b",".join(template % key for key in keys))
    body = b'{"source":"%s","watermark":%d,"readings":[%s]}' % fields

    def attempt_request():
        with contextlib.suppress(OSError):
            response = cluster.send_request("POST", "/v1/readings", body)
            return response.status != 503 and response.json

    return wait_until(attempt_request, 300)


def test_excess_readings_of_one_timestamp_are_invalid(start_cluster):
    batch_size = 20_000
    accepted_count = 0
    with start_checked_node(start_cluster) as cluster:
        watermark = time.time_ns() + SECOND
        for first_index in range(0, 2_000_000, batch_size):
            keys = [(watermark + 1, first_index + x) for x in range(batch_size)]
            result = post_readings(cluster, "gateway", watermark, keys)
            accepted_count += result["accepted"] + result["duplicates"]
            assert {refusal["code"] for refusal in result["refused"]} <= {"invalid"}
        assert accepted_count == len(PLANT["sensors"]) + 131_072
        assert "sensor count plus 131072" in result["refused"][0]["message"]
        cluster.send_until_decided("DELETE", "/v1/sources/gateway")
        cluster.wait_for_commit(watermark + SECOND)


def test_bursts_of_many_lps_at_one_timestamp_stay_within_the_budget(start_cluster):
    plant = create_partitioned_plant(lp_count=12)
    with start_checked_node(start_cluster, plant) as cluster:
        burst_time = time.time_ns() + SECOND
        post_readings(cluster, "gateway", burst_time - 1)
        for sensor in plant["sensors"]:
            body = encode_burst("gateway", sensor["name"], burst_time)
            cluster.send_until_decided("POST", "/v1/readings", body)
        cluster.send_until_decided("DELETE", "/v1/sources/gateway")
        cluster.wait_for_commit(burst_time)


def test_large_backlogs_of_many_sources_stay_within_the_budget(start_cluster):
    source_count = 12
    interval = SECOND // 80_000
    with start_checked_node(start_cluster) as cluster:
        start_time = time.time_ns() + SECOND
        end_time = start_time + 3 * SECOND

        def send_backlog(index):
            post_readings(cluster, f"gateway-{index}", start_time)
            wait_until(lambda: time.time_ns() > end_time)
            for part_time in range(start_time, end_time, SECOND):
                watermark = part_time + SECOND
                times = range(part_time + 1 + index, watermark, interval)
                keys = [(time_ns, 0) for time_ns in times]
                result = post_readings(cluster, f"gateway-{index}", watermark, keys)
                assert result["refused"] == []

        with ThreadPoolExecutor(source_count) as pool:
            list(pool.map(send_backlog, range(source_count)))
        cluster.wait_for_commit(end_time)
