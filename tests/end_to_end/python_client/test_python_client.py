"""The package in python/, against real clusters."""

import math
import multiprocessing
import os
import signal
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone

import numpy
import pandas
import pytest

import twinwarp
from ingest_support import (
    INGEST_PLANT,
    MIN_OUTAGE_SEQUENCE,
    SECOND,
    get_future_time,
    list_holding_sources,
)
from local_cluster import REPOSITORY, wait_until


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--lateness", "0s", plant=INGEST_PLANT)


@pytest.fixture
def client(cluster):
    with twinwarp.Client(cluster.url) as client:
        # The outage marks of the previous test's closes precede this time.
        client.wait_for_commit(time.time_ns())
        yield client


def write_series(writer, count):
    sensors = ("weld.current", "seal.flow")
    return [writer.write(sensors[index % 2], index / 7) for index in range(count)]


def assert_stored_once(client, readings):
    client.wait_for_commit(readings[-1].time)
    stored = list(client.iterate_readings(readings[0].time - 1, readings[-1].time))
    # The close may mark each KPI sensor of this writer, after its last reading.
    for sensor in {"weld.fault", "weld.body"} & {x.sensor for x in readings}:
        last = [x for x in stored if x.sensor == sensor][-1]
        if last.sequence >= MIN_OUTAGE_SEQUENCE and last.value is None:
            stored.remove(last)
    assert stored == readings


def test_written_readings_are_in_committed_queries(cluster, client):
    with twinwarp.Writer(client, "cell/7", max_pending_count=10_000) as writer:
        assert list_holding_sources(cluster) == {"cell/7"}
        readings = write_series(writer, 25_000)
        readings.append(writer.write("weld.body", "Käfer"))
        readings.append(writer.write("seal.flow", math.nan))
        assert readings[-1].value is None

    assert not list_holding_sources(cluster)
    assert_stored_once(client, readings)
    reading = readings[100]
    sensors = client.get_object("weld", at=reading.time)["state"]["sensors"]
    assert sensors["weld.current"]["value"] == reading.value
    assert twinwarp.parse_time(sensors["weld.current"]["time"]) == reading.time
    assert client.get_summary(at=reading.time)["consistency"] == "committed"
    assert "plant" in client.get_kpis(readings[0].time, readings[-1].time)


def test_idle_writer_lets_the_commit_point_advance(cluster, client):
    with twinwarp.Writer(client, "idle"):
        client.wait_for_commit(datetime.now(timezone.utc))
        assert list_holding_sources(cluster) == {"idle"}


def test_repeated_timestamp_lets_the_commit_point_advance(client):
    def repeat_reading():
        writer.write(reading.sensor, reading.value, reading.time)
        writer.flush()
        return writer._decided_watermark > reading.time

    # Each round then has a repeat.
    with twinwarp.Writer(client, "poller", flush_interval=3600) as writer:
        reading = writer.write("weld.current", 1)
        wait_until(repeat_reading)
        client.wait_for_commit(reading.time)


def test_flush_raises_a_refusal_that_another_thread_has_raised(client):
    with twinwarp.Writer(client, "threads") as writer, ThreadPoolExecutor() as pool:
        writer.write("missing", 1)
        assert isinstance(pool.submit(writer.flush).exception(), twinwarp.RefusedError)
        with pytest.raises(twinwarp.RefusedError):
            writer.flush()
        writer.flush()


def test_forked_process_shares_no_connection_or_writer(client):
    def check_child():
        client.get_status()
        assert client.transport._pool is not parent_pool
        with pytest.raises(twinwarp.TwinwarpError, match="each process"):
            writer.write("weld.current", 1)

    parent_pool = client.transport._pool
    with twinwarp.Writer(client, "parent", max_disorder=None) as writer:
        child = multiprocessing.get_context("fork").Process(target=check_child)
        child.start()
        child.join()
    assert child.exitcode == 0


def test_refusals_raise_and_the_rest_is_stored(client):
    with twinwarp.Writer(client, "mixed", resend_late=False) as writer:
        late = writer.write("weld.current", 1, client.get_commit_point())
        unknown = writer.write("weld.voltage", 2)
        valid_reading = writer.write("weld.current", 3)
        with pytest.raises(twinwarp.RefusedError) as error:
            writer.flush()
        with pytest.raises(ValueError, match="no time zone"):
            writer.write("weld.current", 4, datetime(2027, 1, 7))
        with pytest.raises(TypeError, match="integer nanoseconds"):
            writer.write("weld.current", 4, time.time())

    assert [refusal[:2] for refusal in error.value.refusals] == [
        (late, "too_late"),
        (unknown, "unknown_sensor"),
    ]
    assert_stored_once(client, [valid_reading])
    assert len(client.get_refusals("mixed")["refusals"]) == 2


