# Failover in half a second

**Problem.** With default settings, two paused nodes stalled commit for 1.9 s, and the lag reached 2.96 s. Four waits
followed each other: 500 ms of silence, a probe of 250 ms, about 200 ms of election and recovery, and `lateness`.

**Method.** 80 one-core machines with TLS, default settings, the reference load and 20 planners. Every 7 s two nodes
were killed, paused or cut off (from clients too) for up to 2 s. Of five pairs, two were random, one was adjacent, one had the
coordinator, and one had the coordinator and its successor. The stall is the longest time without a new commit point, as a
client saw it. A healthy cluster shows 80-110 ms by that measure.

## Healthy silences first

Each wave now collects every node's longest ping and longest gap between ticks.

| Where | Longest delays, ms |
|---|---|
| 80 machines, in the seconds after a cold start (three starts) | 152, 226, about 260 |
| The same afterwards, with planners and faults: 3 minutes; 10 minutes | 163, 135, 114; 171, 169, 131 |
| The same while 2,000 reads/s saturated the coordinator | 407, 363, 336 |
| 32 nodes on 4 cores of a machine at load average 45-60, 3 minutes | 246, 149, 138 |

So 300 ms suffices on the machines, but no fixed value suffices everywhere. The timeout is now at least 2.5 times the
decaying maximum. This replaced the exponent that false suspicions raised, which reacted only after three recoveries.
The saturated coordinator evicted nobody. An accrual detector for each peer was not built: one link sees too few
outliers to learn from, and the machines of a cluster share their causes.

## Changes

| Change | Own gain |
|---|---|
| The default timeout falls from 500 to 300 ms | 200 ms, by arithmetic |
| **Early pings.** After 120 ms of silence, all control nodes ping the node too. The health check takes their unanswered ping as its probe. | Pauses stalled 649, 686 and 934 ms in three trials where the health check took its 260 ms, and 423 and 540 ms in two with early pings, in one run |
| **Keep the lag instead of standing still.** A writer without a hold needs `lateness` of time in which it can write. A commit point that resumes at the speed of wall-clock gives it exactly that. | Standing still, the same run stalled 1,381 and 1,394 ms, with a lag of 2.49 s |
| The Recover directive is compressed | 17 kB to 2.3 kB on 80 nodes; time not measured |
| The last leaf fills a gap in the tree, and nodes connect to their ring neighbors in advance | Not measured alone. A TLS connection costs 6 ms of CPU. |
| The next page of a tail is fetched while one is installed | Not measured alone. One node's recovery had taken 265 ms, against 15 for most. |
| A node that was cut off replaces its connections before it rejoins | 8 nodes on a busy machine, six trials: rejoins stalled 79-876 ms before, and 83-358 ms after |

The starting design would have waited `lateness` only if a writer without a hold had written lately. That needs
a flag that survives the coordinator, still breaks the 2 s bound for anyone who has such a writer, and fails a rare one. It
also probed through relays. Here the second observer is the control node; relays remain for broken links.

## Results

| 20 trials each | Stall: median, worst | Highest lag | Rejoin: median, worst |
|---|---|---|---|
| Killed | 275, 441 ms | 1.60 s | 175, 292 ms |
| Paused | 492, 775 ms | 1.94 s | 141, 230 ms |
| Cut off | 512, 741 ms | 1.88 s | 191, 271 ms |

Exactly the 120 faulty nodes were evicted, and no reading was refused. The slow trials had lost the coordinator, or met a
timeout that a rejoining node's TLS handshakes had raised to 410-530 ms. Two later changes address those: early pings during a
recovery no longer count as delays, and a new coordinator's first commit does not wait for the wave interval.

| Final code, 10 trials each | Stall: median, worst | Highest lag | Rejoin: median, worst |
|---|---|---|---|
| Paused | 585, 719 ms | 1.97 s | 135, 243 ms |
| Cut off | 566, 734 ms | 1.95 s | 163, 264 ms |

That shows no gain from the two, and **misses the median of 0.5 s**. In 9 of the 20 trials, healthy delays had raised the timeout, to as much as 590 ms. The
median of the other 11 was 489 ms. A stall is the timeout plus about 190 ms, so the median trades directly against false evictions.

## False evictions on an overloaded machine

**Wrong guess: a long delay announces itself by shorter ones.** We ran 24 nodes on 3 cores of a machine at load average 45-90. Every few
minutes one process stalled for over 300 ms, long after the timeout had decayed to its minimum: four false evictions in 24
minutes. We did not catch the cause. The longest stalls that a sampler saw were 118 ms, in the run queue, a futex, and a
fault on a huge page.

