"""Tests the arithmetic of bench/time_profile.py."""

import pytest

from harness.client import SECOND
from time_profile import compute_cpu_shares, summarize_phases


def test_cpu_shares_include_the_threads_of_a_restarted_node():
    def create_sample(seconds, threads):
        # Each second has 50 ticks of user time, 40 of idle time and 10 of steal time.
        cpu_times = [ticks * seconds for ticks in (50, 0, 0, 40, 0, 0, 0, 10)]
        return {"time": seconds * SECOND, "cpu_times": cpu_times, "threads": threads}

    shares = compute_cpu_shares(
        [
            create_sample(10, {"main:1": [5 * SECOND, SECOND]}),
            create_sample(15, {"main:1": [6 * SECOND, 3 * SECOND]}),
            create_sample(20, {"main:7": [SECOND, 0], "scenario:8": [SECOND, SECOND]}),
        ]
    )
    assert shares == pytest.approx(
        {
            "protocol_thread": 0.2,
            "what_ifs": 0.1,
            "other_threads": 0,
            "disk_wait": 0,
            "steal": 0.1,
            "idle": 0.4,
            "outside_the_node": 0.2,
            "protocol_thread_in_run_queue": 0.2,
        }
    )


def test_phases_name_the_last_source_of_the_slowest_samples():
    ages = {f"source-{index}": index / 100 for index in range(1, 11)}
    samples = [{"commit_age_s": 0.11, "source_ages_s": ages}] * 99
    samples.append({"commit_age_s": 0.6, "source_ages_s": ages | {"source-10": 0.5}})
    median_ages = {"half": 50, "90_percent": 90, "last": 100, "commit": 110}
    assert summarize_phases(samples) == {
        "sample_count": 100,
        "median_age_ms": median_ages,
        "mean_age_in_slowest_percent_ms": median_ages | {"last": 500, "commit": 600},
        "last_sources_in_slowest_percent": {"source-10": 1},
    }
