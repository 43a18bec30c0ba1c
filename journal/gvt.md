# Global virtual time

**Problem.** GVT decides what may be committed, so it must never be too high, and its latency is part of the commit
lag. No worker may wait for it: a node also serves ingest and queries. And a commit at T must be a cut from which
every LP can be restored from its own log alone.

**Options**, compared by reasoning:

| Algorithm | Why not |
|---|---|
| Blocking all-reduce until sent equals received (ROSS) | Every worker stops for the slowest |
| Acknowledge each message (Samadi) | Doubles the packets |
| Shared flag (Fujimoto and Hybinette) | Shared memory only, so threads and nodes would need two algorithms |
| Waves with counts (Mattern) | Chosen |

A batch carries the number of the last wave for which its sender reported. A report has two fields: the minimum over
the worker's first queued event and its sends since its last report, and the balance of older batches sent and
received. If the balances sum to 0, the minimum is GVT; otherwise the wave gives no result. Reports merge by minimum and
sum, so the same code serves an array of threads and a tree of nodes. Batches are counted, not events. A report takes
constant time, apart from dropping cancelled events at the front of the queue, and held outputs need no account
([cancellation](cancellation.md)).

**Send time, not due time.** The textbook counts a message in flight at its due time. Then T could be committed while
an event sent before T, and due later, has not reached its receiver's log. After a crash the sender's state says that the
part has left, and no log has it. Counting at send time closes that gap, and makes the digest at T complete.

**Its cost** is that GVT trails by up to two waves: messages sent before one report hold that wave's result down. The live
timeline does not notice, because it sends them a second before they can be committed. A run at full speed
does: limiting the window to two waves' advance made PHOLD 60% slower ([optimism-window](optimism-window.md)). On
threads a wave takes about as long as 512 events, so a wider window hides it. Over a network it does not, and what-ifs therefore
exchange all batches at a barrier, where nothing is in flight and due times are safe (`report_barrier_gvt`,
[distributed-what-if](distributed-what-if.md)).

**Loss.** A lost batch leaves the balance non-zero for good, so GVT stalls and is never wrong. The callers number their
batches, and start again from a committed cut after a gap.