def test_refusals_of_hedged_requests_count_once(client, monkeypatch):
    monkeypatch.setattr(twinwarp.hedging, "_HEDGE_DELAYS_SECONDS", (0, 0))
    with twinwarp.Writer(client, "hedged", on_refusal=lambda refusal: None) as writer:
        writer.write("weld.voltage", 2)
        writer.write("weld.current", 1, client.get_commit_point())

    counts = {"too_late": 1, "unknown_sensor": 1}
    wait_until(lambda: client.get_refusals("hedged")["counts"])
    assert client.get_refusals("hedged")["counts"] == {"hedged": counts}


def test_numpy_and_pandas_values_stay_exact(client):
    now = get_future_time() + 123
    with twinwarp.Writer(client, "arrays") as writer:
        readings = [
            writer.write("weld.current", 7.5, pandas.Timestamp(now, tz="UTC")),
            writer.write("weld.fault", numpy.bool_(False), sequence=numpy.int32(2)),
            writer.write("seal.flow", pandas.NA),
        ]
        writer.write("weld.body", numpy.int64(2**53 + 1))
        with pytest.raises(twinwarp.RefusedError, match="9007199254740993"):
            writer.flush()

    assert readings[0].time == now
    assert readings[1].value is False and readings[2].value is None
    assert_stored_once(client, sorted(readings, key=lambda reading: reading.time))


def test_late_state_is_sent_again_but_no_late_event(client):
    late = client.get_commit_point()
    refusals = []
    with twinwarp.Writer(client, "outage", on_refusal=refusals.append) as writer:
        writer.write("weld.fault", False, late)
        writer.write("weld.fault", True, late - 1)
        writer.write("weld.body", "B1", late)
    end = time.time_ns() + SECOND
    client.wait_for_commit(end)

    assert [refusal.code for refusal in refusals] == ["too_late"] * 3
    stored = [(r.sensor, r.value) for r in client.iterate_readings(late, end)]
    # The close is the start of an outage.
    assert stored == [("weld.fault", False), ("weld.fault", None)]


def test_errors_have_the_code_of_the_response(client):
    with pytest.raises(twinwarp.ApiError, match="a/b") as error:
        client.get_object("a/b?c")
    assert error.value.status == 404
    with pytest.raises(twinwarp.ApiError) as error:
        client.get_summary(at=time.time_ns() + 50 * SECOND)
    assert error.value.code == "not_committed"


def test_runs_a_scenario(client):
    scenario_id = client.submit_scenario(
        "10m", [{"object": "seal", "stop_for": "5m"}], baseline=True
    )

    jobs = client.wait_for_scenario(scenario_id)["plant"]["job_count"]

    assert jobs["difference"]["mean"] == pytest.approx(-300, abs=2)


def test_writer_survives_the_loss_of_its_nodes(start_cluster):
    cluster = start_cluster("--lateness", "0s", plant=INGEST_PLANT)
    primary = cluster.get_json("/v1/status")["lps"][1]["replicas"][0]
    given = (primary + 1) % 5
    client = twinwarp.Client(cluster.urls[given], timeout=60)
    with twinwarp.Writer(client, "failover") as writer:
        readings = write_series(writer, 1000)
        cluster.kill_node(given)
        cluster.signal_node(primary, signal.SIGSTOP)
        for _ in range(20):
            readings += write_series(writer, 600)
            time.sleep(0.05)
    cluster.kill_node(primary)

    assert_stored_once(client, readings)


def test_installs_with_pip(cluster, tmp_path):
    shutil.copytree(REPOSITORY / "python", tmp_path / "source")
    target = tmp_path / "site"
    subprocess.run(
        [sys.executable, "-m", "pip", "install", "--quiet", "--no-index", "--no-deps"]
        + ["--no-build-isolation", "--target", target, tmp_path / "source"],
        check=True,
    )
    script = f"import twinwarp; print(twinwarp.Client({cluster.url!r}).list_sensors())"

    output = subprocess.check_output(
        [sys.executable, "-c", script],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": str(target)},
    )

    assert b"weld.current" in output
    assert (target / "twinwarp/py.typed").exists()
