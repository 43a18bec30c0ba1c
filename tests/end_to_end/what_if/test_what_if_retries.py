"""A repeated submission creates no second what-if."""

import json
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import pytest

import twinwarp
from end_to_end.what_if.test_what_if_isolation import create_lines
from local_cluster import run_twinwarp, wait_until

pytestmark = pytest.mark.idle_cores


def test_python_client_submits_once_if_its_request_is_repeated(
    start_cluster, monkeypatch
):
    cluster = start_cluster("--forecast-horizon=0s")
    with twinwarp.Client(cluster.url) as client:
        send_until_decided = client.transport.send_until_decided

        def discard_first_response(*arguments, **options):
            send_until_decided(*arguments, **options)
            return send_until_decided(*arguments, **options)

        monkeypatch.setattr(
            client.transport, "send_until_decided", discard_first_response
        )
        scenario_ids = {client.submit_scenario("1m") for _ in range(2)}

    scenarios = cluster.get_json("/v1/scenarios")["scenarios"]
    assert len(scenario_ids) == 2
    assert {scenario["id"] for scenario in scenarios} == scenario_ids


def test_repeated_what_if_gets_its_id_after_its_body_became_invalid(
    start_cluster, tmp_path
):
    plant = create_lines(2)
    cluster = start_cluster("--forecast-horizon=0s", plant=plant, node_count=1)
    body = {"horizon": "1m", "changes": [{"object": "cell-1", "stop_for": "5s"}]}

    def post_scenario(request_id):
        path = f"/v1/scenarios?request_id={request_id}"
        return cluster.send_until_decided("POST", path, body)

    first = post_scenario("first")
    assert first.status == 202
    plant_path = tmp_path / "edited.json"
    plant_path.write_text(json.dumps(plant).replace("cell-1", "press-1"))
    run_twinwarp("plant", "apply", "--url", cluster.url, plant_path)
    wait_until(lambda: post_scenario(uuid.uuid4()).status == 400)

    second = post_scenario("first")

    assert (second.status, second.json) == (202, first.json)


def test_concurrent_repetitions_are_not_both_accepted_and_refused(start_cluster):
    options = ("--lateness=0s", "--forecast-horizon=0s")
    cluster = start_cluster(*options, plant=create_lines(1), node_count=1)
    with ThreadPoolExecutor(8) as pool:
        for attempt in range(100):
            # This time is committed while the repetitions are validated.
            at = datetime.fromtimestamp(time.time() - attempt % 25 / 1000, timezone.utc)
            change = {"object": "cell-0", "stop_for": "5s", "at": at.isoformat()}
            body = {"horizon": "1m", "changes": [change]}
            path = f"/v1/scenarios?request_id={attempt}"
            futures = [
                pool.submit(cluster.send_until_decided, "POST", path, body)
                for _ in range(8)
            ]
            assert {future.result().status for future in futures} in ({202}, {400})
