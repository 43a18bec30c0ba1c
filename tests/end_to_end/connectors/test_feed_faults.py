"""twinwarp feed through late duplicates, a pause and a restore."""

import json
import signal
import subprocess
import time
from contextlib import contextmanager

import pytest

from ingest_support import (
    SECOND,
    export_readings,
    get_future_time,
    list_holding_sources,
)
from local_cluster import BINARY, parse_time, run_twinwarp, wait_until
from support.api_contract import LINE_PLANT

pytestmark = pytest.mark.long_running


@contextmanager
def start_feed(cluster, *options):
    command = [BINARY, "feed", "--url", cluster.url, "--json", *options]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as feed:
        try:
            yield feed
        finally:
            feed.kill()


def remove_sensor(cluster):
    """Returns the last instant at which the plant has `seal.flow`."""
    sensors = [x for x in LINE_PLANT["sensors"] if x["name"] != "seal.flow"]
    plant = LINE_PLANT | {"sensors": sensors}
    response = cluster.send_until_decided("POST", "/v1/plant", plant)
    return parse_time(response.json["after"])


def test_counts_each_resend_once(start_cluster, tmp_path):
    cluster = start_cluster("--lateness=0s", plant=LINE_PLANT, node_count=1)
    path = tmp_path / "record.jsonl"
    with start_feed(
        *(cluster, "--no-hold", "--duplicates=1", "--duration=4s", "--rate=4"),
        *("--flush-interval=2s", "--record", path),
    ) as feed:
        report = json.loads(feed.communicate(timeout=120)[0])

    times = [json.loads(line)["time"] for line in path.read_text().splitlines()]
    end_time = max(times) + 2 * SECOND
    stored = export_readings(cluster, min(times), end_time, is_source_closed=True)
    assert report["acknowledged"] == len(stored)


def test_paused_feed_sends_nothing_for_a_removed_sensor(start_cluster):
    cluster = start_cluster("--max-hold=2s", plant=LINE_PLANT, node_count=1)
    with start_feed(cluster, "--rate=200") as feed:
        assert any("feed: sending" in line for line in feed.stderr)
        cluster.wait_for_commit(get_future_time(0))
        feed.send_signal(signal.SIGSTOP)
        cluster.wait_for_commit(remove_sensor(cluster) + 2 * SECOND)
        feed.send_signal(signal.SIGCONT)
        feed.terminate()
        report = json.loads(feed.communicate(timeout=120)[0])

    assert "unknown_sensor" not in report["refused_by_code"]


def test_feed_polls_for_revisions_after_a_short_pause(start_cluster):
    cluster = start_cluster(plant=LINE_PLANT, node_count=1)
    with start_feed(cluster, "--rate=2000") as feed:
        assert any("feed: sending" in line for line in feed.stderr)
        cluster.wait_for_commit(time.time_ns())
        feed.send_signal(signal.SIGSTOP)
        resume_time = remove_sensor(cluster) + SECOND // 10
        wait_until(lambda: time.time_ns() > resume_time)
        feed.send_signal(signal.SIGCONT)
        cluster.wait_for_commit(time.time_ns())
        feed.terminate()
        report = json.loads(feed.communicate(timeout=120)[0])

    assert "unknown_sensor" not in report["refused_by_code"]


def test_feed_ends_if_a_restore_drops_its_revision(start_cluster, tmp_path):
    cluster = start_cluster(plant=LINE_PLANT, node_count=1)
    run_twinwarp("backup", "--url", cluster.url, "--output", tmp_path)
    cluster.wait_for_commit(remove_sensor(cluster) + 1)
    with start_feed(cluster, "--rate=200") as feed:
        wait_until(lambda: list_holding_sources(cluster))
        cluster.wait_for_commit(cluster.get_commit_point() + SECOND)
        cluster.stop()
        cluster.erase_node_disk(0)
        run_twinwarp(
            *("restore", "--config", cluster.directory / "node-config.json"),
            *("--node", 0, "--backup", tmp_path, "--label", "test"),
        )
        cluster.start()

        assert "restored without revision=1" in feed.communicate(timeout=60)[1]
        assert feed.returncode == 1