| Memory of long delays | Overloaded machine | 80 machines |
|---|---|---|
| A half-life of 20 s only | 4 evictions in 24 minutes | The results above |
| Also 5/3 of the longest delay, up to 500 ms, with a half-life of an hour | 1 eviction in the first minute, then none in 15 minutes, at load average up to 150 | One delay of 260 ms at the start kept the timeout at 430 ms; the median stall was 0.63 s, and the lag reached 2.07 s |
| **500 ms for an hour, after a delay of 300 ms or more** that is not in the first 10 s | Not run; after a first eviction it equals the second | The final run above |

So such a machine still sees one false eviction, which costs a stall like a pause and nothing else. Avoiding it needs
`failure_timeout` 500 ms, and 200 ms more in every failover.

The large plant on 80 machines, at 1,000,000 readings/s, had no eviction in 10 minutes. One running node was evicted during the
`verify` that followed, for a reason that we did not find.

## Where the time goes

`bench/faulty_node.py` and `bench/failover.py` replaced the scripts above. Each machine follows a seeded schedule by its own
clock, so 60 trials take five minutes. With temporary log lines in every node, a pause on 80 machines divided as follows.

| Phase | ms | Cause of the higher values |
|---|---|---|
| Silence until the report | 260-300 | Up to 760 when one bad host had raised every node's timeout |
| Election | 11-26 | 48-86 on a busy coordinator |
| Health check | 8-20 | |
| Recovery | 50-90 | A node without copies to make needs 10-15. New links of the tree add 20. |
| Activation | 4-7 | |
| First commit | 30-120 | TLS handshakes of 20-25 ms. A new coordinator also waited 25-300 ms for the sources' watermarks. |

**Wrong guess: the serial writes of the register.** Each costs 3-5 ms, so we merged none. Nor does recovery start
during the silence: a fence ends the old epoch, so every false suspicion at 120 ms would cost a recovery.

| Change | Own gain |
|---|---|
| Up to 128 nodes keep a connection to every other, and a joining node connects before it asks | No handshake remains within a change of epoch |
| A fence neither seals segments nor visits other LPs | 42% of a large plant's CPU time in recovery |
| Every node adopts the coordinator's timeout | A paused coordinator no longer keeps 500 ms, which it had learned from its own pause |
| Each commit stores the lowest watermark | A new coordinator commits up to it before any source has reported |
| Up to two nodes whose own ticks are late get their own timeouts | Not measured alone |

The first version of the last change took a node's ping of itself for a gap between its ticks, and so blamed the wrong node.

| Stall: median, worst, in ms | Trials of each | Killed | Paused | Cut off |
|---|---|---|---|---|
| Before these changes | 5 | 229, 372 | 595, 789 | 516, 729 |
| The first three, on other machines, one of which had gaps of up to 211 ms | 10 | 274, 515 | 685, 1,173 | 669, 991 |
| All, at 6ea866e | 20 | 264, 603 | 593, 1,741 | 615, 3,329 |
| The first 37 trials of that run | 12 or 13 | 265, 442 | 550, 642 | 533, 662 |

The second row led to the last two changes. **The medians show no clear gain, and still miss 0.5 s.**

**The timeout ran away.** In trial 38 a pause stalled for 943 ms, so something had raised the timeout to about 800 ms. From then
on no pause or cut of 1.5 s evicted its nodes, and commit waited for them instead. We have no logs of that run. The code explains
it: a reply within twice the *current* timeout counted as a healthy delay, so the pause raised the timeout to its maximum of 2.4 s,
and each later fault kept it there. A scripted test reproduces this. The limit is now twice the *setting*.

One healthy delay of 600 ms could still raise the timeout above such faults, whose delays the waves then reported, which kept it there.
The coordinator now ignores delays over three times the setting, so the timeout decays. In 60 trials at 2ac5604, every stall was then shorter than its fault: 254 and 422 ms for kills, 580 and
1,299 ms for pauses, and 586 and 998 ms for cuts, as median and worst.

## A large plant on few machines

With 750,000 objects on five nodes, building an engine is one task of 500-1,130 ms, and the first commit batch takes 500-800 ms.
A node answers no ping meanwhile, and one run had five false evictions. From a recovery until the third commit after it,
the timeout is now at least 10 µs for each object of an average node: 1.5 s there, and 94 ms, which has no effect, on 80 nodes.
Three runs then had none. Killing a node stalled commit for 1.3-1.6 s, against 2.6 s in one run before all these changes.
Splitting those tasks would also find a second failure sooner. It was not built.

## Left alone

- A node that is cut off from its peers but not from its clients holds their requests for 2.8 s. Our writers hedge after 100 ms,
  but a holding source that does not stalls the commit point until its own timeout.
- 1,000 nodes ran only in the simulator, which checks safety and progress but not these times.
