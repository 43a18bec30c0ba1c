"""No value of any field or query parameter aborts a node or raises an exception."""

import json
import math
import time
from urllib.parse import quote, urlencode

import pytest

from end_to_end.known_issues.plants import (
    create_buffer,
    create_line,
    create_plant,
    create_station,
)
from local_cluster import REPOSITORY, read_cpu_seconds, wait_until
from support.api_contract import ApiClient, list_operations, resolve_reference
from support.what_if_support import submit_scenario, wait_for_scenario

pytestmark = pytest.mark.idle_cores

PLANT_PATH = REPOSITORY / "examples" / "body-and-paint.json"
NUMBERS = [0, -1, 1, 0.5, 1e-300, 1e308, 2**31, 2**32 - 1, 2**63 - 1, 2**64 - 1]
STRINGS = [
    *("", " ", "\0", "x" * 300, "é" * 41, "nan", "inf", "none", "now"),
    *("0s", "-1s", "1ns", "168h", "2562047h", "+2562047h", "*0", "*1e308"),
    *("+4294967295", "-4294967295", "normal 1s 2562047h", "P4294967295-1", "P99-0"),
    *("00:00", "24:00", "23:59:60", "1970-01-01T00:00", "2116-02-20T00:00"),
    *("1677-09-22T00:00:00Z", "2262-04-11T23:47:16Z", "infinite-future"),
]
VALUES = [None, True, [], {}, [[]], [{}], *NUMBERS, -(2**63), *STRINGS]
CHANGES = [
    {"object": "framing", "after": "1s", "stop_for": "5s"},
    {"object": "booth", "set": {"cycle_time": "9s", "mtbf": "1h", "mttr": "1m"}},
    {"object": "agvs", "set": {"count": "-3"}},
    {"object": "color-sorter", "set": {"capacity": 20, "batch_size": 2}},
    {"area": "body", "set": {"calendar": "two-shifts", "overtime": "1h"}},
    {"type": "inspection", "set": {"rework_rate": "*2"}},
    {"object": "floors", "set": {"variant_mix": {"suv": 1}, "interval": "1m"}},
    {"sensor": "booth.fault", "remove": True},
    {"watch": "P0-3"},
]
# Under AddressSanitizer, the variants of one scenario take up to 14 minutes.
SHARD_COUNT = 4
STOP = {"object": "booth", "stop_for": "5s"}
SCENARIOS = [
    {
        "horizon": "1m",
        "at": "now",
        "extension": "1m",
        "sample_interval": "10s",
        "seed": 1,
        "replications": 2,
        "baseline": True,
        "name": "name",
        "target": {"kpi": "job_count", "area": "body", "at_least": 1},
    },
    {"horizon": "1m", "engine": "time_warp", "workers": 2, "plant_scenario": None},
    {"window": {"from": "06:00", "to": "05:59"}, "changes": [STOP | {"at": "05:58"}]},
    {"shift": "next", "alternatives": [{"name": "a"}, {"changes": [CHANGES[4]]}]},
    {"horizon": "1m", "sweep": STOP | {"parameter": "after", "values": ["1s", "2s"]}},
]


def list_variants(document):
    """Yields copies of `document` with one of VALUES in one of its fields."""
    if isinstance(document, dict):
        for key, field in document.items():
            for value in (*VALUES, *list_variants(field)):
                yield document | {key: value}
    elif isinstance(document, list):
        for variant in list_variants(dict(enumerate(document))):
            yield list(variant.values())


@pytest.fixture
def node(start_cluster):
    return start_cluster("--forecast-horizon=10m", plant=PLANT_PATH, node_count=1)


def send_request(node, method, target, body=None):
    """Repeats the request after a 503, unless an exception has caused that."""

    def attempt_request():
        node.check_for_crashes()
        response = node.send_request(method, target, body)
        if response.status != 503:
            return response
        assert "a request failed" not in node.read_node_log(0), (target, body)
        return None

    # Identifies the request after an abort.
    print(method, target, json.dumps(body)[:600])
    response = wait_until(attempt_request)
    assert response.status < 500, (target, body, response.body)
    return response


def check_scenario(node, request):
    """Returns whether `request` is accepted, and then requires a result."""
    response = send_request(node, "POST", "/v1/scenarios", request)
    if response.status != 202:
        return False
    path = f"/v1/scenarios/{response.json['id']}"

    def read_final_scenario():
        scenario = send_request(node, "GET", f"{path}?detail=full").json
        return scenario["status"] not in ("queued", "running") and scenario

    scenario = wait_until(read_final_scenario)
    assert scenario["status"] == "done", scenario
    assert send_request(node, "GET", f"{path}/csv").status == 200
    return True


