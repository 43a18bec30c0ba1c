# On 494 machines the lag exceeds 2 s without a fault, and 3 s at a zone's cut

- **Partly fixed.** Found by an independent model-run test ([runs C and D](../large-run.md#the-runs)). These cases remained without [the saturated state](one_primary_saturates_the_cluster.md).

| Case | Evidence | Lead |
|---|---|---|
| Two healthy nodes are silent 0.8 s apart: 3.3 s in run D | The epochs took 0.3 and 0.2 s, with 143 and 28 new terms. Commit then stood for over 1 s in the active epoch, while every watermark was under 0.7 s old. | Commit needs a whole wave in one epoch, and the first wave after restarted terms is slow. A demotion of one node should not begin 143 terms. |
| 7 s after two machines were destroyed: 4.5 s in run D | No epoch and no silent node. Commit stood for 2 s, and status named nodes 485 and 486, children of the root. Two gateways aged to 3 s. | The destroyed nodes were relays too, and their neighbors copy history meanwhile. Relays are chosen by index: one of them, node 488, lost 62% to its host. |
| The cut of the coordinator's zone: 5.3 s in C, 4.5 s in D | In C, 1.2 s passed until the election, and two epochs restarted all 323 terms each, the second active after 3.1 s. Single gateways were 4 s old at 4.2 s, and the lag stayed over 2 s until 8.4 s. | The first epoch only demotes the zone, and the second evicts it. One would do. |
| Its return: 3.5 s in C, 3.0 s in D | In C the zone joined in one epoch after 10 s, which restarted 323 terms, and a second restarted 484 after 20 s. | Return the primaries in parts. |
| 160 machines, a zone's cut: 15 s | Overload at single nodes, while the median surviving node had idle time. | The lost zone's LPs and hot sensors gather on few nodes. |

- **Also seen.** 65 of the planners' 78 what-ifs of 8 h did not end in run C. Most that ended took 45 to 60 nodes for 56 to 113 s, so about ten run at once, and 20 planners ask for more.
  After the run, cancelling those 65 and closing the checker's clients took 80 s; we do not know which was slow.
- **Test of the bound.** None; it needs hundreds of machines. `bench/large_job.py` fails on the first case, and reports the others.

## Causes and fixes

Three [traced runs on 160 machines](../large-run.md#second-series-on-160-machines) logged each wave, each placement and each slow request. The model of many nodes showed only the two epochs of a cut.

| Cause | Evidence | Fix | Test |
|---|---|---|---|
| The stall after new terms was the gateways' [registration of their holds](gateways_register_again_after_failover.md) | See there | | |
| The relays were neighbors, so some logs had only relays, which also took over each other's LPs | The gateways of nodes 153 to 159 were the oldest in most phases. Node 155 led 64 LPs, and was last in both recoveries of the zone, after over 1 s. | Every eighth node is a relay. It gets no LPs of a noisier node, and a starved one is replaced. | `TreeTest`, `PrimarySelectionTest.ARelayGetsNoPartOfALargeShare` |
| A share of 33 LPs did not fit on two substitutes, whose limit was 48 | Starved nodes kept one LP, so each wave waited for them | The limit is rounded up | `ANoisyNodeKeepsNoneOfAnUnevenShare` |
| Each epoch made all moves to quieter nodes, and all returns | One demotion began 54 terms. A false alarm 1 s later began 23. | After a failure, a tenth of the nodes take part in such moves, and a twentieth in returns | `NoisyLargeClusterTest.ADemotionMovesTheLpsOfOnlyAFewOtherNodes` |
| A backlog saturated most primaries for a moment, which ended all demotions and cleared the stall scores | 76 terms returned LPs to the starved nodes, and 66 moved them away 15 s later | Only clusters below 32 nodes do that | `SaturationReturnsNoLpToADemotedNode` |
| A zone was first demoted and then evicted | 71 and 99 terms, 0.5 s apart | None remains; see below | |
| A silence of 240 ms started an epoch that cost 400 ms or more, and often the next | Without an epoch, the lag of the first and third runs stayed under 1.4 s. The third had ten epochs in 8 s. | Above 100 nodes, the timeouts grow with the objects of a node: a silence of 450 ms on 160 | `LargeClusterTest.NodesOfALargePlantGetLongerTimeouts` |

**Still open.** On 160 machines the lag [reached 6 s](../large-run.md#second-series-on-160-machines) at the overloaded neighbors of three lost nodes, and 3.7 to 4.5 s at the destruction and at the zone's cut and return.
A lost node's logs go to its neighbors on the ring, however busy those are.
[On 494](../large-run.md#the-last-run), the last run stayed under 2 s in its first 80 s and at the destruction. But it reached 2.4 s in the steady phase, 15 s at the zone's cut, and 18 s at the closes, with a coordinator that had no idle time.

**The overloaded neighbors were examined, and the code was left alone.** The placement alone gives these maxima for 5,000 LPs in three zones. The lost nodes are adjacent, as in the benchmark, whose slow node stays relieved for 10 minutes.

| Most LPs of one node: as a log member; as a replica; as primary | None lost | One | Three |
|---|---|---|---|
| 160 nodes, whose typical node has 161; 97; 32 | 194; 128; 33 | 226; 128; 49 | 258; 129; 65 |
| 494 nodes | 52; 31; 11 | 62; 41; 15 | 82; 41; 20 |

In run I, the overloaded node was 42% idle before the faults and 9% after them. It had no idle time from an epoch that moved primaries until the next, while its host took 25%. No single rule covers that:

- Witnesses by load instead of by the ring would spread the extra logs, but not the primaries. An eviction would then also change the logs of distant nodes.
- A limit of 1.5 shares for each primary, instead of two, allows 50 LPs, and the overloaded nodes of run G led at most 51.
- A lower threshold of the `LoadBalancer` adds epochs, each of which costs 0.4 s or more at that size, and its only targets are the same neighbors.

None of these was built or measured. Runs C, F and G also exceeded 2 s before any node was lost.

**What failed.** Commit 05305fad made no optional moves within 3 s of an activation. A false alarm then left its noisy primary in place, and its recovery of 20 to 40 ms shortened the timeouts that follow the recoveries.
That run had 66 epochs, against 37 and 41 in the two before it, on other machines. The rule was removed.

From 05305fad on, a cluster of 32 nodes or more evicted a zone at once if most of it was silent for half of `failure_timeout`. The cut then took one epoch, and the lag reached 3.2 to 5.2 s in three runs, against 5.9 s in the run before.
But an independent model-run test found that a pause of 0.25 s evicted a whole zone, although no silent node may be evicted before 1 s. Waiting for that second would postpone the promised demotion. So that rule was removed too,
and `NoisyLargeClusterTest.AShortStallOfAZoneEvictsNoNode` guards the promise. **A cut takes two epochs again.** The next step is to postpone the eviction until commit has caught up after the demotion.

**The return of a zone still takes two epochs or more.** We did not split the return of its primaries: that epoch began 146 terms and added 0.8 s, while one with 20 terms adds about 0.5 s. The join before it added 2.3 s, because one node's recovery took 1 s.

**Costs.** Primaries need more epochs to leave noisy nodes. The slow, the paused and the destroyed nodes of `bench/large_job.py` are no longer relays, which makes those phases easier.

**Changed tests.** `SteadyLagTest` and `TreeTest.AnEvictionChangesOnlyTheTreesAroundTheNode` named relays by index, and now use the new ones. The first also orders its gateways so that the logs of the paused relays still flush before the pause:
a paused member of a log that is being written added 8 to 14 ms.
