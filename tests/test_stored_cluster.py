"""The disks and the backup of an earlier build give their recorded answers."""

import json
import tarfile

import pytest

from local_cluster import LocalCluster, run_twinwarp
from stored_cluster import ARCHIVE, read_answers


@pytest.mark.parametrize("is_restored", [False, True])
def test_stored_history_is_unchanged(tmp_path, request, is_restored):
    with tarfile.open(ARCHIVE) as archive:
        archive.extractall(tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    cluster = LocalCluster(tmp_path / "cluster", None)
    request.addfinalizer(cluster.stop)
    config = cluster.directory / "node-config.json"
    for index in range(5):
        if is_restored:
            (cluster.directory / f"data/node-{index}").rename(tmp_path / str(index))
            run_twinwarp(
                *("restore", "--config", config, "--node", index),
                *("--backup", tmp_path / "backup", "--label", "test"),
            )
        # `cluster up` would wait for a commit, which depends on today's date.
        cluster.start_node(index)

    assert read_answers(cluster, *expected["interval"]) == expected["answers"]
    assert expected["answers"]["reading_count"] > 0
    run_twinwarp("verify", "--url", cluster.url, "--at", expected["interval"][1])
