# The large plant on 1,000 machines

**Question.** No audit has finished on 160 or 495 machines, and the brief's 1,000 have not run since release 0.1.0 ([earlier runs](scale.md#500-again)).
Do the promises hold at that size through churn, the brief's three failures, two destroyed machines, a zone's cut and 1,000 closes, and where does the time go?
One server holds about 60 nodes of this plant, and their handshakes and relays would share its cores, so only machines can answer.
160 machines rehearse the scripts first, and show what does not depend on the size.

## The audit

| Why it did not finish | Change |
|---|---|
| It sent each distinct question and 2,000 exports in turn, each to the next node. | Up to 32 requests are in progress, at most one for each node. The questions are the same. |
| Each visit to a destroyed machine cost the whole timeout of a request, 60 s. | Connecting may take at most 5 s of it, and a node that is neither active nor responding is not asked. |
| It waited up to 600 s for each what-if in turn, before the export of history. | All what-ifs share 600 s, after the other steps. One that has not ended is a violation of P3. |
| One `verify` replays about 300 million readings through one node, so it was skipped. | Consecutive parts are replayed at once, through different nodes. Each starts from the committed state with which the previous one is compared, and their counts add up to the feed's. |
| `verify` failed at its first 503. | It repeats such a request for 20 s. |

The audit now has one deadline, after which it fails and says how far it got.

**A wrong guess.** We first sent all questions 32 at a time. Nodes treat that many queries of the whole plant as a flood, and give them 5 to 20% of a core: 160 machines answered 1.7 a second, and refused 18 of 19 attempts.
Those queries now go five at a time.

## The scenario

`bench/large_job.py` records, `large_node.py` injects each machine's faults and `large_feed.py` runs the feed. All three follow the wall clock, and exchange no commands.
The cluster has three zones, TLS and `lateness` 0. The feed has 1,000 gateways and 1,000,000 readings/s. Each load continues once it has begun.

| Phase | Length, s | Begins with |
|---|---|---|
| Feed | 20 | |
| Checker | 20 | The checker's clients, with about three queries of the whole plant a second, and two what-ifs of 10 minutes every 5 s |
| Planners | 40 | 20 planners, each with a what-if of 8 h a minute |
| Churn | 50 | A node is killed, paused or cut off for 3 s in every 10 s; once it is the coordinator |
| Slow node | 15 | A node runs for a tenth of the time, for 10 s |
| Paused node | 15 | A pause of 8 s |
| Backlog | 20 | All gateways are suspended for 5 s, and then send 5 million readings. They hold, so the lag must reach 5 s. |
| Destroyed machines | 25 | Two, at one instant and without a reset of their connections |
| Zone's cut | 25 | A third of the nodes, with two voters, lose all packets from and to the others and the clients |
| Zone's return | 30 | |
| Steady | 15 | |
| Close | 20 | All 1,000 sources close |

The slow, the paused and the destroyed nodes are neighbors on the ring, and children of the root in the commit trees. That was an accident, and we kept it as the harder case.
In the first run the checker's three holding writers each wrote to 2,000 objects through one node, and so waited for the slowest of all primaries. They limited commit in a third of the healthy samples.
In the later runs six of them write to five sensors each, as a gateway would, and its other writers still cover the 2,000 objects.

**Second question.** In the run on 494 machines, the saturated state kept the primaries of three starved machines in place. Is that the healthy lag's tail?
The model has no hot sensors on starved hosts, so the same machines repeat the phases without that state.
