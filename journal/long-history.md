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

## A departed body

Without a departure record, the search bisected for the exit with reads of the whole plant. Reading only the body's LPs in the last minute lowered four traces in a plant of
6,000 objects from 3.5, 2.6, 2.7 and 4.1 s to 1.0, 1.0, 2.0 and 2.3 s. Reading all LPs downstream of the body gains nothing, because a source reaches 255 of 400.

It now follows the body from its entry in doubling steps, and reads only the six LPs that are nearest downstream of its last location. One read of the whole plant confirms the exit,
or finds a body that has jumped. Eight traces in 8 h of the reference plant's spans took 2.5 to 6.1 s before and 0.7 to 1.9 s after, at a load average of 90.
`last_seen` depends on the probed times, so times of earlier model versions keep the plain bisection.

## Exports

The scan inserted each decoded reading into a set, which hashed it. It now passes the decoded array. The root sorts a window by buckets of time, and writes each line into one buffer.
The text of a time is computed from that of its hour; a sensor at 1 Hz had missed the cached second for each reading. Together they lowered the nodes' CPU time for one
sensor's week from 0.57 and 0.54 s to 0.28 and 0.28 s, in alternating runs. They were not timed separately.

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

## Under load

Three sets of `bench/history_reads.py` at 3b3ee4d, as medians in seconds. A node gives queries less time when its own ticks are late, so they suffer more than the peers.

| Load average at the end | One sensor's week | VictoriaMetrics | 1,008 means | Statuses | KPIs | Trace | Backup |
|---|---|---|---|---|---|---|---|
| 114 | 1.54 | 0.90 | 0.41 | 0.58 | 1.18 | 2.85 | 1.6 |
| 105 | 0.75 | 0.88 | 0.23 | 0.49 | 0.82 | 1.14 | 2.8 |
| 85 | 0.59 | 0.60 | 0.14 | 0.036 | 0.32 | 0.46 | 1.4 |

Commit c3a0954 had measured 0.16 s for the KPIs and 0.32 s for the trace, on a less busy server. Alternating on the same disks, 3ad84b9 and 3b3ee4d took 0.26 and 0.16 s against 0.19 and 0.15 s
for the KPIs, and 1.4 to 3.1 s against 0.4 to 2.0 s for the trace.

## What is still slow

| Read | Profile and limit | What would remove it |
|---|---|---|
| KPIs of the reference plant in 48 steps | 19,600 [restores](compaction.md#the-cost) of 0.6 ms. The target allows 0.05 ms on each of five threads, and decompressing the checkpoint alone takes 0.065. One pass for all steps would decode 133 million entries; that halves the work in spans, and doubles it in blocks. | KPI totals that are stored with history. They would serve only steps at whole minutes, and tie compaction to the model. |
| A departed body's trace | 0.55 s of CPU time. Each of its 100 locations is a restore of one LP, after the previous one, and the confirmation restores all. | An index of exits, and one scan for all locations in an LP |
| An export of the whole plant | A window of 500,000 readings has about 12 s, and a frame of an LP about a minute. So each frame is read and partly decoded several times. One node with a tenth of the plant, whose windows are ten times as long, needs 0.45 µs a reading. | Windows that stay packed until they are sent, or more memory for each export |
| 1,008 means | 0.19 µs for each of 604,800 readings, with no function above 11%: they are decoded, encoded, sent and decoded again. The target allows 0.013 µs, less than decoding them once. | Aggregates that are stored with each frame |
| `verify` | The client needs 0.9 µs a reading, of which 60% waits for the state and the sensor's definition in the handler and the engine. Further threads wait for the export, which one thread of one node formats. | Fetching the parts from different nodes |
