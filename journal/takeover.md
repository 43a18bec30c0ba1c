# Takeover while the other primaries keep running

**Problem.** A silent primary cost 150 ms and an [epoch](cheap-epoch.md) that restarted every log and engine. With stalls and churn, the lag p99 was about 300 ms on 24 local nodes
and 500 ms on 80 machines, against a target of 250. The [planned rules](tail-tolerance-rules.md) gave each group of LPs its own terms, and started a standby at the silent primary's last grant.

**Choice.** An epoch stays the only way to change anything, but a primary that it does not affect continues its *term*. [Recovery](../docs/internals/recovery.md#terms) has the rules.

| Question | Options | Reason |
|---|---|---|
| What names a takeover? | A term within the epoch; **a new epoch** | With a term, a deposed primary learns later commit points of its own epoch, so each read and seal would need a new check to stay safe. With an epoch, existing checks refuse too much, and only continued logs need an exception. Routing, fences and the what-if store see nothing new. |
| What restarts? | One group, with an engine for each; all that have exchanged events with it; **the node that gains or loses an LP or a member** | One engine for each node remains. The closure over events may be the whole plant. |
| Where does it start? | The last grant; **the commit point** | No input precedes the commit point, so rule 9 and its repeated terms are gone. |
| Who cancels the old events? | Logged peers, on a reset message; **every primary, from the configuration** | All grants are void, so commit waits for each primary anyway. No peer log and no retained messages are needed: the engine has its uncommitted inputs and outputs. |
| Who detects the silence? | Heartbeats to standbys; **the coordinator, by unanswered waves** | It needs no message until a wave is late. |

Four details were not in the plan.

- A new engine counts serials from 0, while its predecessor's committed events are still queued at the peers. An anti-message would cancel one of those, so a receiver adds an offset.
- The counts of messages in flight continue. A peer may have counted a batch under the higher limit of an earlier epoch, so that limit and the wave numbers carry over.
- The activation cleared the register's batch counts. A continued log has no start record, so it needs them.
- The compactor started over in each epoch, and with frequent epochs would not reach a node's later LPs. It now belongs to the node.

## In virtual time

`bench/virtual_lag.py`, 80 nodes, four seeds of 60 s. The p50 is always 174 ms.

| Design | p95/p99, ms | Time above 250 ms | Epochs in a run |
|---|---|---|---|
| Every epoch restarts all | 233/324 | 3.6% | 30-38 |
| **Continued terms, and a timeout of 50 ms** | 216/275 | 1.8% | 92-112 |
| The same on a later base, for the next four rows | 215/272 | 1.7% | 97-109 |
| **And 100 ms for the coordinator** | 212/258 | 1.3% | 104-111 |
| Or a probe of the primary with the lowest grant as soon as commit stalls | 217/269 | 1.7% | 109-130 |
| Or a noisy coordinator resigns | 219/281 | 2.0% | 89-109 |
| All three | 213/258 | 1.3% | 121-128 |
| The second row, and continued terms keep their grants | 215/268 | 1.6% | 96-112 |
| The second row, and the timeout never grows | 216/271 | 1.8% | 95-112 |

**Keeping the grants was rejected.** Its row is an upper bound, because it keeps all of them, which is unsafe: `BROKEN_KEEP_GRANTS_OF_CONTINUED_TERMS` commits an event of a deposed primary.
Each grant would have to name its peers, and a first batch from a new peer would wait for a revocation. A stalled primary's gateway holds commit with or without its grant.

In the second row, two fifths of the time above 250 ms followed a stall or failure of the coordinator, and about a fifth were takeovers that overlapped.

## On machines

**A wrong guess: 50 ms everywhere.** On two sets of 80 machines, with a9ac823f, each run had 70 s.

| Design | Lag p50/p95/p99, ms | Epochs |
|---|---|---|
| Every epoch restarts all | 193/327/451; 191/396/556 | 35; 39 |
| Continued terms, 150 ms | 202/384/532; 188/354/522 | 50; 49 |
| Continued terms, 50 ms | 201/431/635; 194/442/654 | 104; 111 |

An epoch that restarted one to ten primaries still took about 60 ms there: 5 for the ballot, 10 for the health check, 40 for the recovery and 7 for the activation. The recovery of all takes about 70, but
commit then waits for the slowest primary's new grant in both designs. So a takeover cost more than most stalls that it cut short. In about a sixth of the epochs the node had answered before anything moved.
The timeout did not adapt, because it followed the shorter of the last two recoveries, and those epochs had none.

It is now at least three times the median of five. With 24 nodes on an idle server, where a recovery takes 15 ms, three alternating runs of 60 s with 20 planners gave:

| Design | Lag p95, ms | p99, ms | Highest, ms | Epochs |
|---|---|---|---|---|
| Every epoch restarts all | 210; 211; 203 | 297; 293; 284 | 370; 367; 421 | 23; 23; 22 |
| **As built** | 189; 188; 187 | 247; 240; 238 | 373; 302; 338 | 39; 34; 40 |

A third set of 80 machines, which lost a median of 1% of their time, ran these in turn for 66 s. "As built" was 6f7c4868 before its rebase onto changes to what-ifs, edits and cold starts.

| Design | Lag p50/p95/p99, ms | Median stall at a fault, ms | Epochs |
|---|---|---|---|
| Every epoch restarts all, 977c8e04 | 183/355/536; 181/352/477 | 196; 180 | 35; 41 |
| **As built** | 189/356/478; 193/318/392; 189/338/503 | 181; 151; 184 | 46; 57; 52 |

The ranges overlap, so no gain is shown on 80 machines, and no loss but 8 ms at the median. It stays the default for its gain on 24 nodes.

In virtual time, four seeds of 150 s have a p99 of 269 ms as built, against 310. A recovery takes 22 ms there, so the timeout is about 66 ms.

a9ac823f has the setting `takeover_timeout`, which chose between the designs. It was removed, since the timeout now adapts.

## What failed

- **Overload ended epochs** in 2 of 400 simulator seeds, which is about a sixth of those with overload. At its onset, a node takes 50 ms to answer, and no measurement shows the load yet.
  So the short timeout applies only while some node is demoted. The first silence of a quiet cluster still takes 150 ms.
- Two starved local clusters had an epoch each second while they were 30 s behind. The takeover timeout then had a lower limit on its growth than `failure_timeout`. It now ends where the silence timeout begins.

## What is left

[Later work](lag-tail.md) changed the timeout again. The target is missed on 80 machines. What remains there is the cost of any epoch for all nodes: two configurations to parse, interrupted requests, and new grants from every primary.
A change of the coordinator still restarts all terms, and so does one whose ballot needs a poll.
