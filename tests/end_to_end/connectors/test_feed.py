"""twinwarp feed, and the historian files that it shares with simulate."""

import json
import signal
import subprocess
import time

import pytest

from harness.client import Endpoints
from harness.feed import run_feed
from ingest_support import INGEST_PLANT, SECOND, export_readings, list_holding_sources
from local_cluster import BINARY, parse_time, run_twinwarp, run_twinwarp_json

# With no delay, nothing may be refused.
FEED_OPTIONS = ("--rate=3000", "--delay=0s")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--lateness", "0s")


def load_recording(*paths):
    lines = [line for path in paths for line in path.read_text().splitlines()]
    return [(e["sensor"], e["time"], e["value"]) for e in map(json.loads, lines)]


def assert_history_equals(cluster, readings, node=0):
    times = [time for _, time, _ in readings]
    stored = export_readings(
        cluster, min(times), max(times), node, is_source_closed=True
    )
    assert sorted(stored, key=lambda r: r[:2]) == sorted(readings, key=lambda r: r[:2])


def test_backlog_and_duplicates_are_applied_once(cluster, tmp_path):
    report = run_twinwarp_json(
        *("feed", "--url", cluster.url, *FEED_OPTIONS, "--duration=3s"),
        *("--backlog=1500ms", "--backlog-after=500ms", "--shuffle-backlog"),
        *("--duplicates=0.1", "--record", tmp_path / "sent.jsonl"),
    )

    readings = load_recording(tmp_path / "sent.jsonl")
    assert report["acknowledged"] == len(readings) == pytest.approx(9000, rel=0.05)
    assert report["sent"] - len(readings) == pytest.approx(900, rel=0.2)
    assert (report["refused"], report["unacknowledged"]) == (0, 0)
    assert report["commit_lag_ms"]["max"] > 1400
    assert_history_equals(cluster, readings)
    assert not list_holding_sources(cluster)


def test_shards_divide_the_sensors(cluster, tmp_path):
    paths = [tmp_path / f"{index}.jsonl" for index in range(2)]
    command = [BINARY, "feed", "--url", cluster.url, *FEED_OPTIONS, "--duration=2s"]
    shards = [
        subprocess.Popen([*command, "--shards=2", f"--shard={index}", "--record", path])
        for index, path in enumerate(paths)
    ]

    assert [shard.wait(120) for shard in shards] == [0, 0]
    first, second = ({r[0] for r in load_recording(path)} for path in paths)
    assert first and second and not first & second
    assert len(load_recording(*paths)) == pytest.approx(6000, rel=0.05)
    assert_history_equals(cluster, load_recording(*paths))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_failover_of_the_given_node_refuses_nothing(
    start_cluster, tmp_path, signal_number
):
    cluster = start_cluster("--lateness", "0s")
    options = ("--delay=0s", f"--record={tmp_path}/sent.jsonl")
    with run_feed(Endpoints([cluster.url]), 3000, *options) as report:
        time.sleep(1)
        cluster.signal_node(0, signal_number)
        fault_time = time.time_ns()
        cluster.wait_for_commit(fault_time + SECOND, node=1)
    if signal_number == signal.SIGSTOP:
        cluster.kill_node(0)

    assert (report["refused"], report["unacknowledged"]) == (0, 0)
    # After a kill, the feed may have the new routing before its next request.
    assert report["retries"] > 0 or signal_number == signal.SIGKILL
    readings = load_recording(tmp_path / "sent.jsonl")
    assert max(reading[1] for reading in readings) > fault_time + SECOND // 2
    assert_history_equals(cluster, readings, node=1)


