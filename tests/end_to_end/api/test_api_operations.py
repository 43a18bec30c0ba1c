"""The OpenAPI file, access control, health checks and metrics."""

import contextlib
import http.client
import re
import ssl
import time
from urllib.parse import urlsplit

import jsonschema

from local_cluster import REPOSITORY, run_twinwarp, wait_until
from support.api_contract import (
    DOCUMENT,
    LINE_PLANT,
    SECOND,
    ApiClient,
    check_error,
    create_reading,
    list_operations,
    resolve_reference,
)

GRANTED_ROLES = {
    None: {"public"},
    "ingest": {"public", "any", "ingest"},
    "read": {"public", "any", "read"},
    "plan": {"public", "any", "read", "plan"},
    "admin": {"public", "any", "ingest", "read", "plan", "admin"},
}


def list_query_parameters(operation):
    parameters = map(resolve_reference, operation.get("parameters", []))
    return {entry["name"] for entry in parameters if entry["in"] == "query"}


def test_openapi_file_lists_exactly_the_served_routes(line_api):
    assert line_api.get_json("/openapi.json") == DOCUMENT
    for schema in DOCUMENT["components"]["schemas"].values():
        jsonschema.Draft202012Validator.check_schema(schema)
    assert {
        (route["method"], route["path"]): (route["role"], {*route["query_parameters"]})
        for route in line_api.get_json("/v1/routes")["routes"]
    } == {
        (method, path): (operation["x-role"], list_query_parameters(operation))
        for method, path, operation in list_operations()
    }


def test_each_get_without_arguments_matches_its_schema(line_api):
    for method, path, operation in list_operations():
        parameters = map(resolve_reference, operation.get("parameters", []))
        if method == "GET" and not any(entry.get("required") for entry in parameters):
            assert line_api.send_request("GET", path).status == 200, path


def test_each_operation_requires_its_documented_role(start_cluster):
    cluster = start_cluster("--tls", plant=LINE_PLANT, node_count=1)
    credentials = cluster.directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "ca.pem")
    client = http.client.HTTPSConnection(urlsplit(cluster.url).netloc, context=context)
    with contextlib.closing(client):
        for role, granted_roles in GRANTED_ROLES.items():
            token_file = credentials / "tokens" / f"{role}.token"
            token = token_file.read_text().strip() if role else "unknown"
            headers = {"Authorization": f"Bearer {token}"}
            for method, path, operation in list_operations():
                # An authorized request fails on the parameter and has no effect.
                target = re.sub("{.*}", "0", path) + "?unknown"
                client.request(method, target, None, headers)
                response = client.getresponse()
                response.read()
                refusal = 403 if role else 401
                expected = 400 if operation["x-role"] in granted_roles else refusal
                assert response.status == expected, (role, method, path)

    options = ("--url", cluster.url, "--ca-file", credentials / "ca.pem")
    assert "Authorization" in run_twinwarp("status", *options, check=False).stderr
    status = run_twinwarp("status", *options, "--token-file", token_file).stdout
    assert re.search("warning: .*tolerates no", status)


def test_web_page_from_another_origin_cannot_write(line_api):
    reading = create_reading("weld.current", time.time_ns() + 30 * SECOND, 1)
    body = {"readings": [reading]}
    for headers in (
        {"Origin": "http://site.test", "Content-Type": "text/plain"},
        {"Origin": "null"},
        {"Origin": "http://site.test", "Host": "site.test"},
    ):
        response = line_api.send_request("POST", "/v1/readings", body, headers=headers)
        check_error(response, 403, "forbidden")
        assert "Access-Control-Allow-Origin" not in response.headers

    headers = {"Origin": line_api.cluster.url}
    response = line_api.send_request("POST", "/v1/readings", body, headers=headers)
    assert response.json["accepted"] == 1


def test_metrics_include_every_series_that_an_alert_uses(line_api):
    rules = (REPOSITORY / "monitoring/alerts.yml").read_text()
    expected = set(re.findall(r"twinwarp_\w+", rules))
    # Only a node with credentials has it; test_deployment.py checks its values.
    expected.remove("twinwarp_certificate_expiry_timestamp_seconds")
    # Only an object that disagrees has it; see test_tracking.py.
    expected.remove("twinwarp_sensor_disagreement_seconds")
    # Only a plant with thresholds has it; see test_what_if_thresholds.py.
    expected.remove("twinwarp_forecast_threshold_seconds")
    # Likewise for due times; see test_what_if_due_dates.py.
    expected.remove("twinwarp_forecast_late_orders")

    def has_expected_series():
        line_api.post_readings([], source="gateway", watermark=time.time_ns())
        coordinator = line_api.get_json("/v1/status")["coordinator"]
        text = line_api.send_request("GET", "/metrics", node=coordinator).body.decode()
        return expected <= set(re.findall(r"^\w+", text, re.MULTILINE))

    wait_until(has_expected_series)
    line_api.send_request("DELETE", "/v1/sources/gateway")


def test_metrics_count_refusals_and_escape_source_names(line_api):
    line_api.post_readings([create_reading("x", 1, 1)] * 3, source='a"} 9\\')
    lines = line_api.send_request("GET", "/metrics").body.decode().splitlines()
    assert (
        "twinwarp_source_refused_readings_total"
        r'{code="unknown_sensor",source="a\"} 9\\"} 3'
    ) in lines


def test_node_without_a_quorum_is_alive_but_not_ready(start_cluster):
    cluster = start_cluster(plant=LINE_PLANT)
    api = ApiClient(cluster)
    assert api.get_json("/readyz") == {"ready": True}
    for index in (1, 2, 3):
        cluster.kill_node(index)

    wait_until(lambda: cluster.send_request("GET", "/readyz").status == 503)
    assert api.get_json("/healthz") == {"alive": True}
    for path in ("/v1/commit", "/v1/summary"):
        check_error(cluster.send_request("GET", path), 503, "unavailable")
    assert not api.get_json("/v1/status")["healthy"]
