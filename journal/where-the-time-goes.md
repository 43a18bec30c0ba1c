# Where the time goes

**Question.** Where does the main job's lag go on 80 machines, what did the fixes since 436a7b59 cost there, and why do five machines fall behind at 300,000 readings/s?
One 32-core host cannot run 80 nodes under what-ifs, and only real machines have the network's work on the node's core. 80 and 5 one-core machines, each with a client, are the smallest clusters that answer this.

**Method.** The machines are virtual, and their traffic passes through tunnels that use the same core at a higher priority. The 80 are in three zones. Every run has a new cluster with TLS,
`lateness` 0, the reference plant, and an eight-core client. [Performance](../docs/performance.md#noisy-machines-and-churn) has the commands of the job. These run beside them:

```sh
bench/machine_sampler.py --start UNIX_TIME --duration 150 > machine-INDEX.jsonl          # on each machine
bench/watermark_sampler.py --url URL --start UNIX_TIME --duration 150 > watermarks.jsonl    # on the client
bench/time_profile.py --machines machine-*.jsonl --watermarks watermarks.jsonl
```

**The limit is about 155 ms.** A gateway sends the watermark for an instant up to 145 ms after it: its flush interval plus its allowance.
The write to three members, the report, the register's write and the read then take four round trips of 2 ms and two syncs.

## The main job at 436a7b59

One run of each case. 0.15 to 0.16% of the readings were refused.

| | Feed alone, 50 s | 20 planners, 90 s | And stalls and churn, 150 s |
|---|---|---|---|
| Lag p50 / p99 / highest, ms | 169 / 223 / 270 | 171 / 267 / 370 | 188 / 505 / 1,065 |
| What-if wait, p50 / worst, s | | 2.6 / 2.9 | 4.2 / 20 |
| Epochs | 0 | 15 | 113 |
| The median machine is idle | 76% | 67% | 54% |

## The main job at a38c192c

Another set of machines, on which a node's work took about a quarter longer. One run of each case; `verify` agreed on 10 s of the first two, and on 30 s of the third, with a kill and a pause.
Up to three of each run's 15 faults were missing in these runs and all earlier ones on machines, because the benchmark [spared the coordinator](bugs/churn_spares_the_coordinator.md).

| | Feed alone, 50 s | 20 planners, 90 s | And stalls and churn, 150 s | 436a7b59 on this set, the same |
|---|---|---|---|---|
| Lag p50 / p99 / highest, ms | 171 / 236 / 372 | 176 / 276 / 419 | 209 / **1,327** / 1,615 | 207 / 944 / 1,395 |
| p99 over the limit | 1.5 | 1.8 | **8.6** | 6.1 |
| A request of readings, p50 / p99, ms | 7 / 50 | 9 / 80 | 9 / 143 | 9 / 155 |
| Refused | 0.16% | 0.16% | 0.13% | 0.13% |
| What-if wait, p50 / worst, s | | 2.6 / 6.3 | 7.0 / 19 | 5.8 / 23 |
| Epochs; nodes found silent; injected faults | 2; 1; 0 | 7; 5; 0 | 88; 376; 12 | 90; 410; 13 |
| Steal time: median machine, worst, client | 1%, 18%, 2% | 1%, 36%, 15% | 2%, 20%, 7% | 2%, 31%, 5% |

The phases are ages in the coordinator's status: the median, and the mean of the slowest 1% of the samples. A node answers four such requests a second at this size, so that 1% is only 3 to 6 samples.
The gateways' clock differs from the coordinator's by tens of milliseconds, so only the differences within a column count.

| Time after an instant, ms | Feed alone | 20 planners | And stalls and churn |
|---|---|---|---|
| Half of the 80 gateways' watermarks have passed it | 87; 121 | 90; 106 | 85; 330 |
| 90% have | 127; 164 | 131; 150 | 128; 699 |
| The last has, by the sources' own reports | 156; 206 | 163; 254 | 172; 1,028 |
| It is committed | 137; 207 | 142; 235 | 159; 1,248 |

| Share of the median machine's core (the highest) | Feed alone | 20 planners | And stalls and churn |
|---|---|---|---|
| Protocol thread | 7% (19%) | 10% (18%) | 11% (17%) |
| What-ifs and the forecast | 0% (27%) | 15% (20%) | 15% (22%) |
| Sending and receiving outside the node, with the samplers | 13% (47%) | 22% (45%) | 22% (42%) |
| Disk threads, and waiting for the disk | 2% | 2% | 2% |
| Idle (the lowest) | 72% (26%) | 50% (28%) | 47% (26%) |
| Protocol thread in the run queue; part of the above | 5% (35%) | 10% (34%) | 12% (37%) |

### Why the last ones were last

A throwaway patch logged what the coordinator waited for, every 5 ms while the commit point was over 180 ms old. It also logged each node's late ticks with their run and run-queue times, and the feed's slow requests.
Each sample above 310 ms is divided among the states of the time since its lag was 180 ms. A node is *stalled* if its thread was neither running nor runnable for most of a late tick, and otherwise *busy*.

| Commit waited for | a38c192c: 27% of the samples | Without the suspicion of zones: 20% |
|---|---|---|
| A busy coordinator, mostly in the run queue | 20% | 16% |
| A stalled coordinator | 14% | 12% |
| The register's write | 8% | 9% |
| An epoch's election, health check and activation | 15% | 11% |
| Its recovery; of that, for a stalled primary | 11%; 2% | 9%; 1% |
| A stalled or busy primary, before it is replaced | 11% | 16% |
| Grants, waves and watermarks of running nodes; of that, within 150 ms of an activation | 17%; 4% | 23%; 5% |
| A read, or the election's timeout | 5% | 4% |
| Lag p99, ms | 1,557 | 792 |

**The coordinator's machine is the bottleneck, although the median machine is half idle.** It handles 3,500 packets a second, a relay 1,640, and a leaf 565. Its ticks were late by 25 to 90 ms,
of which its thread typically ran for 5 and spent the rest in the run queue, behind its machine's packets.

| The coordinator's packets | A second |
|---|---|
| Updates from its children | 1,250 |
| Replies, in both directions | 970 |
| Appends, as a member of logs | 250 |
| Writes to the register; waves; reads of its ballot | 230; 200; 160 |
| Failure reports; pings | 90; 120 |

- **The worst episodes came from the zones.** A health check suspected every node of a zone in which two were suspected. Noisy machines meet that condition all the time.
  The coordinator then sent up to 79 probes of 9,000 bytes, read the replies late, and demoted up to 63 healthy nodes at once. Its peers found it silent, it resigned, and its successor did the same.
- For the next 60 s most nodes were demoted, so a demotion no longer kept primaries off the noisy ones.
- The takeover timeout was off in nearly all samples, because the median recovery took 69 ms. The median primary's own work was 13 ms of that.
- 36 of 115 epochs restarted all terms: 12 with a new coordinator, 13 with the same, and 11 as repetitions. One cause is a register write in flight at the epoch's end. A recovery of 60 terms usually meets another stall.
- **A wrong guess:** that most slow commits wait for a gateway's own stalled primary. That is a tenth of the time.

## Five machines at a38c192c

300,000 readings/s for 40 s, on two sets. The builds took turns.

| | 7ffd00f, eight runs | 436a7b59, two runs | a38c192c, eight runs |
|---|---|---|---|
| Lag p50, ms | 213 to 237 | 521; 530 | 517 to 10,302 |
| Lag p99, ms | 288 to 461 | 2,296; 3,338 | 2,909 to 15,012 |
| Epochs | 0 | 2; 5 | 1 to 8 |
| The feed's retries | 28 to 125 | 774; 884 | 1,058 to 1,999 |
| Refused | 0.08% | 0.05% | 0 to 0.04% |
| The median node's share of its core | 41 to 45% | 49 to 50% | 44 to 54% |
| The median machine's steal time | 1 to 3% | 5 to 6% | 4 to 8% |

**Machines are busy.** The network takes another quarter of each core, so 7ffd00f leaves the busiest machine about 20% of idle time. The first nodes are found silent within 3 s of the feed's start.
Their demotion lasts 60 s, and moves their work to nodes that have no time for it. In one run, four of five were demoted, and the fifth had no idle time while the others had half.

## Candidates on machines

**Question.** Which of the changes to the takeover and to saturated nodes lower the p99 on machines? Their models have neither the tunnels nor the hosts' stalls. Single runs differ by a third, so two sets of each size run at once.

[The tail of the lag](lag-tail.md#on-machines) and [a saturated cluster](saturation.md#on-five-machines) have the results. Two causes outside the protocol were tried and ruled out:

- **The node's priority.** At a niceness of -10, equal to the tunnel's, the p99 of 80 machines was 948 ms against 929 ms, and five machines did not gain either. The packets need the core in any case.
- **The read path.** In five runs with stalls and churn, the p99 of the highest commit point that any read had returned was only 7 to 47 ms below that of the single reads. A read took 7 to 14 ms at the median, and 155 to 257 ms at p99.

## After the changes

**Question.** Does 2f5c1f4b lower the p99 against 436a7b59 on 80 machines, and at what cost to the planners? Does it reach 7ffd00f on five? The builds take turns on two sets of each size.

Each run with churn had all 15 faults. [Performance](../docs/performance.md#the-main-job) has the method and the medians.

| Stalls and churn, in order on each set | Build | Lag p50/p95/p99, ms | Epochs | Nodes found silent | What-if wait p50/p95/worst, s | Steal: median, worst |
|---|---|---|---|---|---|---|
| First set | 2f5c1f4b | 181/301/405 | 133 | 194 | 5.4/19.0/24 | 2%, 17% |
| | 436a7b59 | 183/409/700 | 121 | 473 | 4.2/9.3/16 | 1%, 16% |
| | 2f5c1f4b | 180/322/425 | 120 | 188 | 4.6/13.1/25 | 2%, 12% |
| | 436a7b59 | 175/295/478 | 131 | 296 | 4.7/9.4/13 | 1%, 12% |
| Second set | 436a7b59 | 178/347/576 | 122 | 257 | 5.5/13.3/25 | 2%, 31% |
| | 2f5c1f4b | 181/342/484 | 134 | 241 | 5.0/11.2/16 | 2%, 29% |
| | 436a7b59 | 179/327/479 | 126 | 249 | 4.5/9.0/12 | 1%, 22% |
| | 2f5c1f4b | 178/310/411 | 131 | 190 | 5.4/12.6/16 | 1%, 16% |

The p99 is lower in each of the four pairs, by 53 to 295 ms. **The planners' p95 is longer in three,** by 3.6 to 9.7 s, which is not explained.
These sets were faster than the one of a38c192c, so they show less of the gain from the zone rule.

| 2f5c1f4b, one run each | Feed alone | 20 planners | And stalls and churn |
|---|---|---|---|
| Lag p50 / p99, ms | 170 / 229 | 173 / 266 | 180 / 425 |
| p99 over the limit | 1.5 | 1.7 | **2.7** |
| A request of readings, p50 / p99, ms | 5 / 39 | 7 / 54 | 7 / 95 |
| Epochs | 0 | 1 | 120 |
| Later than at the median in the slowest 1%, ms: half of the watermarks | 0 | 37 | 82 |
| 90% of them | 1 | 42 | 83 |
| The last | 38 | 105 | 133 |
| The commit | 62 | 147 | 238 |
| The median machine's core (the highest): protocol thread | 8% (15%) | 9% (20%) | 10% (16%) |
| What-ifs and the forecast | 0% (42%) | 10% (19%) | 10% (21%) |
| Sending and receiving outside the node, with the samplers | 14% (40%) | 19% (43%) | 21% (45%) |
| Disk threads, and waiting for the disk | 2% | 2% | 2% |
| Idle (the lowest) | 70% (34%) | 57% (22%) | 54% (17%) |
| Protocol thread in the run queue; part of the above | 6% (23%) | 8% (35%) | 10% (37%) |

### What stands in the way

**The aim of 310 ms is missed. Machines wait for a stalled primary, and then for its takeover.** In two traced runs of nearly this code, a stalled primary took 24 and 33% of the time in the samples above 310 ms,
and the steps of an epoch 21 and 23%. The coordinator's own delays and the register's write took 20 and 5%, against 42% at a38c192c. No gateway is the last one more often than others.

| A takeover, in the four final runs; ms | Median | p90 |
|---|---|---|
| The commit point's age when the epoch ends, by the coordinator's clock | 177 to 198 | 257 to 306 |
| From there to the next activation | 48 to 51 | 97 to 116 |
| From there until a client sees a lag under 220 ms | 84 to 99 | 174 to 227 |

So a typical takeover alone takes the lag to about 310 ms, and a run has 120 to 134 epochs, while its slowest 1% is 1.5 s. The schedule has 232 stalls of over 150 ms, so waiting them out is no better.
[The designs that remain](lag-tail.md#what-stands-in-the-way) would shorten the last two rows.

**Five machines no longer collapse, but do not reach 7ffd00f.** There was no epoch in eight runs, and the p99 was 446 to 1,497 ms, against 301 to 648. In one run on each set, the median protocol thread used 37 and 39% of its core,
against 30 and 32% in the next run of 7ffd00f, and the busiest machine was idle for 16 and 10% of the time, against 26 and 20%. Commit follows that machine. [A saturated cluster](saturation.md#the-cost-of-a-reading) has the cost by part, and traces most of the gap to the wait for the verdicts on late readings.

## With all fixes

**Question.** What have all fixes since 436a7b59 cost the main job on 80 machines, also when relays fail, and five machines at 300,000 readings/s? The last comparison with that release predates the spread relays and the new registration of holds.
The sizes are those above, for the same reasons.

**Answer.** With faults, the fixes cut the p99 to a third, and without them they cost no lag. A node's work and a what-if's wait are equal or slightly higher. The aim of 310 ms and the p99 of 7ffd00f are still missed.

### 80 machines

One set, in this order. `verify` agreed on the whole of every run, about 5.2 million readings with faults, and each history had all acknowledged readings.

| Case; `--schedule-seed` | Build | Lag p50/p95/p99, ms | Refused | Epochs | Nodes found silent | What-if wait p50/p95/worst, s | Steal: median, worst |
|---|---|---|---|---|---|---|---|
| Stalls and churn; 5 | 9356d4cb | 185/310/420 | 0.145% | 93 | 154 | 6.5/13.2/22 | 2%, 41% |
| | 436a7b59 | 213/865/1,471 | 0.121% | 103 | 1,210 | 6.2/12.5/24 | 1%, 46% |
| 1 | 436a7b59 | 198/601/1,189 | 0.131% | 99 | 509 | 5.3/14.7/26 | 1%, 9% |
| | 9356d4cb | 183/317/453 | 0.146% | 103 | 148 | 6.4/16.0/21 | 1%, 18% |
| 7 | 9356d4cb | 178/303/428 | 0.146% | 104 | 154 | 6.0/13.0/15 | 1%, 32% |
| | 436a7b59 | 197/528/1,336 | 0.131% | 113 | 475 | 5.7/12.2/15 | 1%, 18% |
| No fault, 90 s | 9356d4cb | 171/197/237 | 0.159% | 3 | 3 | 2.7/3.7/4.3 | 1%, 61% |
| | 436a7b59 | 170/200/240 | 0.162% | 2 | 4 | 2.3/3.4/3.5 | 1%, 50% |
| Stalls and churn; 5, without `watermark_sampler.py` | 436a7b59 | 190/457/837 | 0.139% | 100 | 555 | 6.2/14.2/41 | 1%, 46% |
| | fc72b958 | 179/287/392 | 0.149% | 107 | 145 | 5.4/14.6/17 | 1%, 25% |

- **The fault targets** were the same in each pair, except for those that follow the coordinator. By the trees' initial layout, seed 5 strikes a relay six times in the new builds and three times in 436a7b59, seed 7 once and three times, and seed 1 never and once.
  The stalls at the 13 faults of the new builds' relays were 80 to 272 ms, which is no longer than at other faults. With seed 1, both builds lacked one of the three faults of the coordinator.
- **The sampler is unfair to 436a7b59,** which answers 13 of its requests for status a second, against four. The last pair ran without it, and had that release's best run. So a factor of two is the safer figure for the gain.
- On the two sets [above](#after-the-changes), 436a7b59 had 478 to 700 ms. We do not know why this set was worse for it and not for the new builds.

The limit is 155 ms. The ages are medians over the runs with the sampler: of all samples, and of the slowest 1%. That 1% has 4, 18 and 60 samples.

| | 9356d4cb, no fault | 9356d4cb, stalls and churn | 436a7b59, stalls and churn |
|---|---|---|---|
| The median run's p99 over the limit | 1.5 | **2.8** | 8.6 |
| A request of readings, p50 / p99 of the worst feed process, ms | 6 / 100 | 9 / 92 | 8 / 181 |
| Half of the watermarks have passed an instant, ms | 84; 89 | 82; 161 | 84; 287 |
| 90% have | 124; 136 | 122; 296 | 125; 766 |
| The last has | 154; 228 | 160; 372 | 167; 932 |
| It is committed | 137; 233 | 143; 416 | 153; 1,083 |
| The median machine's core (the highest): protocol thread | 10% (16%) | 10% (16%) | 10% (18%) |
| What-ifs and the forecast | 15% (18%) | 14% (28%) | 14% (22%) |
| Sending and receiving outside the node, with the samplers | 21% (39%) | 22% (42%) | 19% (41%) |
| Disk threads, and waiting for the disk | 2% | 2% | 2% |
| Idle (the lowest) | 52% (15%) | 48% (14%) | 53% (19%) |
| Protocol thread in the run queue; part of the above | 11% (40%) | 12% (40%) | 10% (45%) |

**Machines wait, and [the same thing](#what-stands-in-the-way) stands in the way.** They are half idle, and no gateway is the last in over 7% of the slowest twentieth of the samples. A run has 93 to 107 epochs, and from its election to its activation
one takes 51 to 63 ms at the median and 99 to 110 at p90, of which a primary's own work is 11 to 13. The median stall at an injected fault is 153 to 181 ms, and the aim leaves only 155 ms above the limit.

### Five machines

One set. Each round ran the builds from left to right; rounds 6 to 8 had fc72b958. Cells are the lag's p50/p99 in ms, and the epochs if there were any.

| Round | 9356d4cb or fc72b958 | 436a7b59 | 7ffd00f |
|---|---|---|---|
| 1 | 461/1,055 | 632/3,851; 2 | 227/350 |
| 2 | 430/716 | 893/3,294; 2 | 229/410 |
| 3 | 375/715 | 4,000/7,890; 4 | 240/381 |
| 4 | 376/707 | 690/2,064; 1 | 238/438 |
| 5 | 333/694 | 12,614/19,828 | 250/424 |
| 6 | 363/574 | | 262/3,560; 1 |
| 7 | 415/1,096 | | 228/385 |
| 8 | 433/801 | | 237/821 |
| The median machine's core: protocol thread | 43 to 46% | 40 to 50% | 33 to 37% |
| Sending and receiving outside the node | 24 to 28% | 18 to 26% | 22 to 25% |
| Idle | 14 to 20% | 13 to 28% | 24 to 33% |
| The busiest machine is idle | 5 to 10% | 0 to 14% | 6 to 19% |
| A request of readings, p50 of the worst feed process, ms | 51 to 71 | 44 to 95 | 39 to 49 |

**Machines are busy.** With five copies of each log instead of three, the protocol thread needs about 30% more time than that of 7ffd00f. [A saturated cluster](saturation.md#cost-and-what-is-left) has the other cause, and the next step.
