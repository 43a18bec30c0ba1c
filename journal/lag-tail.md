# The tail of the lag on 80 machines

**Problem.** With stalls and churn, the lag p99 was 505 ms on one set of machines and [1,327 ms on another](where-the-time-goes.md). The limit is 155 ms, and the aim 310.

**Wrong guess: the primaries.** We started with their selection and the takeover timeout, because the model blamed those. A trace of the machines then showed that the coordinator came first.
Its machine was 70% busy, and the six worst episodes began when it probed whole zones.

## The changes

| Change | Reason | Cost |
|---|---|---|
| [A whole zone is probed](bugs/two_suspects_demote_their_zone.md) only if half of it is suspected, or two of its nodes have failed. | Two suspects are usual on noisy machines. | A zone's loss may need another epoch. |
| From 64 nodes on, the control nodes hold no LPs. | A share of the logs takes 29% of a core, mostly for packets. Up to 128 nodes they remain the homes, so that no other LP moves. | Their neighbors take over those five shares. |
| Substitutes split a large share. | On 160 machines, two shares of the large plant saturated a node, which then passed them on. | Not measured on machines. |
| The takeover timeout is two recoveries instead of three, and commit must be late by as much. | Most stalls end before commit has used up the primary's grant. Three recoveries were over 150 ms, so machines had no takeover. | More epochs. |
| That timeout does not grow with the nodes. | It needs no reports. In the model of 1,000 nodes, a paused primary costs 0.9 s instead of 2.3, once two recoveries are measured. | Not measured alone on machines. |
| [A coordinator that has stalled](bugs/stalled_coordinator_restarts_all_terms.md) waits for its voters before it ends the epoch. | 16 of 199 epochs restarted all terms for lack of a handover. | Up to 60 ms, once. |
| The voter that stalls least succeeds a coordinator. | Each stall of the coordinator stops commit. | None measured. |

## On machines

One run of 150 s each, on one set, with a38c192c and a trace. Two runs of one build differ by 200 ms or more at the p99, so only the large steps are results. 0.12 to 0.14% of the readings were refused.

| Design | Lag p50/p95/p99, ms | Epochs | What-if wait p50, s |
|---|---|---|---|
| a38c192c | 225/964/1,557; 209/565/1,327 | 100; 88 | 7.9; 7.0 |
| A zone is probed only after two failures | 217/542/792 | 83 | 6.3 |
| The zone rule as built, and control nodes without LPs | 196/347/468 | 89 | 9.7 |
| And fewer packets at the coordinator | 197/356/584 | 93 | 6.8 |
| And all switches of row A below | 191/357/532 | 187 | 8.1 |

Two other sets then ran the code as built. Their hosts took 6 to 8% of the median machine's time instead of 2%, and a38c192c did not run there. Cells have one run on each set, and 0.13 to 0.14% were refused.

| Design | Lag p50/p95/p99, ms | Epochs | What-if wait p50, s |
|---|---|---|---|
| **As built** | 206/383/509; 217/351/449 | 106; 103 | 15.9; 10.3 |
| And the direct directive, LPs that stay with substitutes, and moves from at most two noisy nodes in an epoch | 204/405/608; 202/347/468 | 155; 112 | 18.7; 8.8 |

**The aim is missed.** On machines, only the zone rule and the control nodes have shown a gain of their own; the other changes rest on the model and the traces.
Whether they lengthen the planners' waits is not known: a node with three shares has less time for a what-if.

**What failed.** A bad merge of the trace undid the zone rule in six other runs on these sets. Their p99 was 457 to 948 ms, and they compare nothing.
And with uneven zones, the first placement without control nodes kept all replicas of some LPs in one zone, which an independent model-run test found.

## In virtual time

`bench/virtual_lag.py --finite-cores` gives each node one core for its packets, three zones and steal time. Its median epoch takes 56 ms and its recovery 31, against 63 and 36 on the first set of machines.
It has no what-ifs and no other work on the cores, so **it missed both of the largest gains**: it shows 19 ms for the zone rule, and a loss for the control nodes.

