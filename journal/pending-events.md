# The pending-event structure

**Problem.** In the profiles of other Time Warp engines on PHOLD, about half of the time is in a splay tree or
in heaps, whose every step is a cache miss. Time Warp also inserts events *before* the last one removed, which
rules out a plain radix heap, and models differ in time scale by nine orders of magnitude, which makes a
calendar queue's bucket width hard to choose. Workloads and method:
[kernel-measurements](kernel-measurements.md).

Both structures hold 16-byte entries (time, slot, object) and leave the events in a pool.

| Seconds | Binary heap | Timing wheel, no prefetching | Timing wheel with prefetching |
|---|---|---|---|
| PHOLD, sequential, 61,440 pending | 0.58 (0.50-0.71) | 0.25 (0.21-0.36) | 0.17 (0.17-0.21) |
| PHOLD, sequential, 983,040 pending | 1.58 (1.50-1.78) | 0.44 (0.43-0.46) | 0.20 (0.19-0.22) |
| Plant, sequential | 1.18 (1.09-1.23) | 0.85 (0.81-1.01) | 0.57 (0.55-0.76) |
| Plant, small worker | 1.75 (1.69-1.95) | | 1.32 (1.29-1.80) |
| Plant, 16 threads | 0.54 (0.53-0.56) | | 0.36 (0.35-0.41) |
| Plant, live | 0.69 (0.57-0.72) | | 0.62 (0.57-0.66) |

**Decision: a hierarchical timing wheel that yields sorted runs, with a heap in front.** By itself it gains
1.4 times on the plant and 2.3 to 3.6 times on PHOLD. Its second gain is as large: a sorted run tells the engine
which events come next, so that they can be [prefetched](prefetching.md). A heap knows only its top.

The wheel has 11 levels of 64 buckets and covers all of int64. An insertion is an append. The earliest bucket is
split into the next level only if it is too large for one run; otherwise one counting sort orders it. Resolution
thereby follows density, with nothing to tune or resize.

Events at or before the end of the current run (zero-delay events and stragglers) go to the heap, which usually
holds one or two. If a small worker's whole queue were one run, most new events would fall inside it and the
structure would degenerate to the heap. So a run has at most an eighth of the queue, within 32 to 1,024 entries.

In the live timeline most readings are stragglers, so the two structures differ little there.
