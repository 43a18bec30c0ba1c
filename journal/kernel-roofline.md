# How close the kernel is to the hardware

All figures are from an idle 32-core virtual machine at 2.6 GHz, which has no performance counters. Workloads:
[kernel-measurements](kernel-measurements.md).

## The reference plant: 87.4 million events in 8 h

| Bound | Seconds for 8 h | Measured |
|---|---|---|
| Sequential, if everything were in cache: 87 ns an event, from a plant of 750 objects | 7.6 | 15.4 |
| 16 threads, each as fast as one Time Warp worker alone with 1/16 of the plant | 0.78 | |
| The same, as 16 independent processes at once: the mean | 0.94-1.08 | |
| The same: the slowest process | 1.25-1.33 | 1.56-1.62 |

The third and fourth rows were the surprise. Sixteen processes that share nothing took from 0.79 to 1.33 s, so the
virtual cores differ by 1.6 times, probably because some share a physical core. With a static partition the slowest sets
the pace. A profile shows about 20% of the time in `sched_yield`, which was first taken for an uneven partition;
but the threads' event counts are within 4% of each other. The threaded engine reaches about 80% of the slowest-core bound.

What is left is to move objects between threads during a run, for at most 1.6 → 1.0 s. It was not built. Many small engines
on a pool of threads would do it, but engines that take turns run from a cold cache at about 235 ns an event
([prefetching](prefetching.md)), against 145 ns for a worker with a sixteenth of the plant, which cancels the gain.

In cache the profile is flat: about two thirds in the plant's handler and one third in the kernel, with no function above 11%.

## PHOLD

The model's own work, a logarithm and two random draws, is 30% of one Time Warp thread's profile, so no engine could be
more than 3.3 times faster there. The queue takes another 30%, and the log and dispatch the rest.

Sixteen threads at one thread's rate of 11 million events/s would give 176 million, and 110 million at the pace of the slowest
core. With 10% remote events they reach 97 million. With 50% they reach about 70 million: a remote event is copied three more
times, once between cores.

## Small changes, each on top of the last

Seconds; median and range of six alternating runs.

| Change | Small worker, 20 h | Plant, 16 threads | PHOLD, 1 event, 10% remote, 16 threads | PHOLD, 16 events, 50% remote |
|---|---|---|---|---|
| Before | 1.10 (1.06-1.31) | 0.38 (0.37-0.41) | 0.266 (0.250-0.271) | 0.298 (0.287-0.323) |
| Inline the in-order path | 1.07 (1.02-1.49) | 0.38 (0.35-0.40) | 0.239 (0.229-0.256) | 0.289 (0.274-0.387) |
| Prefetch six lines of the log ahead of the write position (dropped) | 1.09 (1.05-1.10) | 0.37 (0.35-0.41) | 0.240 (0.227-0.257) | 0.295 (0.265-0.332) |
| One reused inbox buffer instead of a string for each batch | 1.09 (1.03-1.15) | 0.36 (0.34-0.38) | 0.231 (0.210-0.254) | 0.272 (0.259-0.317) |
| Poll every 512 events, not 256; window limit of 6 waves, not 16 | 1.06 (1.03-1.31) | 0.37 (0.35-0.40) | 0.203 (0.191-0.224) | 0.225 (0.221-0.271) |

Together they gain 31% on PHOLD and nothing measurable on the plant. The inbox's own gain is within the noise. The dropped change
was one loop of `__builtin_prefetch` in `ExecutionLog::start_record`.
