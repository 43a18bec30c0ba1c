# The tail of the large plant's lag

## Problem

At 1,000,000 readings/s on 80 one-core machines, the lag was 371 ms at the median and
[1,513 ms at p99](ingest-cost.md#the-large-plant). The next run, with another node as the coordinator, reached 9.7 s
within a minute and changed epoch several times, while the median node was more than half idle.

## Method

We read `/v1/status` three times a second, and listed the sources with the oldest watermarks. Gateways are numbered in the
order of LPs, so the list names the slow node. Each machine logged its idle time, steal time and threads' CPU time every second.
Eighteen feeds, with 1,000 gateways, ran on three machines with eight cores, and used about 42% of a core each.

The machines differ by up to a factor of two, and lose up to a fifth of their time to the host when they are busy. One lost 30
to 50% throughout, and stayed in all runs. Their network is tunneled, so a packet costs more than on hardware.

## Causes

| Cause | Evidence | Remedy |
|---|---|---|
| The coordinator got 2,500 copies of watermarks a second. That is the rate limit, and a quarter of the watermarks, so they could not advance the minimum. | No idle time on it. Flow control named node 79, whose replica it is. | A node that keeps exceeding its share sends none. |
| A control node also held LPs, one of them with a hot sensor. | Gateways 24 to 60 were the oldest in most samples over 400 ms. Their node 4 was 12% idle, and the median node 40%. | The control nodes hold no LPs. |
| Each of a primary's 130 requests a second had its own appends and replies. | A saturated node's protocol thread used only 30% of the core. | Requests are admitted in groups, every 25 ms. |
| Each close of a source wrote the register, with the placement of 5,000 LPs. | When the feeds ended, the coordinator had no idle time and was relieved twice. | Closes share a write, at most one in 150 ms for this plant. |

## Each change

Each row adds to the one above. The last four are one run, whose variant changed every 10 s, with two periods for each.
They also leave out the first second of a period.

| Build | Lag p50, ms | Tail, ms | Median node's spare time |
|---|---|---|---|
| Before | Rising | 9,700 after 60 s | |
| No useless copies; 50 s | 315 | p95 714, p99 860, maximum 992 | |
| No LPs on control nodes | 299, 247 | p90 443, 391; maximum 541, 582 | 47% |
| **Group admission** | 269, 274 | p90 337, 370; maximum 475, 455 | 57% |
| Not built: that, and a wave every 30 ms | 306, 289 | p90 401, 335; maximum 526, 404 | 59% |
| Not built: such waves without groups | 296, 276 | p90 430, 402; maximum 598, 540 | 48% |

Control nodes are dedicated only from 32 nodes and 16 LPs for each node. The reference plant's 80 gateways each write to one of
80 nodes, and would write to two of 75. Groups need 80 requests and 8,000 readings a second at one primary, from holders that
average at most 15 requests a second, since a writer that waits for each response would be slowed down. These thresholds are
reasoned, not tuned.

## Result

One run each, on a new cluster, with `lateness` 0 and otherwise the defaults, after 35 s for the feeds to start.

| Rate | Duration | Lag p50, p95, p99 and maximum, ms | Refused | Epoch changes |
|---|---|---|---|---|
| 1,000,000/s | 600 s | 247; 308; 407; 714 | 0.069% | None |
| 1,500,000/s | 60 s | 315; 671; 912; 1,170 | 0.057% | None |

2,000,000/s was not run again. In the first run, the replay of one second, with 999,821 readings, gave the cluster's digest. It took 75 to 90 s. The largest node grew from 1,110
to 1,195 MiB, and the feeds' acknowledgements had a p99 of 46 to 91 ms.

## When all feeds end

The stall at the end of earlier runs reproduces when 1,000 sources close within ten seconds. With shared writes it
occurred in one run of two.

| Closes | Highest lag | What happened |
|---|---|---|
| One write each | 16.3 s | The coordinator was relieved twice. Fifteen sources held until `max_hold`, and at least three of them had been closed with success. |
| Shared writes, during a `verify` | 4.4 s | The coordinator kept up. An inner node of the tree was suspected, and the next epoch took 2.3 s. |
| Shared writes, at 1,500,000/s | 0.4 s in status samples | No epoch change. |

Two causes are likely, and neither is traced. Every write of closes makes all nodes register their sources again, so all gateways
wait, and then hedge on new connections at once. And a hedged request that is still in progress can register a source after its
close. [Both are now prevented](hold-expiry.md#a-closed-source-that-held-again). In one later run, 500 sources closed during a `verify`
without an epoch change. The lag reached 1.96 s, while other feeds were loading the plant. The run with 1,000 was not repeated.

## Wrong guesses

We suspected the generators, sealing, memory and the rolling forecast. The forecast runs at idle priority, and the
saturated nodes that we examined had no part in it; we did not run without it. A profile of node 4 had no function of ours above 2%.
