# Reading the commit point, and writing the register

**Problem.** `GET /v1/commit`, and every query without `at`, went to the coordinator, which then asked
the voters: four hops, behind the voters' pending syncs. In the [trace](commit-trace.md) that took 4.5 ms at the
median and 12 ms at p99, all of it commit lag. 2,000 reads/s raised the lag p99 from 248 to 340 ms. Overlapping waves
made that worse, because they leave the coordinator less idle time.

## What a read needs

The coordinator's commit point, and three voting voters without a higher promise, each sampled after the read arrived.
The order of the samples does not matter, so they can be concurrent. `spec/register.pml` checks that
(`CASE_READ`, 17.3 million states), and finds a violation for each of five `BROKEN_READ_` variants.

The starting design also compared the voters' generations. That is unnecessary: a reply promises nothing, so a voter that
restarts afterwards has nothing to forget. The model has no such comparison, and passes under all its faults.

| Option | Packets: all, coordinator | Hops | Result |
|---|---|---|---|
| The coordinator asks the voters (before) | 6, 6 | 4 | Kept for a node whose round fails, or that is in no epoch |
| **A round:** the node asks the coordinator and two voters | 6, 2 | 2 | Chosen. The other two voters are asked after twice the usual time, at most 10 ms, and whoever answered is preferred next time. |
| **On the waves:** the register write after wave k confirms the ballot for every read that arrived before wave k | 0, 0 | about 3 waves | Chosen for high rates |
| A ring through three voters | 4, 2 | 4 | Not built: it saves the coordinator nothing |
| Any three voters, without the coordinator | 6, 0 | 2 or more | Not built: with a write every 10 ms they often differ, and the read must then wait until the newest value is chosen |
| A lease | 2, 2 | 2 | Ruled out: clocks may be wrong |

## Measurements

80 one-core machines, TLS, the reference load, `lateness` 0, no planners. A throwaway patch switched the variant by
wall-clock every 3 s, so that all variants shared one run: six slots each. Times are ms. The sampler and the feed
make 200 reads/s; `bench/read_load.py` added 2,000.

| Variant | Lag p50, p90, p99 | Read p50, p99 | With 2,000 reads/s: lag | Read |
|---|---|---|---|---|
| The coordinator asks | 199, 288, 785 | 14, 125 | 331, 487, 591 | 54, 108 |
| Always a round | 182, 211, 275 | 8, 44 | 569, 1030, 1277 | 49, 150 |
| Always on the waves | 177, 208, 264 | 33, 95 | 175, 198, 256 | 32, 96 |
| First rule for choosing | 181, 212, 247 | 8, 40 | 179, 534, 1143 | 33, 125 |

The coordinator's machine had 29% steal time when we looked, so this run shows the behavior near saturation. A slot also
inherits the backlog of the one before it.

**Wrong guess: fewer hops is also less load.** At 2,000 reads/s rounds are worse than the old path. There the coordinator
shared one confirmation among all waiting reads. With rounds, the voters get a request for nearly every read,
because 25 reads/s on one node leave nothing to share.

**Wrong guess: use the waves only while commits are frequent.** That was the first rule, so that a read would not wait
long. Many reads make commits infrequent, so a saturated coordinator stayed saturated. Now only the rate of reads decides.
While reads wait, waves start at least every 20 ms and are confirmed even if they commit nothing. A node still sends one
round a second, which reports how many reads it had. A second run, with slots of 2 s, on the same machines:

| Final rule | Lag p50, p90, p99 | Read p50, p99 |
|---|---|---|
| 200 reads/s; ten slots | 173, 196, 251 | 6.2, 30 |
| 2,200 reads/s; three slots | 174, 183, 200 | 31, 65 |

Waves are not the default although their lag looks lower. They answer just after a commit, which flatters the
measurement, and the client waits five times as long. For the same reason a node counts at most one read in 10 ms:
one client that reads in a loop keeps its short latency.

## The register write

| Variant | Run | Lag p50, p90, p99 |
|---|---|---|
| One outstanding write for each voter (before) | First | 182, 216, 358 |
| **Up to three** | First | 181, 212, 247 |
| To all five voters (before) | Second | 173, 196, 251 |
| **To the coordinator and two others**; the rest after 10 ms | Second | 173, 191, 211 |
| To three others, which spares the coordinator its sync | Second | 173, 190, 223 |
| To four others | Second | 173, 191, 325 |

None of these moves the median, and p99 over 20 s is one or two stalls, so it proves nothing. We expected that asking
only three would lengthen the tail; p90 does not show it. It halves the coordinator's packets for the register, and
writes and confirmations now share one rule. The built version asks whichever three answered first last time.
Pipelining stays because a heartbeat no longer waits for a slow sync, which the shorter
[failure timeout](failover.md) needs.

The second run also varied the coordinator's other traffic. Without admitted watermarks the lag was 185, 201, 285; with a
wave every 15 ms 176, 192, 229; every 20 ms 178, 192, 243.
