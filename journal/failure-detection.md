# Detecting dead, cut-off and slow nodes

[One failure detector](failure-detector.md) has replaced these rules.

**Problem.** Commit needs every node, so a failure must be found within about half a second, without
false evictions, and without work that grows with the cluster on any one node.

**Design.** Nodes watch only the peers on which they depend, and complain to the control nodes. The
coordinator then probes both the suspect and the complainer, so a node that is cut off cannot evict
others. If both answer, the first complaint only starts a new epoch, which repairs a lost message. A
second within 3 s evicts one end of that link. Timeouts use *running time*, which leaves out gaps in
which the process was suspended, so a node that resumes does not blame its peers.

**Wrong guess: pings are free.** At first a node pinged each peer every 100 ms, including the peers to
which it sends events. We expected about five of those. On 80 one-core machines a capture showed
about 30, with 39 packets/s sent to each (request, reply and two TCP acknowledgements): 1,200 of a
leaf's 1,650 packets/s. A packet costs those machines about 100 us.

| 80 machines, reference load, no what-ifs | Leaf CPU | Lag p50 | Lag p99 |
|---|---|---|---|
| Ping every peer | 45-49% | 297 ms | 486 ms |
| Event peers only when a batch is overdue; appends and reports count as replies; control nodes are leaves of the tree | 26% | 223 ms | 304 ms |

One 40 s run each; the gateways' floor was 155 ms in both. A dead event peer is still found by its
own tree neighbors and primaries. Only a broken link between two live nodes now takes 200 ms
longer, until the coordinator sees that messages stay in flight.

**Wrong guess: the slow node is the one that reports last.** The first rule relieved a node that
caused 80% of the round time while the backlog exceeded 1 s. With one node at 10% CPU and 50 ms of
delay it never fired, and lag stayed at 1 to 3 s for a minute. The slow node delays the appends of two
other primaries, so three nodes share the blame. It also delays acknowledgements, so the sources'
watermarks fall behind, and the backlog behind *them* stays small. A node now diagnoses itself: if its
round trips to all peers average over 42 ms, the common factor is the node. If more than two say so,
the cause is shared, and none is relieved. The first rule remains for a node that answers promptly but
simulates slowly.

**Wrong guess: a failed probe means a failed node.** After three control nodes were paused for ten
minutes, the coordinator's first probes met stale connections, and it evicted all five healthy nodes.
A review that finds more than two nodes absent now keeps probing for `grace_period`. With five nodes, only two are absent
in that case, and they were still evicted for 3 to 5 s. Their abandoned connections wait in the paused node's accept queue,
and each one's reset counts as a link failure. For a second after a suspension of over 3 s, a coordinator now waits for any absent node.
In one run each of `bench/failures.py stall --nodes 5 --disk-mib 0 --stall-seconds 240`, both nodes were evicted for 5 s before, and neither after.

**A side effect.** With one LP at 10 ms per event, its node ran eight events between clock checks, answered
pings 80 ms late, and diagnosed itself as slow. Relief moved the LP to the next node, which did the same: 20
epochs, and lag up to 20 s. The clock is now read after each event. The same test then stayed in one epoch,
with lag at most 0.6 s.

**Still open: relief under saturation.** A saturated node is slow in the same way as a sick one. On five
machines at 125,000 readings/s the coordinator, which has the most work, was relieved after a minute. Moving its
LPs stalled commit for 8.8 s, a second node was relieved, and three nodes could not carry the load. Nothing was
refused as late because of it, but the sources stayed behind. Relief should first ask whether the other nodes have
the capacity, which needs their CPU load in the reports.
