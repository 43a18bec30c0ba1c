"""A request of many slices or many segments is decided like a small one."""

import time

from ingest_support import export_readings
from support.api_contract import LINE_PLANT


def test_only_the_newest_state_of_a_backlog_is_resent(start_cluster):
    cluster = start_cluster("--initial-downtime=5m", plant=LINE_PLANT, node_count=1)
    end_time = time.time_ns()
    cluster.wait_for_commit(end_time)
    readings = [
        {"sensor": "weld.fault", "time": end_time - age * 10**7, "value": min(age, 1)}
        for age in reversed(range(20_000))
    ]
    body = {"resend_late": True, "readings": readings}
    outcome = cluster.send_until_decided("POST", "/v1/readings", body).json
    assert [refusal["index"] for refusal in outcome["refused"]] == list(range(20_000))
    assert [resend["index"] for resend in outcome["resent"]] == [19_999]
    stored = export_readings(cluster, end_time, time.time_ns())
    assert [value for _, _, value in stored] == [0]
