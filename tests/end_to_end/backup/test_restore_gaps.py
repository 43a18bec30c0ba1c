"""A restored cluster reports the interval that its backup lacks."""

import time

from end_to_end.backup.test_backup import create_backup
from end_to_end.plant.test_observed_share import PLANT
from local_cluster import parse_time, run_twinwarp, wait_until
from support.api_contract import SECOND, ApiClient, create_reading


def restore_cluster(cluster, backup, *options):
    cluster.stop()
    cluster.erase_node_disk(0)
    run_twinwarp(
        *("restore", "--config", cluster.directory / "node-config.json", "--node", 0),
        *("--backup", backup, "--label", time.time_ns(), *options),
    )
    cluster.start_node(0)


def list_gaps(api):
    """Also checks that the cluster is healthy, with a warning for each gap."""
    api.cluster.wait_for_commit(time.time_ns())
    wait_until(lambda: api.get_json("/v1/status")["healthy"])
    status = api.get_json("/v1/status")
    warnings = [x for x in status["warnings"] if "restored from a backup" in x]
    for gap, warning in zip(status["restore_gaps"], warnings, strict=True):
        assert f"from {gap['from']} to {gap['to']}" in warning
        api.cluster.wait_for_commit(parse_time(gap["to"]))
    return [
        (parse_time(gap["from"]), parse_time(gap["to"]))
        for gap in status["restore_gaps"]
    ]


def test_gaps_are_reported_until_they_expire(start_cluster, tmp_path):
    cluster = start_cluster(plant=PLANT, node_count=1)
    api = ApiClient(cluster)
    reading_time = time.time_ns() + SECOND
    api.post_readings([create_reading("weld.fault", reading_time, 0)])
    cluster.wait_for_commit(reading_time + SECOND // 10)
    assert list_gaps(api) == []

    _, first_end = create_backup(cluster, tmp_path / "first")
    stop_time = time.time_ns()
    restore_cluster(cluster, tmp_path / "first")
    (gap,) = list_gaps(api)
    assert gap[0] == first_end and stop_time < gap[1] < time.time_ns()
    for (begin, end), expected in [((reading_time, first_end), 1), (gap, 0)]:
        report = api.get_json("/v1/kpis", from_=begin, to=end, object="weld")
        assert report["object"]["observed_share"] == expected

    cluster.stop()
    cluster.start_node(0)
    assert list_gaps(api) == [gap]

    _, second_end = create_backup(cluster, tmp_path / "second")
    restore_cluster(cluster, tmp_path / "second", "--at", gap[1] - 1)
    (extended_gap,) = list_gaps(api)
    assert extended_gap[0] == first_end and extended_gap[1] > second_end

    restore_cluster(cluster, tmp_path / "second")
    first_gap, second_gap = list_gaps(api)
    assert first_gap == gap and second_gap[0] == second_end

    assert api.send_request("PATCH", "/v1/settings", {"retention": "2s"}).status == 200
    wait_until(lambda: list_gaps(api) == [])
