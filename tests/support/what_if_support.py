"""Submits what-ifs through an ApiClient and waits for them."""

from typing import Any

from local_cluster import wait_until
from support.api_contract import ApiClient


def submit_scenario(api: ApiClient, node: int = 0, **request: Any) -> str:
    """Returns the path of the new scenario."""
    response = api.send_request("POST", "/v1/scenarios", request, node)
    assert response.status == 202, response.body
    return f"/v1/scenarios/{response.json['id']}"


def wait_for_scenario(api: ApiClient, path: str, node: int = 0) -> Any:
    """Returns the document of a scenario, which must end as done."""
    wait_until(
        lambda: api.cluster.get_json(path, node)["status"] not in ("queued", "running"),
        timeout=300,
    )
    scenario = api.get_json(path, node=node)
    assert scenario["status"] == "done", scenario
    return scenario


def run_scenario(api: ApiClient, node: int = 0, **request: Any) -> Any:
    return wait_for_scenario(api, submit_scenario(api, node, **request), node)