@pytest.mark.long_running
@pytest.mark.parametrize("shard", range(SHARD_COUNT))
@pytest.mark.parametrize("request_body", SCENARIOS)
def test_fields_of_a_what_if(node, request_body, shard):
    bodies = list(list_variants(request_body))
    accepted_count = sum(check_scenario(node, x) for x in bodies[shard::SHARD_COUNT])
    # The valid variants may all be in other shards.
    assert accepted_count > 0 or any(check_scenario(node, x) for x in bodies)


@pytest.mark.parametrize("change", CHANGES)
def test_fields_of_a_change(node, change):
    assert check_scenario(node, {"horizon": "2m", "changes": [change]})
    for changes in list_variants([change]):
        check_scenario(node, {"horizon": "2m", "baseline": True, "changes": changes})
    for body in list_variants({"time": None, "changes": [change]}):
        send_request(node, "POST", "/v1/changes", body)
    node.wait_for_commit(time.time_ns() + 2 * 10**9)


def test_fields_of_readings_and_orders(node):
    order = {"id": "A", "sequence": 1, "variant": "suv", "source": "floors"}
    for body in list_variants({"orders": [order | {"cancel": False}]}):
        send_request(node, "POST", "/v1/orders", body)
    reading = {"sensor": "booth.fault", "time": time.time_ns(), "value": 1}
    source = {"source": "a", "resend_late": True}
    for hold in ({"watermark": reading["time"]}, {"max_disorder": "1s"}):
        batch = source | hold | {"readings": [reading | {"sequence": 1}]}
        for body in list_variants(batch):
            send_request(node, "POST", "/v1/readings", body)
    sensors = json.loads(PLANT_PATH.read_text())["sensors"]
    for name in {sensor["kind"]: sensor["name"] for sensor in sensors}.values():
        for value in VALUES:
            reading = {"sensor": name, "time": time.time_ns(), "value": value}
            send_request(node, "POST", "/v1/readings", {"readings": [reading]})
    node.wait_for_commit(time.time_ns())
    assert check_scenario(node, {"horizon": "1h", "at": "now"})


def test_query_parameters(node):
    scenario = send_request(node, "POST", "/v1/scenarios", {"horizon": "1m"}).json
    end_time = node.get_commit_point()
    defaults = {"name": "booth", "from": end_time - 1, "to": end_time, "lp": 0}
    for method, pattern, operation in list_operations():
        if method != "GET":
            continue
        defaults["id"] = scenario["id"] if "scenarios" in pattern else "P0-3"
        parameters = map(resolve_reference, operation.get("parameters", []))
        names = [parameter["name"] for parameter in parameters]
        valid = {name: defaults[name] for name in names if name in defaults}
        for query in (valid | {name: value} for name in names for value in VALUES):
            path = pattern
            for name in [name for name in query if f"{{{name}}}" in pattern]:
                path = path.format(**{name: quote(str(query.pop(name)))})
            send_request(node, "GET", f"{path}?{urlencode(query)}")


def test_what_if_with_a_large_batching_buffer_finishes(start_cluster):
    line = create_line(create_buffer("store", 5), create_station("booth", "60s"))
    plant = create_plant(line)
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=plant, node_count=1))
    process_id = api.cluster.nodes[0]["process_group"]

    def measure_cpu_seconds(limit, **parameters):
        initial_seconds = read_cpu_seconds(process_id)
        change = {"object": "store", "set": {"capacity": 1_000_000, **parameters}}
        path = submit_scenario(api, horizon="1h", changes=[change])

        def has_ended():
            status = api.cluster.get_json(path)["status"]
            assert read_cpu_seconds(process_id) - initial_seconds < limit
            return status not in ("queued", "running")

        wait_until(has_ended, 300, 0.5)
        assert wait_for_scenario(api, path)["result"]["replication_count"] == 1
        return read_cpu_seconds(process_id) - initial_seconds

    unbatched_seconds = measure_cpu_seconds(math.inf)

    # A search of the buffer at each arrival takes over a minute of CPU time.
    measure_cpu_seconds(10 + 5 * unbatched_seconds, batch_size=5)
