"""What a failure scenario has at hand while the load runs."""

import argparse
import time
from dataclasses import dataclass

from checker.workload import Workload
from commit_sampler import CommitSampler
from harness.client import SECOND, get_time
from harness.faulty_cluster import FaultyCluster
from local_cluster import wait_until

MAX_HEALTHY_LAG = 2 * SECOND


def convert_to_seconds(duration: int) -> float:
    return round(duration / SECOND, 3)


@dataclass
class Experiment:
    cluster: FaultyCluster
    workload: Workload
    sampler: CommitSampler
    options: argparse.Namespace

    def observe_commit(self, duration: float, start: int = 0) -> dict[str, float]:
        """Sleeps `duration` seconds; reports the time since `start` or the call."""
        start = start or get_time()
        time.sleep(duration)
        end = get_time()
        max_lag = max(lag for _, lag in self.sampler.list_known_lags(start, end))
        recovery = self.sampler.measure_recovery(start, end, MAX_HEALTHY_LAG)
        return {
            "observed_s": convert_to_seconds(end - start),
            "stall_s": convert_to_seconds(self.sampler.list_stalls(start, end)[0][0]),
            "max_lag_s": convert_to_seconds(max_lag),
            "lag_under_2s_after_s": convert_to_seconds(recovery),
        }

    def wait_until_current(self, timeout: float = 600) -> None:
        wait_until(lambda: self.sampler.get_current_lag() < SECOND, timeout)
