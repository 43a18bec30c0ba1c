# One failure detector

**Problem.** Detection had grown to about 30 thresholds in twelve files: [delay estimates](failure-detection.md), [broken links](broken-links.md)
and [slow nodes](slow-nodes.md). Every remedy was an eviction or a relief, which moves data, so at most two nodes got one at a time.

- Three of 24 nodes that paused stalled commit for 9 s, because more than two absences waited for `grace_period`.
- Short pauses raised one timeout for all nodes and disks, and a stalled disk then kept its LPs for over 2 s.
- A coordinator with 10% packet loss raised the same timeout, and so kept its role.

**Choice.** [Detection](../docs/internals/recovery.md#detection) has the rules. Silence has two remedies. A demotion moves no data, so it is
early and unlimited. An eviction is late.

| Question | Options | Reason |
|---|---|---|
| Who measures? | Heartbeats to the coordinator; **peers report, and the coordinator probes** | Heartbeats would be 20,000 messages/s on 1,000 nodes. A report alone would let one faulty node demote its peers. |
| A cut link | Evict a vertex cover; a retransmitting layer; **relay envelopes** | With relays, no coordinator is better placed than another, so all resignations for links are gone. Retransmission would keep a copy of every message. |
| Return from a relay | As a link failure; **after a ping has drained the detour** | The first costs an epoch for each healed link. |
| Busy machines | Count the epochs that failures end; **follow the backlog and the CPU time of tasks** | On noisy machines a count rises with stalls, which a longer timeout only prolongs. |

**What failed.**

- With the backlog alone, 1 of 300 seeds ended an epoch under overload: a rollback is one task, and outlasted the timeout before any backlog had formed.
  The CPU time of tasks reduced those epochs, and the overload profile then doubled `failure_timeout`, which hid [the cause](#stale-reports).
- One relay does not join two faulty nodes without a common neighbor, and five nodes then evicted and readmitted one of them forever. Later searches use two.
- A control node kept a suspicion from before its election, and evicted its predecessor after 180 ms. A failed probe from before an outage evicted restarted nodes.
- Demotion alone made a zone loss cost 2.1 to 2.5 s in the simulator. Silent members left a log without a quorum until their eviction, and the coordinator
  resigned after four failed recoveries, which restarted that wait. Such members are now evicted early, and that resignation is gone.
- On a host with a load average of 140, ten reliefs for slowness followed each other within 11 s. Slowness of more than two nodes in 15 s now relieves none.
- On 80 noisy machines, commit stalled for 3.0 and 2.3 s. Repeated reports raised suspicions faster than probes ended them, and the health check waited for an
  instant without any. One reply now suffices for it. Demoted nodes, which had no load, were also the first choice for the next silent node's LPs; they are now the last.
- A coordinator with 10% packet loss kept a quorum, demoted the others, and had a lag of 5.3 s. It now resigns once three peers have found it silent.
- A paused node's LPs moved twice, at the demotion and after the eviction. They now stay with their substitute.

**The length of the silence timeout.** On 80 noisy machines an epoch costs about 100 ms, so a shorter timeout loses. With `failure_timeout` at 200, 300 and 500 ms,
one run each had 178, 72 and 35 epochs, and a lag p99 of 1,444, 1,033 and 716 ms; the client machine was noisy too. Four epochs in succession once committed nothing,
so each such epoch now lengthens the timeout.

**Result.** In the scripted tests, two silent nodes of 14 add under 250 ms of lag, also with the coordinator, where the limit was 500 ms. So do five of 24.

## Stale reports

Without the doubled timeout, 30 of 183 overload seeds ended an epoch. **Long tasks were a wrong guess:** none took over 45 ms in six of those seeds. A peer reported a ping that was one heartbeat late,
and got its reply just afterwards. The coordinator let the reported silence grow, so one probe of under 20 ms decided, which is a round trip between saturated nodes.

| A probe must be unanswered for | Failed seeds |
|---|---|
| Three times the cluster's longest task. Rejected: one long task in 20 s would slow every failover. | 6 of 200 |
| Four times the current task durations of its two ends | 15 of 300 |
| **That, and for four fifths of the timeout unless the peer repeats its report** | 0 of 200 |

## Zones

- Only the silent nodes that blocked a log were evicted. The zone's other silent nodes replaced them, and blocked it again, under a timeout that the failed epoch had doubled.
  All silent nodes are now evicted together, and no demotion starts while a log is blocked. A scripted loss of 28 of 32 nodes takes 332 ms instead of 1,082.
- On 160 machines, two coordinators resigned when a zone returned. The reports of evicted nodes no longer count for that, nor do those during a coordinator's first recovery. This was not measured on machines.

## What stays

`join_check` guards the copy of a genesis. Relief is the only remedy for a full or stalled disk. The overload profile needs timeouts that grow. So none of them is deleted.
