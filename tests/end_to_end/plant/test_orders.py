"""Production orders on a running cluster."""

import json

import pytest

from local_cluster import parse_time, run_twinwarp, run_twinwarp_json
from support.api_contract import (
    LINE_PLANT,
    MILLISECOND,
    SECOND,
    ApiClient,
    check_error,
    create_reading,
)
from support.what_if_support import run_scenario
from twinwarp import ApiError, Client

# Only an order gives "suv" or "red". The source supplies the bodies that it reads.
PLANT = {
    "format": 1,
    "variants": {"sedan": 1, "suv": 0},
    "colors": {"white": 1, "red": 0},
    "objects": [
        {"name": "in", "type": "source", "lp": 0, "next": ["belt"]},
        {
            "name": "belt",
            "type": "conveyor",
            "lp": 1,
            "capacity": 5,
            "travel_time": "10m",
            "pitch": "30s",
            "next": ["weld"],
        },
        {
            "name": "weld",
            "type": "station",
            "lp": 2,
            "cycle_time": "5m",
            "variant_cycle_times": {"suv": "10m"},
            "next": ["out"],
        },
        {"name": "out", "type": "sink", "lp": 3},
    ],
    "sensors": [{"name": "in.id", "object": "in", "kind": "body_id"}],
}


def create_orders(count, variant="suv"):
    return [
        {"id": f"V{x}", "sequence": x, "variant": variant, "color": "red"}
        for x in range(count)
    ]


def commit_orders(api, body, **options):
    response = api.send_request("POST", "/v1/orders", body, **options)
    assert response.status == 200, response.body
    order_time = parse_time(response.json["time"])
    api.cluster.wait_for_commit(order_time)
    return order_time


def get_job_count(scenario):
    return scenario["result"]["plant"]["job_count"]["mean"]


@pytest.fixture
def api(start_cluster):
    return ApiClient(start_cluster("--baseline-threshold", "0s", plant=PLANT))


def test_acknowledged_orders_survive_two_failures_and_replay(api):
    body = {"orders": create_orders(2000)}
    response = api.send_request("POST", "/v1/orders", body)
    assert response.json["accepted"] == 2000
    failed_nodes = api.get_json("/v1/status")["lps"][0]["replicas"][:2]
    for index in failed_nodes:
        api.cluster.kill_node(index)
    node = min(set(range(5)) - set(failed_nodes))
    order_time = parse_time(response.json["time"])
    api.cluster.wait_for_commit(order_time, node)
    start_time = api.cluster.get_commit_point(node) + 8 * SECOND
    readings = [
        create_reading("in.id", start_time + x * MILLISECOND, f"V{x}") for x in (0, 1)
    ]
    assert api.post_readings(readings, node).status == 200
    api.cluster.wait_for_commit(start_time + MILLISECOND, node)

    assert api.get_json("/v1/orders", node=node, at=order_time - 1)["orders"] == []
    orders = api.get_json("/v1/orders", node=node)["orders"]
    assert [x["id"] for x in orders] == [x["id"] for x in body["orders"]]
    assert [x["status"] for x in orders] == 2 * ["started"] + 1998 * ["planned"]
    assert parse_time(orders[0]["start_time"]) == start_time
    parts = api.get_json("/v1/objects/belt", node=node)["state"]["parts"]
    assert [(x["id"], x["variant"], x["color"]) for x in parts] == [
        ("V0", "suv", "red"),
        ("V1", "suv", "red"),
    ]
    verified = run_twinwarp_json("verify", "--url", api.cluster.urls[node])
    assert verified["reading_count"] == 2002


