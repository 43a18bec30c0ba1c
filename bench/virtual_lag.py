"""Measures the commit lag under stalls and churn, in virtual time.

The nodes run the real protocol in one process, with 2 ms for a hop, 1 ms for a sync and
no CPU time. With --finite-cores, packets and handshakes take a node's only core, and
hosts take a part of it. A seed gives the same result on any machine.
"""

import argparse
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from churn import FAULT_DURATION, create_faults
from harness.client import MILLISECOND, SECOND
from stall_traces import Interval, create_stall_schedules

_WARM_UP_DURATION = 10 * SECOND


def create_steal_stalls(generator: random.Random, duration: int) -> list[Interval]:
    """One machine in 20 loses 30% of its time to its host, and the others 2 to 10%."""
    is_slow = generator.random() < 0.05
    share = 0.3 if is_slow else generator.uniform(0.02, 0.1)
    mean_length = (6 if is_slow else 3) * MILLISECOND
    stalls: list[Interval] = []
    end = 0
    while True:
        start = end + round(generator.expovariate(share / (1 - share) / mean_length))
        end = start + max(MILLISECOND, round(generator.expovariate(1 / mean_length)))
        if end > duration:
            return stalls
        stalls.append((start, end))


def create_schedule(
    node_count: int, duration: int, seed: int, has_finite_cores: bool
) -> str:
    """Returns the input of src/scripted/virtual_lag_main.cc."""
    actions = []
    generator = random.Random(seed)
    for node, stalls in enumerate(create_stall_schedules(node_count, duration, seed)):
        if has_finite_cores:
            stalls += create_steal_stalls(generator, duration)
        for start, end in stalls:
            actions += [(start, "stall", node), (end, "resume", node)]
    for fault in create_faults(node_count, _WARM_UP_DURATION, duration, seed):
        node = -1 if fault.targets_coordinator else fault.candidates[0]
        actions.append((fault.start_time, fault.kind, node))
        actions.append((fault.start_time + FAULT_DURATION, "heal", node))
    lines = (f"{t // MILLISECOND} {name} {node}" for t, name, node in sorted(actions))
    return "\n".join([f"{node_count} {has_finite_cores:d}", *lines])


def run_seed(options: argparse.Namespace, seed: int) -> list[tuple[int, ...]]:
    """Returns the lag in ms and the epoch for each millisecond after the warm-up."""
    duration = _WARM_UP_DURATION + options.seconds * SECOND
    schedule = create_schedule(options.nodes, duration, seed, options.finite_cores)
    output = subprocess.check_output([options.program], input=schedule, text=True)
    lines = output.splitlines()[_WARM_UP_DURATION // MILLISECOND :]
    return [tuple(map(int, line.split())) for line in lines]


def describe_lags(lags: list[int]) -> str:
    ordered = sorted(lags)
    p50, p95, p99 = (ordered[len(ordered) * rank // 100] for rank in (50, 95, 99))
    return f"p50={p50} p95={p95} p99={p99} max={ordered[-1]}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/bin/twinwarp_virtual_lag")
    parser.add_argument("--nodes", type=int, default=80)
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3, 4])
    parser.add_argument("--finite-cores", action="store_true")
    options = parser.parse_args()
    with ThreadPoolExecutor(4) as executor:
        runs = list(executor.map(partial(run_seed, options), options.seeds))
    for seed, samples in zip(options.seeds, runs):
        lags, epochs = zip(*samples)
        print(f"seed={seed} {describe_lags(list(lags))} epochs={len(set(epochs)) - 1}")
    print("all", describe_lags([sample[0] for samples in runs for sample in samples]))


if __name__ == "__main__":
    main()
