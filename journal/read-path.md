# Queries, export and body traces

## Design

A read sends a named function to the primary of each LP, which evaluates it on the
30 s segment that holds the time. The node that was asked reduces the results. So
the cost of a read depends on one segment, and not on the age of the history. KPIs
are cumulative counters in the object states: an interval of any length is two such
reads.

## Whole-plant reads

On five nodes a summary at the commit point took 23 ms, and one at a past time 74 ms.
The difference is decoding 400 sealed segments. In the profile, libc (nearly all
`malloc` and `free`) had 39%, our code 21%, zstd 20% and Protobuf 7%.

CPU time of all five protocol threads for one summary at a random past time; 40
queries in each of three alternating runs, on a very busy server:

| Variant | CPU ms | Decision |
|---|---|---|
| First version | 276, 284, 268 | |
| `restore_snapshot`, which skips each sensor's last reading | 261, 272, 251 | Kept: 5% |
| That, and a segment cache of 256 KiB instead of 4 MiB | 303, 300, 324 | Dropped |
| That, and mimalloc preloaded | 221, 242, 223 | Dropped: 13% here, but see [crash-only-node.md](crash-only-node.md) |
| That, and a Protobuf arena with states moved out of it | 258, 250, 243, against 240, 245, 224 in the same runs | Dropped |

Both guesses about `malloc` were wrong. A small cache was to keep freed memory in the
processor's cache; it only lost its hits. The arena removes two of three allocations
for each state and gained nothing; its control was an older build, so a small gain
may be hidden.

I then took the target of 200 ms as met, which was a measuring mistake: with 100 s of
history, much of it was in the cache. At 300 s the median was 124-168 ms, against
16-21 ms at 30 s. The small cache had also been misread. It lost most of its hits and
cost only a fifth more, so each of its misses was cheaper.

So a read of one instant (`HistoryQuery::restores_only`) now decodes only the last
change of each object and the readings up to that time, on an arena, and caches
nothing. It is a flag and not the rule for `from == to`, because backup reads whole
segments in that way. Old and new ran at the same time with the same seed; medians in
ms of three seeds, at a load average of about 60:

| Read | History | Before | After |
|---|---|---|---|
| Summary at a random time | 250 s | 120, 168, 154 | 67, 116, 73 |
| | 25 s | 38, 141, 22 | 98, 165, 70 |
| KPIs | 250 s | 307, 266, 288 | 115, 122, 113 |
| Body trace | 250 s | 169, 191, 172 | 83, 81, 96 |
| One object at a random time | 250 s | 3.8, 4.2, 4.1 | 3.0, 3.5, 3.1 |

The price is the second row: a history that fits the cache is now slower. That is the
first minute of a cluster's life. The next step, a digest and part totals stored with
each change, was not built: it costs disk for every reading.

## Export

The export must be in time order over all LPs, in bounded memory. It reads a window
from every LP, sorts it, and streams it. Each LP may return an equal share of a
million readings, and the window ends where the first LP's share does.

By arithmetic, that fails on the large plant: the share is 200 readings, a busy
sensor sends 5,000 a second, and so each window of 40 ms costs 5,000 requests.

| Option | Cost |
|---|---|
| Count first, then fetch | Decodes every segment twice, on every plant |
| A cursor and buffer for each LP | One request for each refill, and a merge of 5,000 cursors |
| Read the few LPs that exceeded their share again, with a larger share | One more round trip, only under skew |

The third was built. Its gain was not measured at a million readings/s, which one
machine cannot feed.

`verify --from` fetched one snapshot for each LP in turn. On the large plant, five
local nodes, it took 43 s for 2 million readings, of which 13 s were its own CPU time
and about 12 s the export. It now fetches 64 LPs in a request. The gain is not
measured: in both later attempts that overloaded cluster had not committed the interval.

## Body traces

A body's location names the previous object and the arrival time, so the trace of a
present body is one whole-plant read and then one single-LP read for each step. No
index is stored.

A body that has left is in no state. The first version looked for it at doubling
distances into the past. The first end-to-end test failed: its body was present for
0.9 s, between two samples. A body of six hours is missed in the same way once it is
a day old. A generated ID names its source and serial number, and the source counts
its departures, so bisecting that one counter gives the instant of entry exactly. A
second bisection, over the whole plant, finds the departure. External tags such as
VINs still use the doubling search; an exact answer for them needs a stored index.

## Costs that grew with the cluster

| Cost | Change |
|---|---|
| Each node that served a status scanned all LPs for failed objects every 10 s | Only the coordinator scanned; now the count travels with each commit round |
| `/v1/routing` built JSON for all nodes and LPs on the protocol thread for each poll | Serialized once for each epoch |

Whole-plant reads and `/v1/refusals` contacted every node from the one that was asked,
until the [query tree](query-tree.md). With [flow control](query-flow-control.md),
`restores_only` became a `SegmentSelection`, and an export's window half a million readings.
