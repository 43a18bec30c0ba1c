"""A node that was paused or cut off neither answers from the past nor acts on it."""

import contextlib
import copy
import http.client
import json
import time
from urllib.parse import urlsplit

import pytest

from end_to_end.faults.test_recovery_faults import (  # noqa: F401
    CLOCK_AHEAD,
    run_scenario,
)
from harness.faults import pause_nodes
from harness.markers import requires_virtual_devices
from ingest_support import INGEST_PLANT, SECOND, list_holding_sources
from local_cluster import REPOSITORY, parse_time, wait_until

STALE_NODE = 4
OPTIONS = ("--forecast-horizon=0s", "--max-hold=10m")
PLANT = copy.deepcopy(INGEST_PLANT) | {"colors": {"red": 1, "white": 1}}
PLANT["objects"][0]["interval"] = "1h"
UNKNOWN_SCENARIO_ID = "0" * 16
# These describe the node that is asked.
LOCAL_PATHS = ["/", "/dashboard.js", "/dashboard.css", "/openapi.json", "/metrics"]
LOCAL_PATHS += ["/healthz", "/readyz", "/readyz/ingest", "/v1/node", "/v1/routes"]
LOCAL_PATHS += ["/v1/routing", "/v1/refusals"]


def request_json(cluster, method, path, body=None):
    response = cluster.send_until_decided(method, path, body)
    assert response.status in (200, 204), response.body
    return response.body and response.json


def start_request(cluster, method, target, body):
    """Returns a connection to STALE_NODE on which the request has been sent."""
    address = urlsplit(cluster.urls[STALE_NODE]).netloc
    connection = http.client.HTTPConnection(address, timeout=60)
    connection.request(
        method, target, json.dumps(body) if isinstance(body, dict) else body
    )
    return connection


def create_edited_plant():
    """Gives the name `weld` to another object, and adds a name of each kind."""
    plant = copy.deepcopy(PLANT)
    source, first, second, _ = plant["objects"]
    source["next"] = ["tack"]
    first.update(name="tack", renamed_from="weld", next=["weld"])
    second.update(name="weld", renamed_from="seal")
    for sensor in plant["sensors"]:
        sensor["object"] = {"weld": "tack", "seal": "weld"}[sensor["object"]]
    plant["colors"]["blue"] = 1
    plant["objects"].append(
        {"name": "gun", "type": "robot", "station": "weld", "area": "annex"}
    )
    plant["sensors"].append({"name": "weld.status", "object": "gun", "kind": "analog"})
    return plant


def list_requests(plant, at):
    """Returns (method, pattern, placeholder value, query, body) for every route."""
    instant, interval = f"at={at}", f"from={at - SECOND // 2}&to={at}"
    reading = {"sensor": "weld.status", "time": at, "value": 3}
    order = {"id": "VIN1", "sequence": 1, "color": "blue"}
    stop = {"changes": [{"object": "tack", "stop_for": "1s"}]}
    reads = [(path, "", "") for path in LOCAL_PATHS]
    for name in "summary map orders diagnostics snapshot".split():
        reads.append((f"/v1/{name}", "", instant))
    for name in "plant sensors layout objects/{name}/sensors".split():
        reads += [(f"/v1/{name}", "weld", x) for x in ("", instant, "revision=1")]
    for name in "commit status cluster plant/revisions scenarios".split():
        reads.append((f"/v1/{name}", "", ""))
    for name in ("weld", "gun"):
        reads += [
            ("/v1/objects/{name}", name, instant),
            ("/v1/objects/{name}/history", name, interval),
            ("/v1/kpis", "", f"object={name}&{interval}"),
            ("/v1/readings", "", f"object={name}&{interval}"),
            ("/v1/events", "", f"object={name}&types=status&{interval}"),
        ]
    reads += [
        ("/v1/objects/{name}", "gun", "consistency=speculative"),
        ("/v1/readings", "", f"sensor=weld.status&{interval}"),
        ("/v1/kpis/stations", "", interval),
        ("/v1/losses", "", f"area=annex&{interval}"),
        ("/v1/sensors/{name}/trend", "weld.status", interval),
        ("/v1/late-readings", "", f"sensor=weld.status&{interval}"),
        ("/v1/alarms", "", f"area=annex&{instant}"),
        ("/v1/estimates", "", f"area=annex&{instant}"),
        ("/v1/parts/{id}", "P0-0", instant),
        ("/v1/segment", "", f"lp=1&{instant}"),
        ("/v1/forecast", "", "area=annex"),
        ("/v1/forecast/record", "", ""),
        ("/v1/series-claims", "", ""),
        ("/v1/audit", "", interval),
        ("/v1/table-rows", "", "begin=fe"),
        ("/v1/tokens", "", ""),
        ("/v1/cluster/pending", "", ""),
        ("/v1/node/upgrade", "", "id=1"),
        ("/v1/scenarios/{id}", UNKNOWN_SCENARIO_ID, "area=annex"),
        ("/v1/scenarios/{id}/csv", UNKNOWN_SCENARIO_ID, ""),
    ]
    return [("GET", *read, None) for read in reads] + [
        ("POST", "/v1/readings", "", "", {"readings": [reading]}),
        ("POST", "/api/v2/write", "", "", f"weld status=4 {at}".encode()),
        ("POST", "/v1/orders", "", "", {"orders": [order]}),
        ("POST", "/v1/changes", "", "", stop),
        ("POST", "/v1/inventory", "", "", {"objects": {"seal": []}}),
        ("POST", "/v1/plant", "", "dry_run=true", plant),
        ("POST", "/v1/scenarios", "", "", stop | {"horizon": "1m", "at": at}),
        ("POST", "/v1/cluster", "", "", b""),
        ("POST", "/v1/series-claims", "", "", b""),
        ("POST", "/v1/late-pages", "", "", b""),
        ("PATCH", "/v1/settings", "", "", {"max_hold": "10m"}),
        ("POST", "/v1/node/upgrade", "", "id=1", None),
        ("PUT", "/v1/node/upgrade", "", "id=0", None),
        ("PUT", "/v1/tokens/{name}", "erp", "", {}),
        ("DELETE", "/v1/tokens/{name}", "erp", "", None),
        ("PUT", "/v1/backup", "", instant, None),
        ("PUT", "/v1/nodes/{index}/drain", "9", "", None),
        ("PUT", "/v1/nodes/{index}/lost", "9", "", None),
        ("DELETE", "/v1/nodes/{index}/drain", "3", "", None),
        ("DELETE", "/v1/sources/{name}", "gateway", "", None),
        ("DELETE", "/v1/scenarios/{id}", UNKNOWN_SCENARIO_ID, "", None),
    ]


