# Sealing without hot spots

## Problem

At 1,000,000 readings/s on 80 one-core machines the large plant's lag was 25 s and rising, while the median
node used 30% of its core. Boundaries were staggered by LP index and a node holds consecutive LPs, so three
nodes did all the sealing at any instant. One LP was one task, of up to 173 ms with a hot sensor.

## Boundaries

Fibonacci hashing of the LP index spreads any range of LPs: 180 consecutive ones of 5,000 have at most 8
boundaries in any second, where they had nearly all 180. Stored history must keep its boundaries, and an upgraded
cluster should still gain, so each version of history records which rule it uses. Phases differ by less
than one segment, so a switch skips no index. Backups had relied on LP 0 having the lowest index, and now ask
for the range.

## Steps or a thread

A thread was not built. On one core it would compete with the protocol thread in slices that the kernel
chooses, the tail would need a copy or a lock, and the simulator could not interleave it.

A segment is now a sequence of zstd frames, and a step encodes one: 2,048 readings, or 64 KiB of states. One
streamed frame would compress slightly better, but frames also let a late reading be looked up in one of
them, instead of in 600,000 decoded readings. The last frame has the checkpoint and the frame count, so a
truncated segment is detected. A small segment is still one frame.

Synthetic readings of one hot sensor, compression only:

| Readings in a frame | Level 3 | Level 1 | Level -1 |
|---|---|---|---|
| 512 | 10.44 B, 51 ns | 10.46 B, 43 ns | 11.03 B, 16 ns |
| 2,048 | **10.30 B, 28 ns** | 10.31 B, 28 ns | 10.96 B, 9 ns |
| All 614,400 | 9.92 B, 27 ns | 9.92 B, 22 ns | 10.90 B, 5 ns |

## What was still long

We assumed that encoding was all of it. `perf` samples between two reads of the thread's CPU clock, which
delimit the tasks, showed a last step of 6 to 10 ms at 300,000 readings/s with 80% on a dozen sensors.

| Cause | Remedy |
|---|---|
| A copy of the encoded megabytes for the write batch, with its page faults | The batch and the store share one string |
| Freeing thousands of chunks of readings: 2.5 ms | 256 in a step |
| Frames of 128 KiB of states: 1.5 ms | 64 KiB |

Two other long tasks had nothing to do with sealing. Each scrape of `/metrics` visited every file of the data
directory; another thread does that now. And each feed made a node decompress and encrypt the large plant's 251 MB,
so feeds that started together timed out. Clients now get the stored compressed form.

A fence still seals its LP in one task, and the rest of a tail is logged again in one task. Both grow with the
readings that are not committed, so they are long only after a stall.

With the [changes for heavy ingest](heavy-ingest.md), the longest step under that skew took 4.1 ms on five machines; one run with a temporary timer.