The rows below are six seeds of 90 s, on a38c192c with switches, in a prototype of that benchmark. The p99 of one seed is within about 15 ms of its row's.

| Design | p95/p99, ms | Time above 310 ms | Epochs |
|---|---|---|---|
| a38c192c | 264/353 | 2.1% | 63 |
| The zone rule | 254/334 | 1.6% | 63 |
| And control nodes without LPs | 263/348 | 2.0% | 64 |
| And a takeover after 40 ms of silence and 60 ms of delay | 261/321 | 1.3% | 92 |
| *A:* and three shares, a quiet successor, and the first five rejected designs below | 239/295 | 0.65% | 77 |
| A with two shares | 255/315 | 1.1% | 89 |
| A with successors in a ring, and no resignation | 244/306 | 0.9% | 78 |
| A without the condition on the delay | 240/292 | 0.6% | 201 |
| A with 40 or 90 ms of delay | 242/298; 245/314 | 0.8%; 1.1% | 104; 60 |

The benchmark itself, with four seeds of 150 s, gives 183/309/453 ms for p50/p95/p99 at 5ec26617, and **179/265/342 ms** with all changes. The seeds' p99 are 423 to 490, and 328 to 364.
As built, the timeout is longer than that of A, and grows after an epoch without a commit, because A doubled the epochs on machines for no gain.

## Rejected

| Design | p99 with and without it, ms | Remark |
|---|---|---|
| The directive goes straight to the new primaries, and their reports straight back. | 295; 295 | A recovery takes 22 ms instead of 28, but commit then waits for the other primaries' grants, which use the trees. |
| The health check waits only for primaries. | 295; 297 | |
| Its wait follows the takeover timeout. | 295; 295 | |
| A noisy coordinator resigns. | 295; 296 | On machines, the lag reached 471 ms around each of two such changes. |
| LPs move at a difference of 100 ms of stalls instead of 200. | 295; 300 | |
| A node sheds all of its LPs or none, also to primaries that are only a little quieter. | 293; 295 | A sixth fewer stalls reach a primary. |
| Stalls count for 20 s instead of 45. | 298; 295 | |
| A takeover moves no other LP, and a later epoch does. | 294; 295 | 13% more epochs. |
| LPs stay with their substitutes while any node is demoted. | 297; 295 | |
| The root's children and the register's writes are 14 and 10 ms apart. | 299; 295 | The median rises by 7 ms. |

**Three shares for a quiet node were built and removed** (commit fef35875). With two, noisy nodes keep their LPs, and making room starts 15 to 40 terms in a third of the epochs.
Three gained 20 ms in the model, but nothing that the machines could show, and they break the documented limit of twice a node's share. The busiest node then used 58% of its core, against 35% at the median.
The figures "as built" and "with all changes" above include them.

Commit e6059581 has all these switches, as a patch for a38c192c.

**Not built: demotion by each node's own record.** The stalls that reach a primary are by now mostly a quiet node's first, or injected faults, and have no record. The condition on the delay removes most needless epochs instead.

## What stands in the way

A takeover cannot keep the lag under about 300 ms in the model. The lag is 175 ms when it begins to rise. It then waits 60 ms for the timeout, 45 for the epoch, and 25 to 40 until all 50 primaries have granted again and a read has seen it.
On machines an epoch takes 50 to 80 ms, and the lag is under 220 ms again only 90 ms after it at the median, and 270 to 330 at p90: in that time another primary stalls, or a gateway's request reaches its new primary.
The schedule has 232 stalls of over 150 ms in 150 s, on 39 of the 80 nodes, and 1% of that run is 1.5 s.
Less needs grants that outlast an epoch, which [must name their peers](takeover.md#in-virtual-time), or a standby that already executes.
