"""A refusal of live changes or orders says which of them are stored."""

import pytest

from ingest_support import export_readings, get_future_time
from support.api_contract import LINE_PLANT, SECOND, check_error


@pytest.fixture
def node(start_cluster):
    return start_cluster(plant=LINE_PLANT, node_count=1)


def test_change_beyond_max_ahead_refuses_the_whole_request(node):
    start_time = get_future_time(0)
    changes = [
        {"object": "weld", "after": "2h", "stop_for": "1m"},
        {"object": "queue", "set": {"capacity": "+5"}},
    ]
    response = node.send_until_decided("POST", "/v1/changes", {"changes": changes})
    check_error(response, 400, "invalid", "changes[0].after=2h")
    assert export_readings(node, start_time, get_future_time()) == []


def test_refusal_has_the_index_of_its_change(node):
    time_ns = get_future_time(SECOND // 10)
    node.wait_for_commit(time_ns)
    changes = [
        {"object": "weld", "after": "50s", "set": {"mtbf": "9h", "mttr": "1m"}},
        {"object": "seal", "stop_for": "1m"},
    ]
    body = {"time": time_ns, "changes": changes}
    outcome = node.send_until_decided("POST", "/v1/changes", body).json
    assert [(x["index"], x["code"]) for x in outcome["refused"]] == [(1, "too_late")]