def test_replays_valid_rows_and_names_the_others(start_cluster, tmp_path):
    cluster = start_cluster("--lateness", "0s", plant=INGEST_PLANT, node_count=1)
    path = tmp_path / "export.csv"
    path.write_text(
        "Time;weld.current;SEAL.FLOW;weld.body\n"
        "07.01.2020 06:00:00,000;7,5;I/O Timeout\n"
        "07.01.2020 25:00:00,000;8;1\n"
        "07.01.2020 06:00:00,250;;2,25;007\n"
    )

    result = run_twinwarp(
        *("feed", "--url", cluster.url, "--replay", path, "--shift-to-now"),
        *("--time-zone", "Europe/Berlin", "--json"),
        check=False,
    )

    assert result.returncode == 1
    assert "row 3, column A (Time)" in result.stderr
    t = parse_time(json.loads(result.stdout)["start_time"]) + 1
    assert export_readings(cluster, t, t + SECOND, is_source_closed=True) == [
        ("weld.current", t, 7.5),
        ("seal.flow", t, None),
        ("weld.body", t + SECOND // 4, "007"),
        ("seal.flow", t + SECOND // 4, 2.25),
    ]


def test_replay_counts_the_readings_after_its_end(start_cluster, tmp_path):
    cluster = start_cluster(plant=INGEST_PLANT, node_count=1)
    path = tmp_path / "export.csv"
    path.write_text("time,seal.flow\n2020-01-07T06:00Z,1\n2020-01-07T07:00Z,2\n")

    report = run_twinwarp_json(
        *("feed", "--url", cluster.url, "--replay", path, "--shift-to-now"),
        "--duration=1s",
    )

    assert report["acknowledged"] == 1
    assert report["ignored_by_rule"] == {"after the end of the feed": 1}


def test_simulate_accounts_for_every_value(tmp_path):
    (tmp_path / "plant.json").write_text(json.dumps(INGEST_PLANT))
    (tmp_path / "export.csv").write_text(
        "At,Signal,Value,Ok,Row\n"
        "2027-01-07T05:00:10Z,weld.fault,1,1,x\n"
        "2027-01-07T05:00:10Z,weld.fault,1,1,y\n"
        "2027-01-08T05:00:10Z,weld.fault,0,1,z\n"
    )

    result = run_twinwarp(
        *("simulate", tmp_path / "plant.json", "--duration=1m", "--json"),
        *("--start=2027-01-07T05:00:00Z", "--readings", tmp_path / "export.csv"),
        *("--time-column=At", "--quality-column=Ok", "--quality-codes=1"),
        "--ignore-column=Row",
    )

    assert "1 of 2 readings are after the end of the run" in result.stderr
    assert json.loads(result.stdout)["readings"] == {
        "applied": 1,
        "after_end": 1,
        "duplicates": 1,
        "ignored": 3,
        "ignored_by_rule": {"unused column Row": 3},
    }


def test_simulate_gives_one_digest_for_each_format(tmp_path):
    (tmp_path / "plant.json").write_text(json.dumps(INGEST_PLANT))
    reading = {"sensor": "weld.fault", "time": "2027-01-07T05:00:10Z", "value": 1}
    files = {
        "lines.jsonl": json.dumps(reading),
        "long.csv": "Tag,Timestamp,Value\nweld.fault,2027-01-07 06:00:10,1\n",
        "wide.csv": "Export\r\n\r\nDate;Time;weld.fault\r\n07.01.2027;06:00:10;1\r\n",
        "later.csv": "Tag,Timestamp,Value\nweld.fault,2027-01-07 06:00:20,1\n",
    }
    digests = []
    for name, text in files.items():
        (tmp_path / name).write_text(text)
        report = run_twinwarp_json(
            *("simulate", tmp_path / "plant.json", "--duration=1m"),
            *("--start=2027-01-07T05:00:00Z", "--time-zone=Europe/Berlin"),
            *("--readings", tmp_path / name),
        )
        digests.append(report["digest"])

    assert digests[0] == digests[1] == digests[2] != digests[3]


def test_true_kpis_are_those_of_the_plant_that_the_feed_ran(start_cluster, tmp_path):
    counter = {"name": "count", "object": "seal", "kind": "counter"}
    plant = json.loads(json.dumps(INGEST_PLANT).replace('"1s"', '"50ms"'))
    cluster = start_cluster(plant=plant | {"sensors": [counter]}, node_count=1)
    feed = ("feed", "--url", cluster.url, "--slowdown=1")
    run_twinwarp(*feed, "--duration=2s", "--record", tmp_path / "sent.jsonl")
    (_, start, first_count), *_, (_, end, last_count) = sorted(
        load_recording(tmp_path / "sent.jsonl")
    )

    kpis = run_twinwarp_json(*feed, "--true-kpis", start, end)["plant"]

    assert kpis["job_count"] == last_count - first_count
    assert kpis["jobs_per_hour"] == pytest.approx(3600 / 0.1)
    result = run_twinwarp(*feed, "--true-kpis", end, start, check=False)
    assert result.returncode == 1 and "must be an interval" in result.stderr
