"""A repeated submission creates no second what-if."""

import twinwarp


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
