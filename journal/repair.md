# Repair as a bulk path

## Problem

Repair copied two segments at a time, each with its own request, decompression and sync. An independent check extrapolated 13
hours for a node with 30 days of history. The target is half the link's rate, without raising the lag.

## Measurements

Five one-core machines with TLS, the reference plant, and one disk erased; single runs. To get gigabytes of real history in
minutes, segments lasted 2 s, so they were small, and sealing took 15 times the usual number of syncs. One plain TCP stream
between two of the machines carried 53 MB/s, and the disk wrote 113 MB/s. We did not run the old code on them.

| Design | Beside 30,000 readings/s | Note |
|---|---|---|
| Eight files at a time, 512 KiB replies, a checksum in place of decompression | 23 MB/s | The process took 52% of the core |
| Also one write for a file's segments, and the next request during the sync | 24 MB/s | No idle time; the protocol thread took 44% and the segment writer 7% |
| Also a pause in proportion to the delay of ticks | 12 MB/s | 12% idle. 35 MB/s over 5 GB once the other disks were full and the feed had stalled. |

We had guessed that system calls and syncs limited the first design. The second gained nothing, because the core was already
saturated, much of it by the machine's virtual network and disk. In that run the median lag rose from 230 to 323 ms and the p95
from 317 to 669 ms. Its p99 of 4.8 s includes the failover, a relief of the coordinator and the rejoin. That is why repair is now
paced. The lag with pacing is not measured, since the disks filled during that run.

## With 4 GB of history

The same machines and feed, after a [catch-up](bulk-catch-up.md) of 60 hours. The source now keeps a file open for all of a
reply's segments. Rates are over 14 s, one run each.

| Files at a time | Reply, KiB | Pause, as a multiple of the ticks' delay | MB/s |
|---|---|---|---|
| 8 | 512 | 32 | 18; 23 |
| 8 | 512 | None | 32, with no idle time |
| 2 | 512 | None | 21 |
| 1 | 512 | None | 12 |
| 2 | 256 | None | 16 |
| 4 | 128 | None | 17 |

The segment writer took 18% of the core, mostly for syncs, and 5% once it grouped them for 80 ms. The multiple is now 16.
The link's 53 MB/s take a whole core, so half of that beside the feed leaves almost no idle time. We kept the pause.

## A zone on limited links

`bench/zone_repair.py` gives each of nine local nodes an inbound link of 100 Mbit/s with a queue of 50 ms, and replaces each zone in turn. With 4 MiB in flight,
repair filled that queue, which commit shares. The receiver now sizes its replies so that their round trip, without the sender's own time, stays within 10 ms of the lowest.

| Replies | Share of the link | Rise of the lag p99 | Highest lag of the loss and rejoin, ms |
|---|---|---|---|
| 512 KiB | 0.85; 0.86; 0.84 | 79%; 41%; none | 1,357; 576; 628 |
| Sized by delay, at a load average of about 50 | 0.69; 0.65; 0.60 | 22%; 19%; 59% | 320; 435; 460 |

A fixed rate would need the link's speed as a setting.

## Evicted sources

At first only members of the epoch were asked. Seed 13036693 left the last copy of a segment on a node that was evicted for one
broken link. A holding source repeated a reading of that segment, which could not be decided, so commit stopped. Background
copies now ask evicted nodes last, directly or through a relay.
