"""The checker's audit is concurrent and bounded, and omits no request."""

import threading
from collections import Counter

import pytest

from checker.audit import merge_verify_reports
from checker.request_pool import RequestPool
from harness.client import Client, Endpoints

NODE_COUNT = 4
NODES = range(NODE_COUNT)
PATHS = [f"/{index}" for index in range(3 * NODE_COUNT)]


def create_client():
    return Client(Endpoints(["http://127.0.0.1:1"] * NODE_COUNT))


def test_pool_asks_all_nodes_at_once_and_keeps_the_order():
    barrier = threading.Barrier(NODE_COUNT)

    def send_request(client, path):
        barrier.wait(60)
        return client.node, path

    results = RequestPool(NODES, 600).run_requests(
        create_client, send_request, PATHS
    )
    assert results == [(index % NODE_COUNT, x) for index, x in enumerate(PATHS)]


@pytest.mark.parametrize("node_count, expected_count", [(4, 4), (9, 9), (80, 9)])
def test_pool_repeats_each_request_on_several_nodes(node_count, expected_count):
    results = RequestPool(range(node_count), 600).run_on_several_nodes(
        create_client, lambda client, path: (client.node, path), PATHS
    )
    assert Counter(x for _, x in set(results)) == dict.fromkeys(PATHS, expected_count)
    assert {node for node, _ in results} == set(range(node_count))


def test_pool_fails_after_its_timeout():
    with pytest.raises(TimeoutError, match="request 1 of 12"):
        RequestPool(NODES, 0).run_requests(create_client, lambda *_: 0, PATHS)


def test_pool_raises_the_first_error_and_starts_no_further_request():
    sent_paths = []

    def fail_request(_, path):
        sent_paths.append(path)
        raise RuntimeError(path)

    with pytest.raises(RuntimeError, match="/0"):
        RequestPool([0], 600).run_requests(create_client, fail_request, PATHS)
    assert sent_paths == ["/0"]


@pytest.mark.parametrize("failed_index, expected_index", [(None, 2), (1, 1)])
def test_verified_parts_add_up_and_keep_a_failure(failed_index, expected_index):
    counts = {"reading_count": 5, "resend_count": 1, "event_count": 7}
    reports = [
        {"time": index, "exit_status": int(index == failed_index), **counts}
        for index in range(3)
    ]
    expected = reports[expected_index] | {x: 3 * counts[x] for x in counts}
    assert merge_verify_reports(reports) == expected
