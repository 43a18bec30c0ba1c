# The voters' load in a large cluster

**Problem.** [On 500 machines](scale.md#500-with-zones-and-cheap-epochs) the coordinator had 2% of idle time. A zone's loss stopped commit for 74 s, and when 1,000 sources closed,
the voters agreed on no coordinator again. We had no profile.

## The model

`twinwarp_voter_load NODE_COUNT LP_COUNT CODE_SLOWDOWN PHASE...` runs the real protocol in virtual time, in three zones, with one gateway for each node. Only the voters have a finite core.
It takes 200 µs and 5 ns a byte for a packet, 3 ms for a handshake, and `CODE_SLOWDOWN` times the measured CPU time of the voter's code. With 0 a run is deterministic; with 2 it varies with the host's load.
The packet's cost is the real coordinator's system time, divided by the model's packets. The model has no what-ifs, HTTP, events between LPs, stalls or slow disks, and its cut lasts only until commit has resumed.

Before the changes it gave 1,266 batches of updates a second at 500 nodes, against 1,250 on the machines, and showed both overloads.

**Wrong guesses.** A first model ran handshakes in the order of their arrival, and stalled for 15.6 s when the sources closed. A node runs one in each pass of its event loop, which protects
consensus but starves the handshakes of a saturated node: about 20 a second. We also expected the merging of reports to lead the profile. After a fault it was scans of all LPs, and in steady state allocations for parsing.

## The rule

**A slow voter must not get more requests than a fast one.** Each overload had a loop that broke this:

- A node whose call was late searched for a detour, with up to 11 pings of 9 kB each way. All nodes did so at once, and the coordinator did so for all nodes of a lost zone.
- A read of the commit point whose round timed out became a call of its own.
- A connection that waited 3 s for its handshake was closed and queued again. A node that returned closed the connections that it had just opened to join.
- The coordinator probed each node that waited to join at every supervision, which delayed the epoch that they waited for.

The coordinator's periodic work now has intervals in proportion to the nodes, so its cost for each second is constant.

## Each change's own gain

One run each, with all other changes in place. *Close* is two audited closes of a source at each node at once. *Cut* and *heal* are those of the coordinator's zone.

| Change | Nodes, slowdown | Measure | Without | With |
|---|---|---|---|---|
| Other nodes write audit rows and read tokens on their open live connection | 500, 0 | Close: handshakes of the voters; highest lag, ms | 2,470; 2,546 | 0; 1,159 |
| All nodes together send a voter at most 160 pings in a step of their searches, or one each | 500, 0 | Close just after a pause of the coordinator: pings; failed requests; lag | 4,347; 1,000; 5,153 | 0; 0; 1,159 |
| One call to the coordinator for a node's waiting reads | 500, 0 | The same: such calls; lag | 152; 914 | 5; 1,159 |
| A node sends at most 160 such pings in a step, or one for each peer | 300, 0 | Heal: the coordinator's kB; lag | 28,497; 1,170 | 8,060; 489 |
| A node that may join is probed once in `failure_timeout` | 300, 0 | The same | 13,845; 531 | 8,060; 489 |
| The silences from before an eviction are forgotten | 300, 0 | Heal: failure reports; lag | 713; 728 | 292; 489 |
| A returning node keeps its connections to voters without LPs | 300, 0 | Heal: the coordinator's handshakes; epochs | 149; 5 | 100; 2 |
| A zone's silent nodes are evicted together | 300, 0 | Cut: epochs | 3 | 2 |
| The root's children and the register's writes are 40 µs apart for each node | 500, 2 | Steady: the coordinator's core; lag | 69%; 282 | 53%; 309 |
| The coordinator's checks are 10 and 100 µs apart for each node | 500, 2 | Steady; one node killed | 59%; 81% | 53%; 74% |
| An update is parsed once, at the root | 500, 2 | The same | 58%; 80% | 53%; 74% |
| The register's state is serialized once for five voters | 500, 2 | The same | 57%; 80% | 53%; 74% |
| Waves are up to 100 ms apart instead of 50 | 500, 2 | Steady: core; lag | 57%; 253 | 53%; 309 |
| `TailMemory` and four other scans visit only the LPs that a node has stored | 500, 2 | An idle voter's core, at 100 µs a packet; measured first | 9 to 10% | 3 to 4% |

Differences of 4 points are within the noise: the state is not written in steady state, and its row differs by that much. The fewer waves so cost 55 ms for a gain that the model does not show.
They stay, because they halve the reports of the one node that was saturated on machines.

Two changes gained nothing in those runs, in which no queue of handshakes lasted long. A connection may be silent for 12 ms for each node, which is four handshakes. And handshakes get a third of a saturated node's time.
Both remove a loop of the list above. Two more were not measured alone: the grants are in an array, and the test for a log without a quorum allocates nothing for each LP.

## Result

Slowdown 2, about 5,000 LPs, one run each. Cells are the highest lag in ms, unless stated. *Before* is the same program with the table's changes switched off, except the last one.

| Nodes | Steady: the coordinator's packets/s and core | Steady | One node killed | Cut | Heal | Close |
|---|---|---|---|---|---|---|
| 80 | 3,168; 72% | 180 | 271 | 502 | 617 | 464 |
| 250 | 2,601; 68% | 200 | 311 | 954 | 1,211 | 850 |
| 500, before | 2,016; 75% | 239 | 566 | 7,594 | 15,682, and not recovered after 30 s | 3,583 |
| 500 | 1,913; 58% | 293 | 507 | 2,636 | 1,739 | 1,670 |
| 1,000 | 1,783; 73% | 351 | 573 | 6,102 | 9,005 | 3,041 |

Three other runs of the cut at 500 nodes had 1.6, 2.3 and 3.2 s. **[Machines](scale.md#500-again) did much worse:** 13 s at the cut, 8.6 s at the return, and about 50 s without a coordinator at the closes.

**A bug of one change.** Before its first activation a node sees no voter as a participant, so each attempt of an epoch forgot the search for a relay. A cold start with a cut link then never ended, in about 1 of 250 seeds.

## The timeout above 100 nodes

`failure_timeout` is at least 3 ms for each node. The model supports that slope: after a cut the coordinator gets about four reports from each node, which cost it 1.6 ms, and the silence timeout is 1.5 ms for each.
Its price is that a paused coordinator alone gives a lag of 1.1 s at 500 nodes. The review found two faults. The rule multiplied a setting that an operator had already raised, so 1.5 s became 15 s on 1,000 nodes.
And the timeout of a silent connection did not grow with it.

## What still grows with the nodes

- Failure reports and requests to join go straight to all voters: 1,945 reports for a cut at 500 nodes, and 3,904 at 1,000. The trees cannot carry them, because they report the trees' own failures.
- A zone that returns needs a handshake with each voter for each of its nodes, 0.5 s at 500 nodes.
- After an epoch in which all terms are new, every primary may revoke a grant before it suspends its grants again: about 1,000 calls.
- The coordinator still parses each report, grant and watermark.

Consensus has no priority over other connections. It waits for one pass of the event loop, which the bounds above keep within the timeouts.
