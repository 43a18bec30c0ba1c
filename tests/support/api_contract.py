"""A client that checks every exchange against docs/openapi.json."""

import json
import re
from typing import Any, Iterator, Optional
from urllib.parse import urlencode

import jsonschema

from local_cluster import REPOSITORY, LocalCluster, Response

DOCUMENT = json.loads((REPOSITORY / "docs/openapi.json").read_text())
MILLISECOND = 10**6
SECOND = 10**9

# A deterministic line. `seal` is its bottleneck, at 12,000 jobs per hour.
LINE_PLANT = {
    "format": 1,
    "objects": [
        {"name": "in", "type": "source", "lp": 0, "next": ["weld"]},
        {
            "name": "weld",
            "type": "station",
            "lp": 0,
            "cycle_time": "100ms",
            "next": ["queue"],
        },
        {"name": "queue", "type": "buffer", "lp": 1, "capacity": 1, "next": ["seal"]},
        {
            "name": "seal",
            "type": "station",
            "lp": 2,
            "cycle_time": "300ms",
            "next": ["out"],
        },
        {"name": "out", "type": "sink", "lp": 3},
    ],
    "sensors": [
        {"name": "weld.fault", "object": "weld", "kind": "fault"},
        {"name": "weld.current", "object": "weld", "kind": "analog"},
        {"name": "seal.flow", "object": "seal", "kind": "analog", "min": 0, "max": 9},
    ],
}


def resolve_reference(node: Any) -> Any:
    if "$ref" not in node:
        return node
    _, _, section, name = node["$ref"].split("/")
    return DOCUMENT["components"][section][name]


def list_operations() -> Iterator[tuple[str, str, Any]]:
    """Yields the method, path pattern and description of each operation."""
    for pattern, operations in DOCUMENT["paths"].items():
        for method, operation in operations.items():
            yield method.upper(), pattern, operation


def find_operation(method: str, path: str) -> Optional[Any]:
    for candidate, pattern, operation in list_operations():
        if candidate == method and re.fullmatch(re.sub("{.*}", "[^/]+", pattern), path):
            return operation
    return None


def validate_json(value: Any, schema: Any) -> None:
    root = schema | {"components": DOCUMENT["components"]}
    jsonschema.Draft202012Validator(root).validate(value)


def validate_response(operation: Any, response: Response) -> None:
    responses = operation["responses"]
    description = responses.get(str(response.status), responses["default"])
    content = resolve_reference(description).get("content")
    if content is None:
        assert response.body == b""
        return
    media_type = response.headers.get_content_type()
    schema = content[media_type]["schema"]
    if media_type == "application/json":
        validate_json(response.json, schema)
    elif media_type == "application/x-ndjson":
        for line in response.body.splitlines():
            validate_json(json.loads(line), schema)


def create_reading(sensor: str, time: Any, value: Any, **fields: Any) -> Any:
    return {"sensor": sensor, "time": time, "value": value, **fields}


class ApiClient:
    """Repeats a request after 503. Keyword arguments are query parameters."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster

    def send_request(
        self,
        method: str,
        path: str,
        body: Any = None,
        node: int = 0,
        headers: Optional[dict[str, str]] = None,
        **query: Any,
    ) -> Response:
        # `from` is a keyword in Python.
        parameters = {name.rstrip("_"): value for name, value in query.items()}
        target = f"{path}?{urlencode(parameters)}" if query else path
        response = self.cluster.send_until_decided(
            method, target, body, node, headers=headers
        )
        operation = find_operation(method, path)
        if operation is not None:
            validate_response(operation, response)
            if isinstance(body, dict) and response.status < 300:
                content = operation["requestBody"]["content"]
                validate_json(body, content["application/json"]["schema"])
        return response

    def get_json(self, path: str, **options: Any) -> Any:
        response = self.send_request("GET", path, **options)
        assert response.status == 200, response.body
        return response.json

    def post_readings(self, readings: Any, node: int = 0, **fields: Any) -> Response:
        body = {"readings": readings, **fields}
        return self.send_request("POST", "/v1/readings", body, node)

    def export_readings(self, **options: Any) -> list[Any]:
        response = self.send_request("GET", "/v1/readings", **options)
        assert response.status == 200, response.body
        return [json.loads(line) for line in response.body.splitlines()]


def check_error(response: Response, status: int, code: str, text: str = "") -> None:
    assert response.status == status, response.body
    assert response.json["error"]["code"] == code
    assert text in response.json["error"]["message"]
