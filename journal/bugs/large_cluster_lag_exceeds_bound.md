# On 494 machines the lag exceeds 2 s without a fault, and 3 s at a zone's cut

- **Open.** Found by an independent model-run test ([runs C and D](../large-run.md#the-runs)). These cases remain without [the saturated state](one_primary_saturates_the_cluster.md). None is traced.

| Case | Evidence | Lead |
|---|---|---|
| Two healthy nodes are silent 0.8 s apart: 3.3 s in run D | The epochs took 0.3 and 0.2 s, with 143 and 28 new terms. Commit then stood for over 1 s in the active epoch, while every watermark was under 0.7 s old. | Commit needs a whole wave in one epoch, and the first wave after restarted terms is slow. A demotion of one node should not begin 143 terms. |
| 7 s after two machines were destroyed: 4.5 s in run D | No epoch and no silent node. Commit stood for 2 s, and status named nodes 485 and 486, children of the root. Two gateways aged to 3 s. | The destroyed nodes were relays too, and their neighbors copy history meanwhile. Relays are chosen by index: one of them, node 488, lost 62% to its host. |
| The cut of the coordinator's zone: 5.3 s in C, 4.5 s in D | In C, 1.2 s passed until the election, and two epochs restarted all 323 terms each, the second active after 3.1 s. Single gateways were 4 s old at 4.2 s, and the lag stayed over 2 s until 8.4 s. | The first epoch only demotes the zone, and the second evicts it. One would do. |
| Its return: 3.5 s in C, 3.0 s in D | In C the zone joined in one epoch after 10 s, which restarted 323 terms, and a second restarted 484 after 20 s. | Return the primaries in parts. |
| 160 machines, a zone's cut: 15 s | Overload at single nodes, while the median surviving node had idle time. | The lost zone's LPs and hot sensors gather on few nodes. |

- **Also seen.** 65 of the planners' 78 what-ifs of 8 h did not end in run C. Most that ended took 45 to 60 nodes for 56 to 113 s, so about ten run at once, and 20 planners ask for more.
  After the run, cancelling those 65 and closing the checker's clients took 80 s; we do not know which was slow.
- **Test.** None; it needs hundreds of machines. `bench/large_job.py` fails on the first case, and reports the others.
- **No fix was attempted.**
