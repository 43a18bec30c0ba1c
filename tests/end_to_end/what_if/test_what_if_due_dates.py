"""Which orders will be late, in what-ifs and in the rolling forecast."""

import json
import re

import pytest

from end_to_end.known_issues.plants import commit_request, create_parallel_lines
from local_cluster import REPOSITORY, parse_time, run_twinwarp, wait_until
from support.api_contract import SECOND, ApiClient
from support.what_if_support import run_scenario
from twinwarp import ApiError, Client

HOUR = 3600 * SECOND
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "lp": 0, "next": ["framing"]},
        {
            "name": "framing",
            "type": "station",
            "cycle_time": "60s",
            "lp": 1,
            "next": ["out"],
        },
        {"name": "out", "type": "sink", "lp": 2},
    ],
}


def create_orders(due_times):
    return [
        {"id": f"V{index}", "sequence": index, "due": due}
        for index, due in enumerate(due_times, 1)
    ]


def commit_orders(cluster, orders):
    time = Client(cluster.url).submit_orders(orders)
    wait_until(lambda: cluster.get_commit_point() > time)


def test_tenth_body_at_an_exponential_station(start_cluster):
    """The sum of ten exponential times is below its mean with probability 0.542."""
    plant = json.loads(json.dumps(PLANT))
    plant["objects"][1]["cycle_time"] = {"distribution": "exponential", "mean": "60s"}
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    start_time = parse_time(api.get_json("/v1/status")["start_time"])
    orders = create_orders([start_time + 601 * SECOND] * 10)
    probabilities = []
    for seed in range(0, 1000, 200):
        result = run_scenario(
            api,
            at=start_time,
            horizon="20m",
            changes=[{"orders": orders}],
            replications=200,
            seed=seed,
        )["result"]
        # The first body of a new plant precedes the orders of its instant.
        (tenth,) = (x for x in result["orders"] if x["id"] == "V9")
        probabilities.append(tenth["on_time_probability"])
    # Three standard deviations of 1,000 replications.
    assert sum(probabilities) / 5 == pytest.approx(0.542, abs=0.047)


def test_live_orders_in_every_interface(start_cluster, tmp_path):
    cluster = start_cluster("--baseline-threshold", "0s", plant=PLANT)
    api, client = ApiClient(cluster), Client(cluster.url)
    now = cluster.get_commit_point() // SECOND * SECOND
    # A body leaves each minute. The stop of the example delays each by an hour.
    due_times = [now - HOUR, now + HOUR // 2, now + 2 * HOUR, now + 99 * HOUR]
    orders = create_orders(due_times) + [{"id": "undated", "sequence": 9}]
    orders += [{"id": f"W{x}", "sequence": x} for x in range(10, 1500)]
    commit_orders(cluster, orders + [orders[3] | {"id": "last", "sequence": 1500}])
    assert [parse_time(x["due"]) for x in client.list_orders()[:4]] == due_times
    api.get_json("/v1/orders")

    path = REPOSITORY / "examples/what-ifs/late-orders.json"
    request = json.loads(path.read_text()) | {"at": cluster.get_commit_point()}
    request |= {"replications": 2, "extension": "0s"}
    result = run_scenario(api, **request)["result"]
    assert [
        (x["id"], x["on_time_probability"], x["baseline"]["on_time_probability"])
        for x in result["orders"]
    ] == [("V1", 0, 0), ("V2", 0, 1), ("V3", 1, 1), ("V4", 1, 1), ("last", None, None)]
    assert (result["late_order_count"], result["omitted_order_count"]) == (2, 0)
    second = result["orders"][1]
    delay = parse_time(second["departure"]["p50"]) - parse_time(
        second["baseline"]["departure"]["p50"]
    )
    assert delay == HOUR
    for engine in ("sequential", "time_warp"):
        assert run_scenario(api, **request, engine=engine)["result"] == result
    report = run_twinwarp("what-if", "--url", cluster.url, "--request", path).stdout
    assert re.search(r"V2 is due .* probability 0% .*; baseline: 100%", report)

    def find_metric():
        texts = [api.send_request("GET", "/metrics", node=x).body for x in range(5)]
        return b"\ntwinwarp_forecast_late_orders 1\n" in b"".join(texts)

    wait_until(find_metric)

    table = tmp_path / "orders.csv"
    table.write_text("VIN,seq,Due date\nV1,1,none\nV2,2,2099-01-11\nV3,3,\n")
    run_twinwarp("orders", "--url", cluster.url, table)
    first, second, third = client.list_orders()[:3]
    assert "due" not in first and second["due"].startswith("2099-01-11T23:59:59.")
    assert parse_time(third["due"]) == due_times[2]
    table.write_text("id,seq,model,color,Due date,Due time\nV2,2,,,2099-01-11,14:00\n")
    refusal = run_twinwarp("orders", "--url", cluster.url, table, check=False).stderr
    assert "column F (Due time): is part of the due time, and so is column E" in refusal
    for due in ("14:00", 1799042400, "2200-01-01", "soon", True):
        with pytest.raises(ApiError, match=r"orders\[0\].due"):
            client.submit_orders(create_orders([due]))


def test_differential_runs_follow_a_new_sequence(start_cluster, tmp_path):
    path = tmp_path / "plant.json"
    run_twinwarp("generate", "--objects", 2000, "--lps", 10, "--output", path)
    plant = json.loads(path.read_text())
    cluster = start_cluster("--baseline-threshold", "0s", plant=plant, node_count=1)
    api = ApiClient(cluster)
    source = next(x["name"] for x in plant["objects"] if x["type"] == "source")
    now = cluster.get_commit_point()
    orders = [x | {"source": source} for x in create_orders([now + 9 * HOUR] * 60)]
    commit_orders(cluster, orders)
    request = {
        "horizon": "24h",
        "at": cluster.get_commit_point(),
        "baseline": True,
        "extension": "0s",
        "changes": [{"orders": [orders[50] | {"sequence": 0}]}],
    }
    scenario = run_scenario(api, **request)
    assert scenario["execution"]["differential_run_count"] > 0
    result = scenario["result"]
    assert result == run_scenario(api, **request, engine="sequential")["result"]
    (rush,) = (x for x in result["orders"] if x["id"] == "V51")
    assert rush["departure"]["p50"] < rush["baseline"]["departure"]["p50"]


def test_order_on_a_parallel_line_ships_on_time(start_cluster):
    plant = create_parallel_lines(2, "10m")
    api = ApiClient(start_cluster(plant=plant, node_count=1))
    (order,) = create_orders([api.cluster.get_commit_point() + 2 * HOUR])
    commit_orders(api.cluster, [order | {"source": "0-in"}])
    commit_request(api, "/v1/inventory", {"objects": {"s1": ["V1"]}})

    result = run_scenario(api, at="now", horizon="3h")["result"]

    assert [order["on_time_probability"] for order in result["orders"]] == [1]


def test_order_that_ships_before_it_gets_its_due_time_is_on_time(start_cluster):
    cluster = start_cluster("--baseline-threshold=0s", plant=PLANT, node_count=1)
    orders = create_orders([cluster.get_commit_point() + HOUR] * 20)
    commit_orders(cluster, [order | {"due": "none"} for order in orders])
    request = {"at": cluster.get_commit_point(), "horizon": "2h", "baseline": True}
    request["changes"] = [{"orders": orders, "after": "10m"}]

    for engine in ("auto", "sequential"):
        result = run_scenario(ApiClient(cluster), engine=engine, **request)["result"]
        assert [order["on_time_probability"] for order in result["orders"]] == [1] * 20
