# Commit by grants, without waiting for every node

**Problem.** After [writing ahead](write-ahead-commit.md), the lag p99 on 80 machines was 214 to 278 ms, of which the gateways
cause 145. A wave needs all 80 nodes to run at the same moment. A throwaway patch logged each tick that came over 15 ms late: a
typical machine had about five such stalls in 80 s, of about 25 ms. Together they cover a tenth of the time, and each delays every wave.

A primary has news for the coordinator only when its gateway writes, once in 100 ms. A stall that misses that moment should cost nothing.
We had set this design aside as too small a gain, because we had estimated only its median.

## Design

A primary sends a standing *grant*: its history is final and durable through G, unless it revokes that first. The watermark is only a
hint for how far to grant, and safety never depends on it. Our earlier sketch had the primary close its gateway's watermark by itself.
That is wrong for a second source, and it would refuse 0.21% of the reference feed, over the limit of 0.2%.

| Question | Choice | Rejected |
|---|---|---|
| A reading at or before G; about 8% of requests, by calculation | One call revokes the grant. Only that reading waits. | Asking before every request: a round trip for each acknowledgement. Holding the whole request: its timely readings could become late. |
| Events in flight | Acknowledge a batch once the receiver's grant lies before it, revoking if necessary. The sender's grant covers it until then (after Samadi, 1985). | A matrix of counters. Acknowledging once the receiver's history is durable again: the register would keep its old batch count, so a stale disk would pass recovery, and two nodes could wait for each other. |
| A lost hold, or a cut link to the coordinator | A wave voids all grants. | Ending the epoch, which would evict a node for a link that nothing else needs |
| Sources that write to every node, or no holders | Waves, as before. Each grant says how far later ones will go, so the coordinator knows when to start them. | |

`spec/grant.pml` checks these rules in 10.3 million states, and finds a violation for each of seven broken variants.

## The first version was much worse

Commit 08caa64 sent each grant straight to the coordinator, as admitted watermarks had been. We counted about 3,000 packets a second there
against 3,600 before, and forgot TCP's own acknowledgements of one-way messages. One set of 80 machines, 20 planners, 35 s each, in this order:

| Build | Lag p50, p95, p99 in ms | Acknowledgement p99 |
|---|---|---|
| Waves, d49a1b0 | 184, 271, 324 | 49 ms |
| Direct grants | 229, 364, 454; 226, 320, 433 | 80, 76 ms |
| Waves, ten minutes later | 188, 296, 429 | 51 ms |
| Grants in the tree | 166, 215, 281 | 49 ms |

With direct grants the coordinator's machine was 6% idle and had 26% steal time. Our process used 17% of it; the rest was the kernel and the
tunnel. A second mistake made it worse: grants stopped at the cluster's clock, which was 45 to 85 ms behind the client's, so full-rate waves
ran too. With `lateness` 0 a grant may now be 150 ms ahead.

Grants and admitted watermarks now ascend the tree. A node sends a batch at most every 3.5 ms, and 125 packets a second including its
reports. That replaced the direct path with its rate limit and its bound of 125 nodes. The coordinator's machine then had 3,200 packets a
second, was 38% idle and had 3% steal time.

## Own gain, and the intervals

A throwaway patch changed the variant every 1.5 s by the clock, so that all shared one run of 120 s with 20 planners. The first 350 ms of each
slot do not count, which leaves 1,840 samples each. Two [stalling machines](slow-nodes.md#machines-that-stall) had no LPs for most of it.

| Register write, batch interval | p50 | p90 | p95 | p98 | p99 |
|---|---|---|---|---|---|
| No grants; watermarks in the tree | 183 | 214 | 233 | 258 | 288 |
| **5 ms, 3.5 ms** | 165 | 179 | 189 | 213 | 384 |
| 9 ms, 3.5 ms | 167 | 180 | 188 | 203 | 229 |
| 9 ms, 8 ms | 173 | 187 | 193 | 202 | 212 |
| 3 ms, 2 ms | 163 | 191 | 349 | 986 | 1,106 |

Three epochs ended during the run, two of them within one stall of a second. The high values of p98 and p99 are probably theirs, so we judged by p50
to p95. Grants gain 18 ms at the median and 44 ms at p95. The refused share rose from 0.115 to between 0.13 and 0.14%.

On one idle 32-core server with 20 planners, d49a1b0 and 333e151 ran alternately, three times for 20 s:

| Local nodes | Waves: p50; p99; refused | Grants |
|---|---|---|
| 5 | 155; 168, 171, 169; 0.15% | 150; 161, 162, 161; 0.17% |
| 20 | 165; 180, 179, 179; 0.11% | 153; 165, 164, 163; 0.16% |

That leaves 5 ms above the gateways' share, and little of the budget for refusals.

## Mistakes that lost readings

The simulator found both once a source wrote to most LPs with each request, so that every primary granted.

- Deciding a deferred reading reset its request's count of unfinished writes, so the request was acknowledged early.
- **This one was on main for 13 minutes.** Admission assumed that a sealed time is closed. A node can now learn of a commit from a read, and seal
  that time, before any wave tells it. A late reading for that segment was reported as accepted and stored nowhere. The first 2,000 seeds passed; other
  builds failed in one of 600. The Spin model has no sealing. An assertion, a scripted test and a mutation now cover it.

Seed 9101584 ran out of memory above 9 GB. In a rollback cascade, a primary that wanted to grant rewrote the same history after every slice. It now
does so only when it has no unfinished write and no unacknowledged batch before that time.
