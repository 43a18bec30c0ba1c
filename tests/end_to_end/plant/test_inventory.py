"""Inventories and manual corrections on a running cluster."""

import contextlib
import http.client
import json
from concurrent.futures import ThreadPoolExecutor
from time import time_ns
from urllib.parse import urlsplit

import pytest

from end_to_end.known_issues.plants import (
    commit_request,
    create_line,
    create_plant,
    create_station,
)
from local_cluster import (
    parse_time,
    read_peak_memory_mib,
    run_twinwarp,
    run_twinwarp_json,
    wait_until,
)
from support.api_contract import SECOND, ApiClient
from twinwarp import ApiError, Client

# Nothing moves during a test unless a correction frees the station.
PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "interval": "9h", "lp": 0, "next": ["store"]},
        {"name": "store", "type": "buffer", "capacity": 3, "lp": 1, "next": ["weld"]},
        {
            "name": "weld",
            "type": "station",
            "lp": 2,
            "cycle_time": "10000h",
            "initial_parts": 1,
            "next": ["out"],
        },
        {"name": "out", "type": "sink", "lp": 3},
    ],
}


def list_contents(api, time, node=0):
    api.cluster.wait_for_commit(time, node)
    states = {
        x: api.get_json(f"/v1/objects/{x}", node=node, at=time)["state"]
        for x in ("store", "weld")
    }
    return {name: [x["id"] for x in state["parts"]] for name, state in states.items()}


def test_acknowledged_inventory_survives_two_failures_and_replay(start_cluster):
    api = ApiClient(start_cluster(plant=PLANT))
    objects = {"store": ["B", "P2-0"], "weld": ["A"]}
    response = api.send_request("POST", "/v1/inventory", {"objects": objects})
    assert response.status == 200, response.body
    failed_nodes = api.get_json("/v1/status")["lps"][1]["replicas"][:2]
    for index in failed_nodes:
        api.cluster.kill_node(index)
    node = min(set(range(5)) - set(failed_nodes))
    time = parse_time(response.json["time"])

    assert list_contents(api, time, node) == objects
    parts = api.get_json("/v1/summary", node=node)["parts"]
    assert (parts["entered"], parts["present"]) == (3, 3)
    verified = run_twinwarp_json("verify", "--url", api.cluster.urls[node])
    assert verified["reading_count"] == 5


def test_commands_and_client_correct_bodies(start_cluster, tmp_path):
    api = ApiClient(start_cluster(plant=PLANT, node_count=1))
    url = api.cluster.url
    table = tmp_path / "stock.csv"
    table.write_text("Stock\nLocation;VIN;Position\nstore;C;2\nweld;A;1\nstore;B;1\n")
    time = parse_time(run_twinwarp_json("inventory", "--url", url, table)["time"])
    assert list_contents(api, time) == {"store": ["B", "C"], "weld": ["A"]}

    table.write_text("object,id\nstore,D\nweld,E\nstore,E\n")
    result = run_twinwarp("inventory", "--url", url, table, check=False)
    assert 'row 4: id="E": repeats row 3' in result.stderr
    changes = tmp_path / "changes.json"
    for change, expected in [
        ({"part": "B", "move_to": "weld"}, "it is full"),
        ({"part": "D", "remove": True}, "was not in the plant"),
    ]:
        changes.write_text(json.dumps([change]))
        result = run_twinwarp("change", "--url", url, changes, check=False)
        assert result.returncode != 0 and expected in result.stderr
    changes.write_text(json.dumps([{"part": "B", "remove": True}]))
    run_twinwarp("change", "--url", url, changes)

    client = Client(url)
    time = client.move_part("A", "store")
    assert list_contents(api, time) == {"store": ["C", "A"], "weld": []}
    assert list_contents(api, client.remove_part("A")) == {"store": [], "weld": ["C"]}
    with pytest.raises(ApiError, match=r"objects.store\[3\].*capacity=3"):
        client.submit_inventory({"store": list("WXYZ")})
    changes.write_text(json.dumps([{"object": "store", "set": {"capacity": 4}}]))
    run_twinwarp("change", "--url", url, changes)
    time = client.submit_inventory({"store": list("WXYZ")})
    assert list_contents(api, time) == {"store": list("WXYZ"), "weld": ["C"]}
    with pytest.raises(ApiError, match="only the live plant"):
        client.submit_scenario("1h", [{"part": "C", "remove": True}])
    run_twinwarp("verify", "--url", url)