def summarize_response(method, target, status, body):
    """Returns the part of a response that is equal on all nodes."""
    path = target.partition("?")[0]
    if path == "/v1/status":
        fields = json.loads(body)
        if not fields["confirmed"]:
            return 503, None
        return status, (fields["revision"], fields["history_start"])
    is_variable = path in (*LOCAL_PATHS, "/v1/commit", "/v1/scenarios")
    if method != "GET" or status != 200 or is_variable or "speculative" in target:
        return status, None
    return status, body


@pytest.mark.parametrize("is_isolated", [False, True])
def test_no_route_answers_by_a_former_plant_or_retention(start_cluster, is_isolated):
    cluster = start_cluster(*OPTIONS, plant=PLANT)
    request_json(cluster, "PATCH", "/v1/settings", {"retention": "1s"})
    cluster.wait_for_commit(time.time_ns(), STALE_NODE)
    plant = create_edited_plant()
    with contextlib.ExitStack() as cleanup:
        with pause_nodes(cluster, [STALE_NODE]):
            request_json(cluster, "PATCH", "/v1/settings", {"retention": "0s"})
            edit = request_json(cluster, "POST", "/v1/plant", plant)
            at = parse_time(edit["after"]) + SECOND
            cluster.wait_for_commit(at + 2 * SECOND)
            pending = []
            # The PATCH changes the answer of GET /v1/cluster, so it goes first.
            for method, pattern, value, query, body in list_requests(plant, at)[::-1]:
                path = pattern.format(name=value, id=value, index=value)
                request = method, f"{path}?{query}".rstrip("?")
                response = cluster.send_until_decided(*request, body)
                expected = summarize_response(*request, response.status, response.body)
                connection = start_request(cluster, *request, body)
                cleanup.callback(connection.close)
                pending.append((request, expected, connection))
            if is_isolated:
                cleanup.enter_context(pause_nodes(cluster, range(STALE_NODE)))
        wrong_statuses = {}
        for request, expected, connection in pending:
            response = connection.getresponse()
            actual = summarize_response(*request, response.status, response.read())
            if actual not in (expected, (503, None)):
                wrong_statuses[request] = response.status
    assert wrong_statuses == {}


def test_list_requests_has_every_route():
    paths = json.loads((REPOSITORY / "docs/openapi.json").read_text())["paths"]
    assert {request[:2] for request in list_requests(PLANT, 0)} == {
        (method.upper(), path)
        for path, operations in paths.items()
        for method in operations.keys() - {"parameters"}
    }


def list_modifications(retention, color, stop_duration, drain_method):
    order = {"id": "VIN1", "sequence": 1, "color": color}
    stop = {"object": "seal", "stop_for": stop_duration}
    return [
        ("PATCH", "/v1/settings", {"retention": retention}),
        (drain_method, "/v1/nodes/3/drain", None),
        ("DELETE", "/v1/sources/gateway", None),
        ("POST", "/v1/orders", {"orders": [order]}),
        ("POST", "/v1/changes", {"changes": [stop]}),
    ]