@pytest.mark.idle_cores
def test_what_ifs_build_the_orders_and_can_change_them(api, tmp_path):
    request = {"horizon": "111m", "replications": 4, "baseline": True}
    assert get_job_count(run_scenario(api, **request)) == 20

    order_time = commit_orders(api, {"orders": create_orders(30)})
    planned = run_scenario(api, **request)
    assert parse_time(planned["request"]["at"]) >= order_time
    assert get_job_count(planned) == 10

    # From an earlier time, the forecast would have filled the belt already.
    changes = [{"orders": create_orders(10, "sedan")}]
    changed = run_scenario(api, **request, at="now", changes=changes)
    assert get_job_count(changed) == 15

    path = tmp_path / "rush.csv"
    path.write_text("id,sequence,cancel\nV0,,yes\nV29,0,no\n")
    options = ("--at", "now", "--horizon", "25m", "--orders", path, "--watch", "V29")
    rushed = run_twinwarp_json("what-if", "--url", api.cluster.url, *options)
    assert rushed["result"]["departures"][0]["probability"] == 1
    assert rushed["result"]["departures"][0]["status"] == "not_started"
    assert api.get_json("/v1/orders")["orders"][0]["id"] == "V0"


@pytest.mark.idle_cores
def test_what_if_does_not_rebuild_a_shipped_body(start_cluster):
    objects = [
        {"name": "in", "type": "source", "lp": 0, "next": ["weld"]},
        PLANT["objects"][2] | {"lp": 1, "cycle_time": "100ms"},
        {"name": "out", "type": "sink", "lp": 2},
    ]
    objects[1]["variant_cycle_times"] = {"suv": "800ms"}
    api = ApiClient(start_cluster(plant=PLANT | {"objects": objects}))
    read_time = api.cluster.get_commit_point() + 3 * SECOND
    assert api.post_readings([create_reading("in.id", read_time, "V0")]).status == 200
    api.cluster.wait_for_commit(read_time + SECOND)

    def count_jobs(order):
        request = {"at": "now", "horizon": "2050ms", "changes": [{"orders": [order]}]}
        return get_job_count(run_scenario(api, **request))

    shipped_order, new_order = create_orders(2)
    assert count_jobs(shipped_order) - count_jobs(new_order) == 7


def test_csv_command_and_python_client(api, tmp_path):
    table = "Plan\r\nSeq;VIN;Model;Colour\r\n1.001;A;SUV;Red\r\n1.002;B;sedan;white\r\n"
    commit_orders(api, table.encode(), headers={"Content-Type": "text/csv"})
    path = tmp_path / "orders.csv"
    path.write_text(table + "1.003;C;suv;white\r\n")
    url = api.cluster.url
    assert run_twinwarp_json("orders", "--url", url, path)["order_count"] == 3
    listing = run_twinwarp("orders", "--url", url).stdout.splitlines()
    assert listing[1].split() == ["1001", "A", "suv", "red", "planned", "in"]

    with Client(url) as client:
        client.wait_for_commit(client.submit_orders([{"id": "B", "cancel": True}]))
        assert [x["id"] for x in client.list_orders()] == ["A", "C"]
        with pytest.raises(ApiError, match="must be one of white, red"):
            client.submit_orders([{"id": "D", "sequence": 1, "color": "pink"}])


def test_orders_name_bodies_without_readers_and_survive_a_plant_edit(
    start_cluster, tmp_path
):
    api = ApiClient(start_cluster(plant=LINE_PLANT))
    orders = [{"id": f"V{x}", "sequence": x} for x in range(3000)]
    api.cluster.wait_for_commit(commit_orders(api, {"orders": orders}) + 2 * SECOND)
    shipped = api.get_json("/v1/parts/V0")
    assert not shipped["present"]
    assert [x["object"] for x in shipped["locations"]] == ["seal", "queue", "weld"]

    path = tmp_path / "edited.json"
    path.write_text(json.dumps(LINE_PLANT | {"variants": {"suv": 0, "default": 1}}))
    run_twinwarp("plant", "apply", path, "--url", api.cluster.url)
    commit_orders(api, {"orders": [orders[-1] | {"variant": "suv"}]})

    listed = api.get_json("/v1/orders")["orders"]
    assert [x["id"] for x in listed] == [x["id"] for x in orders]
    assert (listed[0]["status"], listed[-1]["variant"]) == ("started", "suv")
    run_twinwarp("verify", "--url", api.cluster.url)


