# Keeping what-ifs out of the commit lag

**Problem.** What-if threads have `SCHED_IDLE`, yet when they filled 80 one-core machines the p99 lag rose from 248 to
437 ms. An unrelated loop at idle priority did the same. The target is a rise of at most 10%.

**Decision.** Three measures. What-if threads yield every 200 us. They pause while the protocol thread is scheduled
late. Clusters of 32 nodes or more keep them off the control nodes and the inner nodes of the tree.

All figures are from 80 virtual machines under the reference feed. A p99 over 10 s rests on a few stalls, so
repeats differ by up to 20 ms.

## Pauses

The machines have a CPU quota, and one that exceeds it is suspended as a whole. A thread that sleeps for 5 ms measured
that on 27 nodes, beside the twin and an idle-priority loop:

| Duty of the loop | 1% | 50% | 70% | 85% | 100% |
|---|---|---|---|---|---|
| Time in delays over 3 ms, median node | 0% | 1% | 1% | 1% | 5% |
| The same, worst node | 1% | 3% | 4% | 6% | 15% |

The worst nodes were the coordinator and the inner nodes, which have the least idle time, and through which every commit
passes. Sparing 12 of 80 nodes costs 15% of the what-if capacity. `DutyController` takes the same signal from the protocol
thread's tick, less that thread's own CPU time, so it needs no access to cgroups or steal counters. Without such delays the
duty rises to 1.

| Fixed duty, with spared nodes; two-pass commit, 12 s each | No what-ifs | 40% | 60% | 80% | 100% |
|---|---|---|---|---|---|
| Lag p50, ms | 214, 218 | 232 | 236 | 235 | 268 |
| Lag p99, ms | 271, 268 | 322 | 297 | 322 | 409 |
| What-if throughput | | 0.34 | 0.46 | 0.75 | 1 |

Nothing was gained below 60%, which became the lower bound. Sparing alone gained little.

**Wrong guess 1.** We took the quota for the only cause. But the median stayed 8% higher at a duty of 40%, where no node was
suspended.

**Wrong guess 2.** Shorter bursts should then help. At a duty near 70%, bursts of 6, 1.5 and 0.5 ms gave medians of 243, 240 and
241 ms, against 221 ms without a loop.

## Yields

`SCHED_IDLE` ranks a thread within its scheduling group, here the session's. Toward the kernel's network and disk threads
the group competes as an equal, so they should be waiting for the end of its slice. We tested that on two pairs of machines, with a
loop at 67% duty in the measuring process:

| Loop | Round trip p90, ms | `fdatasync` p90, ms |
|---|---|---|
| None | 2.5, 3.2 | 0.5, 0.9 |
| `SCHED_IDLE` | 3.6, 4.6 | 1.9, 3.2 |
| With a slice of 0.1 ms (`sched_setattr`) | 4.1, 4.7 | 1.7, 2.9 |
| With a slice of 100 ms | 2.8, 2.9 | 1.4, 2.5 |
| `SCHED_BATCH`, nice 19, a slice of 100 ms | 2.8, 2.9 | 1.7, 2.2 |
| `SCHED_IDLE`, yielding every 30 us | 2.6, 2.7 | 0.5, 0.8 |
| `SCHED_IDLE`, yielding every 200 us (chosen) | 2.7, 3.0 | 0.6, 0.8 |

Commit f197208 yields from a timer signal, which covers all code. Its interrupts took 11 to 15% of the thread's time on
these machines. Counting steps in the long loops costs nothing measurable, but a new loop must call `count_work_steps`.

## Together

One-pass commit, spared nodes, a sequential run on each of the other 68; two periods of 10 s each, in turn.

| | Lag p50, ms | Lag p99, ms | Both periods | What-if throughput |
|---|---|---|---|---|
| No what-ifs | 173 | 227, 243 | 238 | |
| Yields and adaptive pauses (chosen) | 177 | 264, 246 | 256, +8% | 0.80 |
| Yields only | 176 | 262, 271 | 267, +12% | 1 |
| Adaptive pauses only | 180 | 290, 307 | 297, +25% | 0.88 |
| Yields, and a fixed duty of 45% | 179 | 370, 351 | 362, +52% | 0.42 |

We cannot explain the last row. Its two periods were 63 s apart, so something periodic may have hit both. The adaptive
duty lay between 0.6 and 1 on the five workers that we read. The periods begin 3 s after the request, so they leave out
the loading of forks. The longest protocol task of seven nodes was 4 to 8 ms.

The rolling forecast ran in all rows. During single runs on 36 to 60 workers the p99 was 232 to 314 ms.

## The start of many runs

Three periods of 12 s that began at the request had a p99 of 256 ms, against 199 ms without what-ifs, which is 29% more. The
median rose by 1 ms. These periods include the moment at which 68 nodes each load the whole fork from all 80. A fork is
therefore now loaded in pages of 3,000 objects, 20 ms apart, and each node starts at other LPs. That adds about 0.4 s to
a sequential run of the reference plant. Its effect on the lag has not been measured; `bench/single_run.py --lag-seconds 12` does that.

## Why a thread got less than its duty

`top` showed what-if threads at 21 to 55% of a core, beside idle time. We suspected the yields and the loading of forks, and
added `twinwarp_scenario_thread_seconds_total`. Neither was the cause. A pause is proportional to a task's *wall* time, which
includes the live work that preempted it. The thread therefore gets the duty times what the twin leaves: 0.63 x 0.64 on one of five
machines. And the controller sat near its lower bound, because these machines have delays without any what-if.

All nodes then switched their duty every 2 s, under a full load of runs. Each cell has 11 s of 80 machines, or 13 to 17 s of five
machines at 2,000 readings/s.

| Duty | No what-ifs | Adaptive from 60% | 60% | 75% | 90% | 100% |
|---|---|---|---|---|---|---|
| 80 machines: share of the core | | 55% | 48% | 61% | 71% | 75% |
| Idle | 82% | 26% | 34% | 20% | 8% | 3% |
| Time in delays beyond 3 ms | 0.1% | 0.1% | 0.1% | 0.2% | 1.1% | 2.1% |
| Lag p90 and p99, ms | 201, 239 | 210, 238 | 200, 233 | 201, 230 | 211, 281 | 218, 258 |
| 5 machines: share of the core | | 39% | 37% | 46% | 52% | 56% |
| Lag p90 and p99, ms | 164, 172 | 171, 192 | 169, 192 | 171, 192 | 181, 206 | 187, 219 |

The quota also pays for the host's work on the machine's packets, so about a fifth of the core must stay idle. The lower bound is now
75%. The duty then settled at 0.77 to 0.88, and a thread got 63 to 75% of its core. We had expected a factor of two, and got 1.1 to 1.3.

**Wrong guess 3.** A virtual CPU that sleeps may resume on another core, with cold caches. So half of 60 nodes paused only for 10 ms
or more at a time. Their runs took 13.4 s against 13.8 s, and 16.7 s against 16.8 s. We left it as it was.

## Huge pages

On one of these machines, the first write to a fresh 2 MiB page took 9.7 ms at the median and up to 42 ms, since the host must supply it.
Their kernel is not preemptible, so the whole node waits. Small pages spread that over 512 faults. Engines request
huge pages for their large arrays, that is, at the start of every run. A node now disables them once it has loaded the plant.

We have no alternating measurement of this change. With it alone, 30 uncached pairs raised the lag p99 from 218 to 228 ms, their start included.
