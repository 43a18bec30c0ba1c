# Long history

Reads were tuned on minutes of history. One sensor's week took 16 s, and a reading took 31 bytes for each copy.
All timings below are from a busy server, with a load average of 100 to 250 on 32 cores.

## Reads

An export read windows of 30 s one after the other, whatever they returned, and each of a span's segments decoded
the span again. Now:

- A window grows, by a factor of at most 8, until its fullest result uses three quarters of its limit. Each result's limit is its share of
  the window, so a burst inside a long window cannot exceed the reserved memory. It shortens the window instead.
- One mapper covers all queried segments of a span.
- The next window's query runs while the last one is formatted. Only its packed results wait.

`bench/history_reads.py`, a week of the car plant in spans, with five sensors at 1 Hz. Three reads of one cluster for each
version; the two clusters were not measured at the same moment, and the three changes were not measured separately.

| Read, in seconds | 7ffd00f | Now |
|---|---|---|
| One sensor's week | 18.7, 16.4, 15.4 | 1.46, 1.01, 0.72 |
| The same as 1,008 means | No route | 0.12, 0.15, 0.14 |
| All readings of 8 h | 2.0, 1.6, 1.6 | 0.16, 0.20, 0.36 |
| One object's history of 8 h | 3.0, 2.0, 2.5 | 0.31, 0.47, 0.37 |
| KPIs of 8 h in 48 steps, one after the other | 0.29, 0.31, 0.24 | 0.66, 0.55, 0.54 |

With both versions running at the same time on 16 h of history, the KPIs took 0.52 to 0.72 s before and 0.59 to 0.80 s after.
Three samples in flight then lowered 0.45 to 0.73 s to 0.36 to 0.58 s, likewise in six reads of each.
A week of live segments was not measured. It is 20,160 reads of 30 s each.

A trend aggregates the windows of an export on the node that got the request. Aggregating on the replicas would
send less, but a floating-point sum would then depend on how each replica has stored its history.

The search for a departed body without a departure record bisects for its exit. In the last minute it now reads only
the body's LP, confirms the exit with one read of the whole plant, and repeats that minute with a further LP if the body
had only moved. Four traces in a plant of 6,000 objects took 3.5, 2.6, 2.7 and 4.1 s before, and 1.0, 1.0, 2.0 and 2.3 s after.

## Compressed exports

The first version honored `Accept-Encoding: zstd`, with a frame for each chunk. That broke `verify`: the program's own
client sends that header with every GET, and decodes only a single frame. Released programs would have failed too, so
the request now has the parameter `compression`.

## Bytes

One node with a tenth of the reference plant and load; single runs.

| Sealed segments | Bytes for each reading |
|---|---|
| Format 4 | 29.0 |
| Changes and events as [packed history](packed-history.md) | About 20.8, from the size of the directory |
| Also readings by sensor | 20.2 |
| The same with `feed --plc-values` | 12.2 |

Packing needs all entries in time order, so its last step is bounded by a limit of 4,096 entries. Larger segments
and shifting queues keep the earlier encoding.

Readings by sensor gain little on the reference load, whose values and jitter are random. The distinct times are stored once, and
each reading has an index. Sensors of one scan so share the cost of its jitter, and decoding is a counting sort.
A read of one sensor builds no other readings, and decodes neither the changes nor the checkpoint of a packed segment.

The checkpoint, about 8 bytes for each reading, was then the largest part for PLC-like values. [Blocks](compaction.md) remove most of it.

## `verify`

It parsed JSON, and looked up each sensor's name. It now reads Protobuf with sensor indexes, and splits the interval among threads. Each
starts from a snapshot of the cluster, and its end digest must equal that of the next part's snapshot, so the parts form one chain.
Four minutes of the reference load took 10.5 and 11.3 s of the client's CPU time before, and 5.2 and 5.1 s with one thread after.
Eight parts of 30 s were slower than one thread, 14.5 and 15.1 s against 11.5 and 9.5 s at a load average of 200: the eight
snapshots cost the nodes more than the export. So a part has at least two minutes.

## What is still slow

| Read | Cause | What would remove it |
|---|---|---|
| KPIs of the reference plant in 48 steps | 19,600 restores of an LP. One pass for all steps would decode the whole shift, which costs as much. | KPI totals that are stored with history |
| A departed body without a departure record | About twelve whole-plant reads. Reading only the LPs downstream of the body gains nothing, because a source reaches 255 of 400. | An index of exits |
| A backup's files | One for each 30 s and 64 LPs, even if all its entries are empty. Concurrent writes and longer steps only share their syncs. | Files of whole blocks, which is a new layout |
| Line protocol | The profile is flat: name lookups 14%, the context monitor 8%, tokens 7%. Scanning tokens in bulk and omitting one lookup and two copies changed the decoder from 1.9 to between 1.6 and 1.9 µs a line, which is within the noise. | A cache of series, which must follow claims, revisions and the tag map |