@pytest.mark.parametrize("closes_connections", [False, True])
def test_abandoned_requests_do_not_undo_later_ones(start_cluster, closes_connections):
    cluster = start_cluster(*OPTIONS, plant=PLANT)

    def send_heartbeat():
        batch = {"source": "gateway", "watermark": time.time_ns(), "readings": []}
        outcome = request_json(cluster, "POST", "/v1/readings", batch)
        return parse_time(outcome["commit_point"])

    with contextlib.ExitStack() as connections:
        with pause_nodes(cluster, [STALE_NODE]):
            cluster.wait_for_commit(time.time_ns())
            for request in list_modifications("1h", "red", "8h", "PUT"):
                connections.callback(start_request(cluster, *request).close)
            if closes_connections:
                connections.close()
            for request in list_modifications("0s", "white", "0s", "DELETE"):
                wait_until(lambda: cluster.send_until_decided(*request).status < 300)
            cluster.wait_for_commit(time.time_ns() + 2 * SECOND)
            wait_until(lambda: send_heartbeat() and list_holding_sources(cluster))
        wait_until(
            lambda: cluster.get_json("/v1/status")["nodes"][STALE_NODE]["state"]
            != "evicted"
        )
    assert list_holding_sources(cluster) == {"gateway"}
    end_time = time.time_ns() + 2 * SECOND
    wait_until(lambda: send_heartbeat() >= end_time)

    status = cluster.get_json("/v1/status")
    assert status["settings"]["retention"] == "0"
    assert status["nodes"][3]["state"] != "drained"
    assert [x["color"] for x in cluster.get_json("/v1/orders")["orders"]] == ["white"]
    assert cluster.get_json("/v1/objects/seal")["state"]["status"] != "down"


def test_request_on_a_closed_connection_has_no_effect(start_cluster):
    cluster = start_cluster(*OPTIONS, plant=PLANT)
    with pause_nodes(cluster, [STALE_NODE]):
        cluster.wait_for_commit(time.time_ns())
        start_request(cluster, "PATCH", "/v1/settings", {"retention": "1h"}).close()
    cluster.wait_for_commit(time.time_ns() + 2 * SECOND, STALE_NODE)
    assert cluster.get_json("/v1/status")["settings"]["retention"] == "0"


def test_added_area_does_not_change_an_earlier_answer(start_cluster):
    cluster = start_cluster(*OPTIONS, plant=PLANT, node_count=1)
    target = f"/v1/alarms?area=annex&at={cluster.get_commit_point()}"
    assert cluster.send_until_decided("GET", target).status == 400
    edit = request_json(cluster, "POST", "/v1/plant", create_edited_plant())
    cluster.wait_for_commit(parse_time(edit["after"]) + 1)
    assert cluster.send_until_decided("GET", target).status == 400
    assert cluster.get_json("/v1/alarms?area=annex")["alarms"] == []


@pytest.mark.idle_cores
def test_what_if_forecast_reads_ignore_a_wrong_clock(start_cluster, monkeypatch):
    cluster = start_cluster(plant=PLANT)
    cluster.kill_node(STALE_NODE)
    with monkeypatch.context() as environment:
        for name, value in CLOCK_AHEAD.items():
            environment.setenv(name, value)
        cluster.start_node(STALE_NODE)
    summary = cluster.get_json("/v1/summary?consistency=speculative", STALE_NODE)
    batch = {"readings": [{"sensor": "unknown", "time": time.time_ns(), "value": 1}]}
    cluster.send_until_decided("POST", "/v1/readings", batch, STALE_NODE)
    log = cluster.get_json("/v1/refusals", STALE_NODE)
    times = [summary["time"], log["complete_since"], log["refusals"][0]["refused_at"]]
    scenario = cluster.send_until_decided(
        "POST", "/v1/scenarios", {"horizon": "1m", "changes": []}, STALE_NODE
    )
    times.append(cluster.get_json(scenario.headers["Location"])["submitted_at"])
    assert max(map(parse_time, times)) < time.time_ns() + 60 * SECOND
    assert cluster.get_json("/v1/forecast", STALE_NODE)["age_seconds"] < 1800


@requires_virtual_devices
def test_orders_through_a_slow_link_keep_their_order(run_scenario):  # noqa: F811
    def scenario(cluster):
        coordinator = cluster.get_json("/v1/status")["coordinator"]
        slow_node = (coordinator + 1) % 5
        links = [(peer, slow_node) for peer in range(5) if peer != slow_node]
        change = {"changes": [{"type": "station", "stop_for": "0s"}]}
        with cluster.network.delay_packets(links, 0.1):
            cluster.wait_for_commit(time.time_ns() + 2 * SECOND)
            responses = [
                cluster.send_until_decided("POST", "/v1/changes", change, node)
                for node in (coordinator, slow_node) * 3
            ]
        times = [response.json["time"] for response in responses]
        assert times == sorted(set(times))

    run_scenario(scenario, cuts_links=True)
