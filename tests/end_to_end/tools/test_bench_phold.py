"""Tests `twinwarp bench phold`."""

import pytest

from local_cluster import run_twinwarp, run_twinwarp_json

WORKLOAD = "bench phold --objects 500 --remote 0.9 --lookahead 0 --end 50".split()


@pytest.mark.parametrize(
    "engine_options",
    [
        "--threads 1",
        "--threads 4",
        "--threads 3 --aggressive-cancellation",
        "--processes 1",
        "--processes 8",
    ],
)
def test_time_warp_matches_sequential_engine(engine_options):
    expected = run_twinwarp_json(*WORKLOAD)
    actual = run_twinwarp_json(*WORKLOAD, *engine_options.split())

    assert actual["digest"] == expected["digest"]
    assert actual["event_count"] == expected["event_count"] > 20_000


def test_processes_roll_back_and_cancel_remote_events():
    result = run_twinwarp_json(*WORKLOAD, "--processes", 4)

    assert result["rolled_back_count"] > 0
    assert result["remote_anti_message_count"] > 0


def test_seed_changes_digest():
    first, second = (run_twinwarp_json(*WORKLOAD, "--seed", seed) for seed in (1, 2))

    assert first["digest"] != second["digest"]


@pytest.mark.parametrize("option", ["--threads", "--processes"])
def test_accepts_more_workers_than_objects(option):
    workload = ["bench", "phold", "--objects", 2, "--remote", 1, "--end", 20]

    actual = run_twinwarp_json(*workload, option, 5)

    assert actual["digest"] == run_twinwarp_json(*workload)["digest"]


@pytest.mark.parametrize(
    "options",
    [
        "--objects 0",
        "--events-per-object 0",
        "--remote 1.5",
        "--remote nan",
        "--lookahead -1",
        "--end inf",
        "--threads 0",
        "--objects 1000000 --events-per-object 1000",
        "--processes 2 --threads 2",
    ],
)
def test_error_names_invalid_option(options):
    result = run_twinwarp("bench", "phold", *options.split(), check=False)

    assert result.returncode > 0
    assert options.split()[0] in result.stderr
