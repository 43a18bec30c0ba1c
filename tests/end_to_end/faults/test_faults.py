"""Short seeded runs of the black-box checker against real processes."""

import json
import subprocess
import sys

import pytest

from checker.workload import ACTIVITIES
from harness.faults import DEVICE_FAULTS, LANE_FAULTS, PROCESS_FAULTS
from harness.markers import requires_virtual_devices
from harness.stall_faults import STALL_FAULTS
from local_cluster import REPOSITORY

pytestmark = pytest.mark.long_running


def run_checker(directory, faults, *options, checks_lag=False):
    command = [sys.executable, "-m", "checker", "--output", str(directory)]
    command += ["--duration=0", "--rate=300", *options]
    command += [] if checks_lag else ["--ignore-lag"]
    command += ["--faults", *faults]
    result = subprocess.run(command, cwd=REPOSITORY / "tests", stdout=subprocess.PIPE)
    assert result.stdout, f"the checker exited with {result.returncode}"
    return json.loads(result.stdout)


def assert_guarantees_hold(directory, faults, *options, checks_lag=False):
    report = run_checker(directory, faults, *options, checks_lag=checks_lag)
    assert report["violations"] == {}
    coverage = report["coverage"]
    assert set(coverage["faults"]) - {"disk-backup"} == set(faults)
    assert {"acknowledged", "conflict", "too_late"} <= set(coverage["reading_outcomes"])
    assert coverage["committed_answer_count"] > 0
    assert coverage["what_if_count"] > 0
    assert coverage["archived_reading_count"] > 0
    return coverage


def test_guarantees_hold_during_plant_edits_and_backups(tmp_path):
    options = ("--seed=4", "--cluster-options=--segment-duration=2s --tls")
    options += ("--activities", *ACTIVITIES)
    coverage = assert_guarantees_hold(tmp_path, ["kill", "pause", "wipe"], *options)
    assert coverage["revision_count"] > 1
    assert coverage["followed_event_count"] > 0
    assert coverage["expired_query_count"] > 0
    assert coverage["comparison_counts"]["N7 precision"] > 0
    assert coverage["token_statuses"]["204"] > 0


def test_guarantees_hold_under_stalls_and_churn(tmp_path):
    options = ("--seed=9", "--activities", "capacities")
    coverage = assert_guarantees_hold(tmp_path, STALL_FAULTS, *options)
    assert coverage["above_capacity_count"] > 0


def test_guarantees_hold_under_process_faults(tmp_path):
    assert_guarantees_hold(tmp_path, PROCESS_FAULTS, "--seed=1", "--feed-rate=1000")


@requires_virtual_devices
def test_guarantees_hold_under_network_and_disk_faults(tmp_path):
    assert_guarantees_hold(tmp_path, DEVICE_FAULTS, "--seed=2", "--nodes=6")


@requires_virtual_devices
def test_guarantees_hold_under_combined_faults(tmp_path):
    options = ("--seed=3", "--cluster-options=--segment-duration=3s --grace-period=1s")
    assert_guarantees_hold(tmp_path, ["cold-start", "replacements"], *options)


@requires_virtual_devices
def test_guarantees_hold_under_lane_faults_and_changing_cuts(tmp_path):
    options = ("--seed=5", "--activities", "settings", "orders", "bad-quality")
    assert_guarantees_hold(tmp_path, [*LANE_FAULTS, "changing-cuts"], *options)


@requires_virtual_devices
def test_guarantees_hold_after_downtime_and_live_damage(tmp_path):
    options = ("--seed=6", "--cluster-options=--segment-duration=3s --grace-period=1s")
    assert_guarantees_hold(tmp_path, ["downtime", "live-damage"], *options)


@requires_virtual_devices
def test_guarantees_hold_during_compaction(tmp_path):
    options = ("--seed=10", "--cluster-options=--segment-duration=100ms")
    options += ("--objects=300", "--lps=5", "--wait-for-blocks")
    faults = ["wipe", "damage", "full-disk", "power-cut"]
    assert_guarantees_hold(tmp_path, faults, *options)


@requires_virtual_devices
@pytest.mark.parametrize("layout", ["--zones=3", "--zones=2 --tiebreaker"])
def test_guarantees_hold_when_zones_are_lost(tmp_path, layout):
    options = ("--seed=8", "--nodes=9", "--feed-rate=1000")
    options += (f"--cluster-options={layout} --segment-duration=3s",)
    faults = ["partition", "pause", "power-loss", "wipe"]
    assert_guarantees_hold(tmp_path, faults, *options)


@pytest.mark.idle_cores
def test_healthy_lag_stays_low_with_what_ifs_and_queries(tmp_path):
    options = ("--seed=7", "--duration=15", "--feed-rate=1000")
    assert_guarantees_hold(tmp_path, [], *options, checks_lag=True)


@requires_virtual_devices
def test_detects_nodes_that_skip_fsync(tmp_path, monkeypatch):
    monkeypatch.setenv("LD_PRELOAD", "libeatmydata.so.1")
    violations = run_checker(tmp_path, ["power-cut"])["violations"]
    # If the kernel has written back a commit point but not the history before
    # it, the cluster detects the loss itself, stops and exports nothing.
    assert {"P2 outcomes", "P1 stored history"} & violations.keys()
