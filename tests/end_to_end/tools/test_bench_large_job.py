"""Tests the schedule and the verdicts of bench/large_job.py."""

import argparse
import itertools
import json

import large_job
from checker.record import Record, Recorder
from harness.client import SECOND
from large_schedule import create_phases

PHASES = create_phases(argparse.Namespace(start=100, time_scale=0.5))


def test_phases_are_consecutive_and_contain_their_faults():
    assert PHASES["feed"].start == 100 * SECOND
    assert PHASES["feed"].end == 110 * SECOND
    for earlier, later in itertools.pairwise(PHASES.values()):
        assert earlier.start <= earlier.fault_end <= earlier.end == later.start


def test_check_adds_up_the_feeds_and_bounds_only_the_healthy_lag(tmp_path, monkeypatch):
    lags = {name: {"max": 1999} for name in PHASES}
    lags["steady"] = lags["zone-cut"] = {"max": 2000}
    (tmp_path / "report.json").write_text(json.dumps({"lag_ms": lags}))
    Recorder(tmp_path).close()
    monkeypatch.setattr(large_job, "check_record", lambda _: {"violations": {}})
    feeds = [{"acknowledged": 5, "exit_status": status} for status in (0, 1)]

    report = large_job.check_run(tmp_path, feeds)

    assert set(report["violations"]) == {"lag in phase steady", "failed feeds"}
    assert Record(tmp_path).get_notes("feed")[0]["acknowledged"] == 10