def test_markers_of_missing_ids_are_no_bodies(start_cluster):
    client = Client(start_cluster(plant=PLANT, node_count=1).url)
    for marker in ("NULL", "0", "EMPTY", "NOREAD", "unknown"):
        with pytest.raises(ApiError, match="failed read or an empty register"):
            client.submit_inventory({"store": [marker]})
        with pytest.raises(ApiError, match="failed read or an empty register"):
            client.move_part(marker, "store")


def test_queued_inventories_stay_within_the_memory_budget(start_cluster):
    cluster = start_cluster(plant=PLANT, node_count=1)
    body = {"objects": {"n" * 200: [1] * 200_000}}

    def post_inventory(_):
        return cluster.send_request("POST", "/v1/inventory", body).status

    with ThreadPoolExecutor(16) as pool:
        statuses = set(pool.map(post_inventory, range(16)))
    assert statuses - {503} == {400}
    assert read_peak_memory_mib(cluster.nodes[0]["process_group"]) < 512
    body = {"objects": {"store": ["A"]}}
    assert cluster.send_until_decided("POST", "/v1/inventory", body).status == 200


def test_inventories_beyond_those_in_progress_are_refused(start_cluster):
    cluster = start_cluster(plant=PLANT, node_count=1)
    body = {"objects": {"store": ["A"]}}

    def is_one_of_a_burst_refused():
        with contextlib.ExitStack() as cleanup:
            address = urlsplit(cluster.url).netloc
            connections = [http.client.HTTPConnection(address) for _ in range(64)]
            for connection in connections:
                cleanup.callback(connection.close)
                connection.connect()
            for connection in connections:
                connection.request("POST", "/v1/inventory", json.dumps(body))
            bodies = [x.getresponse().read() for x in connections]
        return any(b"16 inventories in progress" in x for x in bodies)

    wait_until(is_one_of_a_burst_refused)
    assert cluster.send_until_decided("POST", "/v1/inventory", body).status == 200


def test_commands_fail_if_one_of_several_bodies_is_rejected(start_cluster, tmp_path):
    cluster = start_cluster(plant=PLANT, node_count=1)
    url = cluster.url
    table = tmp_path / "stock.csv"
    table.write_text("object,id\nstore,C\nstore,D\nweld,E\n")
    run_twinwarp("inventory", "--url", url, table)
    changes = tmp_path / "changes.json"
    changes.write_text(json.dumps([{"part": x, "move_to": "store"} for x in "AB"]))

    result = run_twinwarp("change", "--url", url, changes, check=False)

    assert result.returncode != 0 and 'object="store" rejected' in result.stderr

    table.write_text("object,id\nstore,C\nstore,D\nstore,F\n")
    time = time_ns() + 3 * SECOND
    change = {"object": "store", "set": {"capacity": 2}}
    api = ApiClient(cluster)
    request = {"changes": [change], "time": time - SECOND}
    assert api.send_request("POST", "/v1/changes", request).status == 200
    result = run_twinwarp("inventory", "--url", url, "--time", time, table, check=False)
    assert result.returncode != 0 and "a body of it: store;" in result.stderr


def test_trace_of_a_returned_body_has_its_last_stay(start_cluster):
    belt = {"name": "belt", "type": "conveyor", "capacity": 9, "travel_time": "200ms"}
    plant = create_plant(create_line(create_station("weld", "500ms"), belt))
    api = ApiClient(start_cluster("--initial-downtime=10s", plant=plant, node_count=1))
    move = {"changes": [{"part": "P0-1", "move_to": "belt"}]}
    for _ in range(2):
        move_time = commit_request(api, "/v1/changes", move)
        api.cluster.wait_for_commit(move_time + SECOND)

        trace = api.get_json("/v1/parts/P0-1")

        assert not trace["present"] and parse_time(trace["last_seen"]) >= move_time
        assert [location["object"] for location in trace["locations"]] == ["belt"]
