# Fixed or adaptive optimism window

**Problem.** A worker that runs too far past GVT is rolled back and fills memory; one that may not run far
enough waits for GVT. The right width depends on the model's time scale, which the kernel does not know.
Workloads and method: [kernel-measurements](kernel-measurements.md). This entry is about threads; see
[live-timeline](live-timeline.md) and [distributed-what-if](distributed-what-if.md) for the cluster.

| Window | 16 threads | Cut lines | PHOLD |
|---|---|---|---|
| Adaptive | 0.36 (0.35-0.41) | 0.20 (0.19-0.22) | 0.154 (0.150-0.173) |
| 0.01 s | | | 1.67 (1.62-1.70) |
| 0.1 s | | | 0.38 (0.37-0.40) |
| 1 s | 0.44 (0.43-0.47) | 0.30 (0.28-0.31) | 0.158 (0.148-0.169) |
| 10 s | 0.35 (0.34-0.36) | 0.21 (0.20-0.22) | 0.160 (0.145-0.177) |
| 230 s | 0.36 (0.34-0.39) | 0.22 (0.21-0.23) | |
| 900 s | 0.37 (0.36-0.40) | | |

**Decision: adaptive.** It equals the best fixed width on each workload and beats none. Its value is that it
needs no setting: a plant of 31 objects, one of 60,000 and PHOLD all run with the same defaults.

Too narrow costs up to 11 times, and too wide costs little here. That was not expected. With per-object
rollback a straggler undoes a few events of one object, and lazy cancellation mostly stops it there. A window
equal to PHOLD's usual lookahead of 0.1, which is what a conservative engine would use, is 2.5 times slower
than speculating.

**The rule.** Every two waves, the width changes by up to 25%, toward a target of 5% of events undone. It
starts at 1 µs and doubles until the first rollback. It also stops growing at six waves' advance of GVT:
a model with a long lookahead never rolls back, and a wider window would only take more
memory. With a limit of 2 waves PHOLD at lookahead 0 took 0.47 s instead of 0.29 s with 4, because GVT trails by two
waves.

**Models without parallelism** lose, but by a bounded factor (single runs on a busy machine): a line of five
objects took 0.07 s sequentially, 0.55 s on 4 threads and 0.86 s on 16, with at most 11% of events undone.
Sixteen threads on two cores took 2.8 s.

## The memory budget

A window bounds time and not bytes, and during a stall nothing is freed. So the log has a budget too. At three
quarters of it the worker stops advancing; the last quarter is for stragglers, so that few of them force
anything out. When that is full, the later half of the speculated time is undone, with aggressive cancellation,
because held outputs would keep the memory. Events at GVT always run, so a budget of 0 still finishes
(`ZeroBudget` in the equivalence test). The log keeps an eighth of the budget however long the queue is, because
only executing events can shorten the queue.