def test_request_with_an_invalid_order_stores_nothing(api):
    invalid = create_orders(3) + [{"id": "X", "sequence": 3, "variant": "van"}]
    for body, text in [
        ({"orders": invalid}, 'orders[3].variant="van"'),
        ({"orders": create_orders(10001)}, "1 to 10000"),
        (b"id,sequence\nA,first\n", "row 2, column B"),
        (b"", "id and sequence"),
    ]:
        response = api.send_request("POST", "/v1/orders", body)
        check_error(response, 400, "invalid", text)
    commit_orders(api, {"orders": [{"id": "V9", "sequence": 9}]})
    assert [x["id"] for x in api.get_json("/v1/orders")["orders"]] == ["V9"]


def test_simulate_builds_orders_on_an_imported_plant(tmp_path):
    tables = {
        "variants": "variant,weight\nsedan,1\nsuv,0\n",
        "objects": "name,type,cycle time,capacity,travel time,pitch (s),components\n"
        "in,source\nroofs,source\nbelt,conveyor,,1,1s,2\n"
        "join,assembly,1m,,,,roofs\nout,sink\n",
        "links": "from,to,variants\nin,belt\nbelt,join\nroofs,join,suv\njoin,out\n",
        "times": "object,variant,cycle time\njoin,suv,2m\n",
    }
    directory = tmp_path / "plant"
    directory.mkdir()
    for name, text in tables.items():
        (directory / f"{name}.csv").write_text(text)
    plant_path = tmp_path / "plant.json"
    run_twinwarp("import", directory, "--output", plant_path)
    objects = json.loads(plant_path.read_text())["objects"]
    assert objects[2]["pitch"] == "2s"
    orders_path = tmp_path / "orders.json"
    orders = [{"id": f"V{x}", "sequence": x, "variant": "suv"} for x in range(5)]
    orders_path.write_text(json.dumps(orders))

    options = ("--duration", "20m2s", "--orders", orders_path)
    result = run_twinwarp_json("simulate", plant_path, *options)

    # Ten sedans, and five SUVs with their roofs.
    assert result["parts"]["shipped"] == 20


@pytest.mark.parametrize(
    "sensors", [[], [{"name": "reader", "object": "booth", "kind": "body_id"}]]
)
def test_simulate_starts_no_body_before_its_orders(tmp_path, sensors):
    objects = [
        {"name": "in", "type": "source", "next": "store"},
        {"name": "store", "type": "buffer", "capacity": 40, "next": "booth"},
        {"name": "booth", "type": "station", "cycle_time": "60s", "next": "out"}
        | {"changeover": {"by": "color", "time": "60s"}},
        {"name": "out", "type": "sink"},
    ]
    plant_path, orders_path = tmp_path / "plant.json", tmp_path / "orders.json"
    plant_path.write_text(json.dumps(PLANT | {"objects": objects, "sensors": sensors}))
    orders_path.write_text(json.dumps({"orders": create_orders(200)}))
    options = ("--duration=3601s", "--orders", orders_path)
    kpis = run_twinwarp_json("simulate", plant_path, *options)["kpis"]["plant"]
    assert (kpis["job_count"], kpis["setup_share"]) == (60, 0)


def test_orders_are_listed_in_their_order_across_a_wrap(start_cluster):
    api = ApiClient(start_cluster("--forecast-horizon=0s", plant=PLANT, node_count=1))
    sequences = [9998, 9999, 0, 1]
    commit_orders(api, {"orders": [{"id": f"J{x}", "sequence": x} for x in sequences]})
    assert [x["sequence"] for x in api.get_json("/v1/orders")["orders"]] == sequences
