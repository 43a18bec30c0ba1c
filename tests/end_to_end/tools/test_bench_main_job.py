"""Tests the schedules, the fault injection and the reports of bench/main_job.py."""

import argparse
import collections
import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from churn import create_faults
from commit_sampler import CommitSampler
from compare_programs import summarize_runs
from disturbances import Disturbances
from feed_sampler import sample_busy_times
from harness.client import MILLISECOND, SECOND, Client, Endpoints, get_time
from harness.markers import requires_virtual_devices
from local_cluster import BINARY, REPOSITORY, wait_until
from main_job import choose_verified_interval
from node_process import NodeProcess
from percentiles import compute_percentiles
from stall_traces import create_stall_schedules, merge_intervals, sum_durations
from steal_time import compute_steal_share


class SleepingProcess(NodeProcess):
    def __init__(self):
        super().__init__(self.start_process())

    def drop_packets(self):
        return contextlib.nullcontext()

    def start_process(self):
        self.child = subprocess.Popen(["sleep", "600"])
        return self.child.pid

    def stop_process(self):
        self.child.kill()
        self.child.wait()

    def wait_for_state(self, state):
        path = Path(f"/proc/{self.child.pid}/status")
        wait_until(lambda: f"State:\t{state}" in path.read_text(), 10)


@pytest.fixture
def process():
    process = SleepingProcess()
    yield process
    process.stop_process()


def test_stalls_keep_their_start_and_last_eight_times_as_long():
    schedules = create_stall_schedules(80, 300 * SECOND, seed=1)
    # The first row of the first trace, and its repetition after all four traces.
    first_stall = (19 * MILLISECOND, 59 * MILLISECOND)
    [schedule] = [x for x in schedules if first_stall in x]
    assert tuple(time + 240 * SECOND for time in first_stall) in schedule
    assert max(end for x in schedules for _, end in x) <= 300 * SECOND


def test_overlapping_stalls_are_merged():
    assert merge_intervals([(8, 9), (1, 5), (2, 3), (5, 7)]) == [(1, 7), (8, 9)]


def test_seed_only_permutes_the_nodes():
    first, second = (create_stall_schedules(24, 60 * SECOND, x) for x in (1, 2))
    assert first == create_stall_schedules(24, 60 * SECOND, 1)
    assert first != second and sorted(first) == sorted(second)


@pytest.mark.parametrize("node_count", [24, 160])
def test_other_node_counts_are_as_noisy_as_the_traced_machines(node_count):
    def compute_mean_stall_time(count):
        schedules = create_stall_schedules(count, 150 * SECOND, seed=1)
        return sum(map(sum_durations, schedules)) / count

    expected = compute_mean_stall_time(80)
    assert compute_mean_stall_time(node_count) == pytest.approx(expected, rel=0.15)


