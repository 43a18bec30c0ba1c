"""Measures the CPU time that the hypervisor withholds from this machine."""

from pathlib import Path

# The fields after it repeat parts of the user time.
_STEAL_INDEX = 7


def read_cpu_times() -> list[int]:
    """Returns the totals of /proc/stat, from user time through steal time."""
    return list(map(int, Path("/proc/stat").read_text().split()[1 : _STEAL_INDEX + 2]))


def compute_steal_share(first_times: list[int], last_times: list[int]) -> float:
    steal_time = last_times[_STEAL_INDEX] - first_times[_STEAL_INDEX]
    return round(steal_time / max(sum(last_times) - sum(first_times), 1), 4)
