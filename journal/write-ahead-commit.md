# Commit in one wave, on history that is written ahead

**Problem.** On 80 one-core machines the cluster's own share of the lag was 71 ms at the median and 131 ms or more at
p99. [The trace](commit-trace.md) split the median into 14 ms for a watermark, 33 ms for a round, 17 ms of waiting
between rounds and 7 ms for the read. A round went down the tree twice, and the second time every replica synced a
batch that was nearly empty.

## Options

| Design | On the path from a watermark to its commit | Packets that a node sends each second at 100 rounds/s |
|---|---|---|
| Two descents (af517d9) | 16 hops, 3 syncs; rounds do not overlap | 333, measured at its 32 rounds/s |
| One pass that writes a tentative batch through C | 9 hops, 2 syncs | About 650, and 330 syncs, by arithmetic |
| **One pass over history that was written ahead** | 7 hops, 1 sync | About 280, and 30 syncs |
| No pass: primaries promise ahead, and revoke through the coordinator | 5 hops, 2 syncs | About 100 |

We planned the second, and did not build it. Its cost is the reason: the trace had shown that late ticks gather on
the nodes with the most packets, and it doubles them. It needs a write for each pass, even an empty one, only so that
an old disk can be told from a current one by its pass number.

The third follows from what Time Warp already does. The live timeline runs a second ahead, so nearly all history
through C was computed long before C is closed. A primary writes it together with the readings of each request,
through 200 ms past the present. A wave then finds nothing to write. The earliest reading of a request is typically
35 ms after C, so a replica that is slow for less than that does not delay a commit at all.

The fourth would also hide a primary that is not running, about half of the time. It needs a second mechanism for
sources that write to every node, and a matrix of counters in place of a sum. What is left to gain is the 11 ms of a
wave and half of its interval, a tenth of the lag. Part of that could not be used: with an own share of zero the
reference feed has [0.21% refused](watermark-allowance.md). We did not build it.

## What writing ahead needs

**Revocation for each object.** With one base time for a node, each request would rewrite 110 ms of the node's history.
On five nodes with 16 gateways each, that is 16 times the bytes, by arithmetic. The engine instead records the earliest
time at which each object's exported history changed. An analog reading within its range changes no state, and revokes
nothing. The same record covers a late event, at its send time, and an anti-message, so the rule "also without a
rollback" needs no code of its own.

**Batch counts in the register.** Without a write for each pass there is no pass number on a disk. We considered taking
the replica with the most batches, since recovery reads all three unless one has not restarted. That is right within
the fault model, but a replica could not judge itself, and three old disks would no longer be noticed. Each report
therefore carries its primary's count of durable batches, and the register stores the list: about 3 bytes for each node.
A running replica needs none of this, since every commit waited for it, so queries and waves carry no list. A former
replica that has restarted finds the list in the ends of earlier epochs, and seals its tail by it.

**A report waits only for earlier writes.** Our first plan was never to wait, and to report a lower time instead. A
cluster that catches up would then spin through waves that decide nothing, and a hung replica would no longer look like
a stall. A report now waits for the last write that changes a time before its own.

**Overlap.** A batch of events is counted only once a wave's C reaches its earliest send time, so the traffic of the
speculative second never fails a wave. While a wave is unanswered the interval grows by a third of its age, so that ten
waves cover 200 ms and the first answers after a pause are recent.

**Admitted watermarks** go straight to the coordinator, before the sync. They are a copy. The tree still delivers every
watermark, because nobody monitors the direct link, and a cut there would otherwise end a hold. The copy raises only the
limit of the holder, not its watermark: a delayed series from the tree would otherwise look like a clock that stepped back.

## Measurements

The same 80 machines, reference load, 30 s each, one run each, in this order. The gateways account for 145 ms.

| Build | Lag p50 | p95 | p99 | Refused | Median node's CPU |
|---|---|---|---|---|---|
| One wave, every 10 ms | 167 ms | 181 ms | 191 ms | 0.141% | 6.2% |
| One wave, every 20 ms | 173 ms | 185 ms | 193 ms | 0.116% | 5.6% |
| af517d9 | 215 ms | 257 ms | 403 ms | 0.088% | 9.5% |
| One wave, every 10 ms, 20 planners | 172 ms | 203 ms | 216 ms | 0.128% | 25% |

Each change's own gain comes from the trace, which times the steps separately. The two columns are from different sets
of machines, whose single hops agreed within 0.1 ms at p50 and p99.

| Step, p50 and p99 | Before | After | Change |
|---|---|---|---|
| From a POST's arrival until a wave uses its watermark | 15, 36 ms | 1, 11 ms | Admitted watermarks |
| From the start of a round to its commit | 33, 63 ms | 11, 27 ms | Writing ahead |
| Between two commits | 29, 59 ms | 10, 23 ms | Overlap |

The refused share rose because the cluster's slowness had been extra allowance. It stays below 0.2%.

**Acknowledgements** did not improve with this: p99 22 ms before and 24 ms after. In a sample of 25 slow admissions,
about half waited for one slow replica. The rest had a reading between the commit point and C, which can be refused
only once it is committed. They waited for one to three waves to hear of that, and then for the sync of a resend. The
coordinator now tells such a primary at once.

## Mistakes

- **The first version lost acknowledged readings,** in about one simulator seed of 500; the 300 that we ran first passed. A
  reading that changes no state caused no batch, so an old disk without it still had the required batch count, and recovery
  could take its history. Now every reading caps the report until a batch follows it. That batch shares the reading's packets.
  The Spin model had assumed the rule, since all its readings changed history, and the scripted model counts every reading.
- The first Spin model passed, and so did six of its seven broken variants: it had no step that made a batch durable, so
  nothing was ever committed. The broken variants are the only reason that we noticed.
- `CopyReleaseTest.AVoidedCommitBatchIsNotSealed` stopped the commit point by stalling a disk. That no longer stops it, since
  there is nothing to write. The test now also writes a reading there.