def test_churn_gives_the_coordinator_one_fault_in_five():
    faults = create_faults(5, 0, 150 * SECOND, seed=1)
    assert [x.start_time // SECOND for x in faults] == list(range(1, 150, 10))
    kinds = collections.Counter(fault.kind for fault in faults)
    assert kinds == {"kill": 5, "pause": 5, "cut": 5}
    for node in range(5):
        assert sorted(x.kind for x in faults if x.select_node(node) == node) == sorted(
            kinds
        )


@pytest.mark.parametrize("node", [0, 1, 4])
@pytest.mark.parametrize("is_coordinator", [False, True])
def test_machine_skips_the_coordinators_fault_only_as_a_follower(
    monkeypatch, node, is_coordinator
):
    metrics = {"twinwarp_coordinator": float(is_coordinator)}
    monkeypatch.setattr(Client, "get_metrics", lambda *_: metrics)
    options = argparse.Namespace(noisy=False, churn=False, duration=0, schedule_seed=1)
    endpoints = Endpoints(["http://127.0.0.1:1"] * 5)
    disturbances = Disturbances(options, endpoints, {node: None}, None, 0)
    assert disturbances._runs_only_a_follower() != is_coordinator


def test_end_of_a_stall_does_not_end_a_pause(process):
    with process.inject_fault("pause"):
        with process.pause_process():
            process.wait_for_state("T")
        process.wait_for_state("T")
    process.wait_for_state("S")


def test_node_that_restarts_during_a_stall_is_suspended(process):
    with contextlib.ExitStack() as stall:
        with process.inject_fault("kill"):
            assert process.child.returncode == -signal.SIGKILL
            stall.enter_context(process.pause_process())
        process.wait_for_state("T")
    process.wait_for_state("S")


def test_feed_delay_grows_while_the_feed_cannot_run(process):
    with process.pause_process():
        process.wait_for_state("T")
        start = get_time()
        busy_times = sample_busy_times([process.child.pid], start, start + SECOND // 5)
    assert len(busy_times) == 40
    # Only the first sample that is on time resets the delay.
    assert max(busy_times) >= 95 * MILLISECOND


def test_time_without_responses_counts_as_lag_and_as_stall():
    sampler = CommitSampler(Endpoints([]))
    start = get_time() - 10 * SECOND
    offsets = [*range(0, 1001, 10), *range(3000, 5001, 10), *range(5300, 10001, 10)]
    for time in (start + offset * MILLISECOND for offset in offsets):
        sampler._samples.append((time, time - 150 * MILLISECOND, time))

    lags = sampler.list_lags(start, start + 10 * SECOND)
    fault = sampler.describe_fault(*(start + x * SECOND for x in (1, 4, 9)))

    percentiles = compute_percentiles(lags, MILLISECOND)
    assert [percentiles[x] for x in ("count", "p50", "max")] == [999, 150, 2140]
    assert fault == {"stall_ms": 2000, "rejoin_stall_ms": 300, "max_lag_ms": 2140}


def test_steal_share_is_relative_to_all_cpu_time():
    assert compute_steal_share([5] * 8, [55, 5, 15, 38, 5, 5, 5, 12]) == 0.07


def test_summary_keeps_failed_runs():
    summary = summarize_runs(
        [
            {"program": "old", "is_correct": True, "commit_lag_ms": {"p99": 700}},
            {"program": "new", "is_correct": True, "commit_lag_ms": {"p99": 300}},
            {"program": "old", "is_correct": False},
        ]
    )
    assert summary["old"]["commit_lag_ms.p99"] == [700, None]
    assert summary["old"]["is_correct"] == [True, False]
    assert summary["new"]["commit_lag_ms.p99"] == [300]


@pytest.mark.parametrize(
    "fault_times, seconds, expected",
    [([], 2, (119, 121)), ([101, 111], 4, (100, 104)), ([], 60, (100, 140))],
)
def test_verified_interval_is_within_the_load(fault_times, seconds, expected):
    report = {"start_unix_time": 100, "end_unix_time": 140}
    report["faults"] = [{"unix_time": time} for time in fault_times]
    interval = choose_verified_interval(report, seconds)
    assert interval == tuple(time * SECOND for time in expected)


@requires_virtual_devices
def test_short_run_reports_its_fault_and_verifies_the_history():
    options = """--repeats 1 --nodes 6 --objects 1500 --lps 12 --rate 500 --warm-up 0
        --planners 0 --solo-what-ifs 0 --noisy --churn --duration 10""".split()
    script = REPOSITORY / "bench/compare_programs.py"
    output = subprocess.check_output(
        [sys.executable, script, "--programs", BINARY, *options],
        env=os.environ | {"PYTHONPATH": str(REPOSITORY / "tests")},
    )
    report, summary = map(json.loads, output.splitlines())
    assert [fault["fault"] for fault in report["faults"]] == ["kill"]
    assert report["max_suspended_share"] > 0
    assert report["verify"]["reading_count"] >= report["feed"]["acknowledged"] > 0
    assert not report["is_full_length"]
    assert summary[str(BINARY)]["commit_lag_ms.p99"] == [report["commit_lag_ms"]["p99"]]
