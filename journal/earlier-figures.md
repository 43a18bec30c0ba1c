# Figures of earlier releases

These figures were in [docs/performance.md](../docs/performance.md) until the one-wave commit, flow control, the
append-only log and shared baselines outdated them. They are from release 0.1.0 (commit fbb5bbe) unless another commit is
named. That page describes the hardware.
[release-comparison.md](release-comparison.md) compares the current code with af517d9.

## The main job

Cluster, with the reference plant: 60,000 objects in 400 LPs (`twinwarp generate`). The
*reference load* is the default of `twinwarp feed`: 30,000 readings/s from 80 holding
gateways that flush every 100 ms, with a quarter of the traffic on 50 sensors. Each of 20
planners submits an 8 h what-if a minute. A client reads `GET /v1/commit` every 10 ms. The
gateways' flush interval and allowance account for 145 ms of the lag. `lateness` is 0 unless
stated. One run each; the first row used other machines than the rest.

| Run | Lag p50 | Lag p99 | Highest lag | Refused | Acknowledgement p99 | What-if wait p50, p95 |
|---|---|---|---|---|---|---|
| 20 planners, 30 minutes | 230 ms | 324 ms | 475 ms | 0.08% | 27 ms | 3.7 s, 4.9 s |
| No planners, 60 s | 220 ms | 301 ms | 337 ms | 0.08% | 28 ms | |
| 20 planners, default settings (`lateness` 1 s), 150 s | 1.13 s | 1.23 s | 1.31 s | 3 readings | 28 ms | 3.7 s, 6.7 s |
| Five machines, no planners, 70 s | 223 ms | 562 ms | 699 ms | 0.09% | 91 ms | |
| Target | | 250 ms | 2 s by default | 0.2% | 20 ms | p95 5 s |

The lag and acknowledgement targets are missed on these machines, and met on loopback (below).
The cluster's own share of the lag is 85 ms at the median and 179 ms at p99, against a target of
50 ms: each step of a round waits for the slowest of 80 machines, on which a packet costs about
100 us of CPU. See [the journal](commit-round.md). The 30 minutes had one epoch, 600
finished what-ifs and at most 245 MiB on the sampled nodes, and `verify` agreed on the last 20 s.

Five machines, the smallest cluster, carry the reference load but not 125,000 readings/s. At
that rate the median lag was 0.5 s for a minute. Then two nodes were relieved as slow, and the
other three fell behind for good.

```sh
PYTHONPATH=tests python3 bench/main_job.py --url URL --token-file TOKEN --ca-file CA --duration 1800
```

The table is from release 0.1.0. That release and commit `cf2de1b` ran alternately on the same
80 machines, three times each for 55 s with 20 planners. Both refused 0.08%, and `verify` agreed.

| Version | Lag p50 | Lag p99 | Acknowledgement p99 | What-if wait p50 |
|---|---|---|---|---|
| 0.1.0 | 227, 228, 229 ms | 299, 290, 297 ms | 26, 27, 27 ms | 3.9, 4.0, 3.8 s |
| `cf2de1b` | 229, 228, 229 ms | 316, 315, 298 ms | 28, 28, 28 ms | 4.0, 3.9, 4.1 s |

### Faults on 80 machines

The same load and planners, with the [checker's](../docs/checker.md) clients. One
trial each. The checker found no violation; its audit followed a power cut. `verify` agreed
across the power cut under load, and 0.07% of the feed was refused in both runs.

| Fault | Longest stall of the commit point |
|---|---|
| The gateways are silent for 5 s, then send their 150,000 readings | 5.0 s, the silence itself |
| One node paused | 0.88 s |
| One node with 50 ms of delay | 0.43 s; it is relieved |
| The coordinator and its neighbor cut off | 1.15 s; 0.35 s at their return |
| Two neighbors cut off in one direction | 1.11 s; 1.63 s at their return |
| 5% packet loss at one node | 0.35 s |
| One disk limited to 20 operations/s | 0.86 s; it is relieved |
| A control node's clock steps by an hour | None above 0.23 s |
| Two control nodes destroyed at once, then replaced | 1.10 s; 0.65 s as they join |
| Power cut of all nodes, restarted at once | 3.3 s |

At commit `cf2de1b`, the main job also ran through a power cut after which one control node had an
old disk and another started 20 s late. Commit stalled for 24 s, and requests named the late node.
History has 3,466,624 readings, exactly as many as were acknowledged, and `verify` agreed on the whole run.

## Scale

The large plant (750,000 objects, 5,000 LPs) at 1,000,000 readings/s from 1,000 gateways, on
machines like the Cluster's, with `failure_timeout` 1.5 s. The other machines of the 250 and the
1,000 generate the load. One run each. The 80-node column is the main job above, on the
reference plant.

| | 80 nodes | 230 nodes | 950 nodes |
|---|---|---|---|
| Lag p99 without planners (60, 30 and 35 s) | 0.30 s | 2.7 s | 0.85 s |
| Lag p99 with 20 planners (30 min and 90 s); target 1 s at scale | 0.32 s | not run | 1.20 s |
| One 8 h what-if alone | 2.9 s | not run | 18.5 s |
| Wait of the planners, p95 | 4.9 s | not run | 22 s |
| CPU of the coordinator's process, without planners | 20% | 33% | 30% |
| CPU of the median node's process, without planners | 9% | 17% | 8% |
| Most connections of a sampled node, without planners | 158 | 264 | 993 |
| Most memory of a sampled node, without planners | 0.23 GB | 1.15 GB | 1.05 GB |

![Lag, what-if time, CPU, connections and memory against the number of nodes](scale.png)

On 950 nodes, 0.03% of 420 million readings were refused. Two neighboring machines were
destroyed 8 s apart, with planners running; commit stalled for 3.6 s and 3.5 s. All 604 readings
that a writer to their LPs had acknowledged meanwhile were stored, and `verify` agreed on 4.5 s
that span the first failure.

The most connections are those of a node that has contacted every other: the coordinator at
start-up, or one that served a whole-plant query. That query is the next bottleneck. At 950 nodes
its first use on a node can get 503, and once coincided with a stall of 5 s. See
[the journal](scale.md), also for the 230-node result, which is not explained.

```sh
twinwarp feed --url URL --rate 1000000 --shards 48 --shard I    # on each generator
PYTHONPATH=tests python3 bench/main_job.py --url URL ... --rate 0 --verify-seconds 0
```

## Failures and recovery

Server, with eight local nodes, the reference plant and load, two planners and the
[checker's](../docs/checker.md) clients. Unless a row says *busy*,
nothing else ran but up to two more of these benchmarks, and it has three runs. A
*stall* is the longest time without an advance of the commit point, as a client sees
it. Each run ends with the checks of P1-P5, except that of the 2 s lag.

| Scenario | Fault | Result | Target |
|---|---|---|---|
| `two-nodes` | Two nodes killed, paused or cut off; 27 trials, 12 with the coordinator, 24 with two replicas of one LP | Stall 0.97 s, at worst 1.19 s. Killed 0.33 s, paused 1.05 s, cut off 1.06 s. Their return stalls at most 1.16 s. | 1 s, at worst 2 s |
| `pause-one` | The coordinator paused for 60 s | Stall 0.92 s (0.86-1.03) | 2 s |
| `stall` | Three control nodes paused for 2 minutes; busy, one run | Catch-up at 15.3x real time; at most 417 MiB for each node | 10x; 512 MiB |
| | The same for 10 minutes; busy, one run | Nothing acknowledged is lost. At most 370 MiB during the stall, but 726 MiB in the catch-up, which runs at 7.0x. | Both missed |
| `slow-lp` | `--slow-lp 201 --slow-event-time 10ms`: 10 ms for each event of an LP with 62 readings/s | Lag at most 0.6 s. 0.2 events undone for 100 committed. A what-if takes 7.7 s (7.6-8.5). | Under 2 s within 10 s |
| | The same on LP 200, which has a hot sensor and 204 readings/s; busy, one run | Commit advances, but falls behind without bound: an LP runs on one thread. | Missed |
| `slow-node` | One node at 10% CPU with 50 ms delay, for 60 s | Lag at most 2.8 s, and under 2 s after at most 2.9 s. 0.2 events undone for 100 committed. A what-if takes 38 s (19-58). | Under 2 s within 10 s |
| | The same with `--unbounded-optimism true`, for 180 s; busy, one run | 1.57 million events undone, 29 for 100 committed. Lag up to 12.5 s. | |
| `late-burst` | 150,000 readings of the last 5 s from holding sources: in order or shuffled, at once or over 3 s; 12 trials | None refused. Lag under 0.5 s at most 0.63 s after the last arrives. | 1 s |
| | The same from writers without watermarks | Up to 1,192 are applied, and the rest refused as `too_late`. | |
| `power-cut` | All nodes killed and their unsynced writes dropped; 9 trials | Nothing lost. Commit resumes 6.4 s (5.2-7.1) after the first node starts; they start one by one. | 10 s |
| `full-disk` | One disk full, then all for 20 s; busy, one run | Status warns first. One disk: stall 0.38 s. All: writes get 503, and lag is under 2 s at most 2.9 s after space is freed. | |

The feed had at most 0.12% of its readings refused, no more than
without faults. On a server with twice as many runnable threads as cores, 21 `two-nodes`
trials stalled 1.1 s at the median and 2.6 s at worst, and one return stalled 9.5 s.

```sh
sudo PYTHONPATH=tests python3 bench/failures.py SCENARIO    # see --help
```

### Long runs and the gain over the baseline

| Run | Commit lag | Refused | Largest node's memory | Evictions |
|---|---|---|---|---|
| One hour; 8 nodes, 5 planners; busy | p99 252 ms, at most 568 ms | 0.12% | 416 MiB at first, then 448-492 MiB | 0 |
| 10 minutes; 16 nodes, 6 planners; busy | p99 315 ms, at most 641 ms | 0.11% | 258 MiB at first, 362 MiB in the last 3 minutes | 0 |

After each, parts were conserved and `verify` agreed on all history: 109 million and
18 million readings.

Sixteen local nodes on an idle server with 20 planners for 45 s, run alternately with
commit 36d3502, three times each:

| Figure | 36d3502 | 0.1.0 |
|---|---|---|
| Commit lag p99 | 181 ms (180-186) | 185 ms (184-185) |
| Acknowledgement p99 | 9.4 ms (9.3-10.1) | 9.3 ms (9.3-9.5) |
| Readings refused | 0.13% | 0.12% |
| One what-if alone | 3.9 s (3.8-4.1) | 2.6 s (2.5-2.6) |
| Longest wait of the planners | 26 s (26-27) | 9.8 s (9.1-11.7) |

```sh
PYTHONPATH=tests python3 bench/main_job.py --nodes 8 --duration 3600 --planners 5
PYTHONPATH=tests python3 bench/main_job.py --nodes 16 --duration 45 --solo-what-ifs 3
```

## What-ifs

Cluster, with the reference plant and the 30,000 readings/s feed. Times are from the
request to the result, for an 8 h horizon (87 million events for each run).

| Case | Result | Target |
|---|---|---|
| One what-if, 5 runs | 2.9 s (2.8-3.7), on 45 to 60 nodes | 2 s: missed |
| The same with `"engine": "sequential"`, one run | 17 s, so spreading gains 5.9x | 15x: missed |
| 20 planners at the same instant, one run | median 21 s (5-28) | |
| 30 replications with a baseline, one run | 43 s; the first replication after 13 s | 60 s |

```sh
PYTHONPATH=tests python3 bench/what_if.py --url URL --token-file TOKEN --ca-file CA
```

The slowest single run is the first, before the scheduler knows which nodes are slow.
About 1.4 s of a run is its 128 exchanges between the nodes, not simulation; see
[the journal](distributed-what-if.md).

Server, busy, with five local nodes and the reference plant; three runs each:

| Request | Time |
|---|---|
| A result with a baseline (217 kB) | 12 ms (10-16) |
| Its CSV (6.6 MB) | 55 ms (44-59) |
| `/v1/summary` at a future time, 1, 20 and 44 minutes past a checkpoint of the forecast | 0.10 s, 0.63 s and 1.4 s (1.3-1.9) |

## Queries

Five local nodes under the feed, on a busy server (load average 56-66 on 32 cores).
Each request goes to a random node. The reference plant has 250 s of history at 30,000
readings/s; three runs. The small plant has 600 objects at 300 readings/s; one run.

| Read | Reference plant, median | Reference plant, p99 | Small plant, median |
|---|---|---|---|
| One object at a random time | 3.1 ms (3.0-3.5) | 21 ms (19-22) | 1.2 ms |
| One object at the commit point | 2.6 ms (2.3-3.1) | 16 ms (14-20) | 1.3 ms |
| Summary at a random time | 73 ms (67-116) | 152 ms (120-259) | 3.3 ms |
| Summary at the commit point | 36 ms (36-42) | 73 ms (66-84) | 1.7 ms |
| KPIs of an interval | 115 ms (113-122) | 217 ms (188-244) | 5.9 ms |
| One object's whole history | 17 ms (15-17) | 39 ms (30-40) | 2.1 ms |
| A body's trace | 83 ms (81-96) | 164 ms (143-176) | 2.6 ms |
| Export of 30 s (899,000 readings) | 1.6 s (1.5-1.6) | | 0.04 s |
| `verify` of 30 s | 2.9 s (2.9-3.8) | | 0.07 s |

The tail follows the machine's load. With 80 s of history and load averages of 58 and
29, one object at a random time had a p99 of 9.3 and 5.4 ms; a third such run gave no
result within its 140 s limit. No run on an idle machine exists.

The large plant on the same five nodes, one request each: one object 8 ms, a summary
0.17 s at the commit point and 0.50 s earlier, KPIs 0.8 s.

## Dashboard, commit af517d9

The dashboard in headless Chromium with software rendering, zooming from the whole
plant to single objects and back, in a page of 1280 by 640 pixels on a busy machine:

| Objects | First map | Median frame | p99 frame |
|---|---|---|---|
| 60,000; three runs | 0.49 s (0.44-0.64) | 1.8 ms | 7.3 ms (7.0-7.9) |
| 750,000; one run, with the cluster overloaded | 9.7 s | 4.2 ms | 14 ms |

## One-core nodes and TLS

Five nodes on an idle server, each pinned to one core; the reference plant and
load for 35 s; three runs with different seeds. The network is loopback, so packets
cost less than between machines. About 0.14% of the readings were refused in every
run, and `verify` agreed on the last 2 s.

| Load | Commit lag p99 | Acknowledgement p50 | Acknowledgement p99 | Coordinator's CPU | Largest memory |
|---|---|---|---|---|---|
| 30,000 readings/s, no what-ifs or forecast | 168 ms (167-174) | 1.0 ms | 7.4 ms (7.3-7.8) | 33% | 213 MiB |
| 125,000 readings/s, no what-ifs or forecast | 186 ms (185-190) | 1.6 ms | 14.1 ms (14.0-16.5) | 38% | 290 MiB |
| 30,000 readings/s, 6 planners | 173 ms (172-174) | 1.1 ms | 9.1 ms (8.6-9.5) | 80% | 368 MiB |
| The same with TLS for nodes and clients | 175 ms (173-180) | 1.4 ms | 10.1 ms (9.9-11.0) | 83% | 391 MiB |

So TLS costs about 1 ms at the p99 of an acknowledgement, and 2 ms of commit lag.

```sh
PYTHONPATH=tests python3 bench/main_job.py --pin --duration 35 --warm-up 2 \
  --solo-what-ifs 0 --verify-seconds 2 --planners 6    # add --cluster-options=--tls
# Without what-ifs: --planners 0 --rate RATE --cluster-options=--forecast-horizon=0s
```

## Storage with RocksDB, commit af517d9

Each node had its log and RocksDB's pending garbage, about 140 MB on five nodes. Salvaging a database took 0.4 s for
45 MB, and 6 s with 1 GB of what-if results.

Commit lag of five local nodes on one disk at 30,000 readings/s and `lateness` 1 s, as
`twinwarp feed --duration 6s` reports it, in three alternating runs:

| Each node scrubs | p50 | p99 |
|---|---|---|
| Nothing | 1,032-1,033 ms | 1,061-1,074 ms |
| 2 MiB/s | 1,032-1,037 ms | 1,065-1,077 ms |
| Nothing, just after a restart | 1,032-1,033 ms | 1,065-1,090 ms |
| 128 MiB/s, just after a restart | 1,034-1,037 ms | 1,070-1,124 ms |

## Kernel

Idle server, six repeats of `bench/kernel.py phold`.

Millions of committed events a second, without start-up. There are 61,440 objects; the end time
is 100 with 1 event for each object, and 8 with 16.

| Events, remote, lookahead | Sequential | 1 thread | 8 threads | 16 threads | 8 processes, TCP | Undone, 16 threads |
|---|---|---|---|---|---|---|
| 1, 10%, 0.1 | 15 (14-16) | 12 (10-12) | 64 (59-65) | 93 (76-102) | 36 (27-40) | 0.6% |
| 1, 50%, 0.1 | 15 (14-17) | 11 (11-12) | 46 (42-51) | 70 (57-76) | 23 (16-28) | 2.4% |
| 16, 10%, 0.1 | 11 (9-12) | 8 (7-11) | 38 (35-43) | 90 (75-102) | 22 (20-25) | 0.0% |
| 16, 50%, 0.1 | 11 (10-13) | 9 (7-10) | 31 (25-35) | 65 (43-74) | 16 (13-18) | 0.0% |
| 1, 50%, 0 | 10 (6-13) | 7 (6-10) | 44 (34-50) | 64 (39-69) | 23 (14-27) | 2.5% |
| 16, 50%, 0 | 11 (10-13) | 9 (7-10) | 33 (25-38) | 55 (38-59) | 16 (12-18) | 0.4% |

Eight processes over loopback TCP. The target is 4 times ROSS.

| Events, remote, lookahead | twinwarp | ROSS | ROSS without tie-breaker and timers | Ratio to the faster |
|---|---|---|---|---|
| 1, 10%, 0.1 | 41 (31-44) | 2.0 (1.9-2.2) | 2.8 (2.7-2.9) | 15.0 |
| 1, 50%, 0.1 | 26 (17-29) | 0.89 (0.87-0.90) | 1.06 (1.03-1.07) | 24.7 |
| 16, 10%, 0.1 | 24 (23-25) | 1.23 (1.15-1.32) | 1.48 (1.45-1.59) | 16.3 |
| 16, 50%, 0.1 | 15.7 (14.4-17.0) | 0.57 (0.57-0.61) | 0.72 (0.71-0.74) | 21.7 |

| Engine | Commit | Settings |
|---|---|---|
| [ROSS](https://github.com/ROSS-org/ROSS) | dc3a6a0 | Open MPI; batch 256; GVT interval 4 with 1 event, 16 with 16. To build without the tie-breaker, GVT hooks that PHOLD does not use were removed. |

## Loading a plant

Server, idle, three runs. *Load* is `twinwarp simulate plant.json --duration 0s`: it parses and
validates the file, builds every initial state, and prints the digest and KPIs.

| Objects, LPs | File | `generate` | Load | Peak memory of the load |
|---|---|---|---|---|
| 60,000, 400 | 20 MB | 0.61 s (0.40-0.65) | 0.98 s (0.59-1.30) | 0.19 GB |
| 250,000, 1,667 | 83 MB | 1.7 s (1.5-2.0) | 3.6 s (2.3-5.3) | 0.74 GB |
| 750,000, 5,000 | 251 MB | 4.0 s (3.5-6.2) | 8.6 s (8.5-13.7) | 2.1 GB |

## Side results of release 37eeff9

One client could not overload 80 machines. They committed all of its 3,000,000 readings/s for 60 s in one epoch, with at most 361 MiB
on a sampled node; one run. It listed 46 lost sources, probably those of a feed that had been killed just before.

Near 0c4f3b3, a what-if of one serial line once took 6.6 s on 16 fixed workers.

Queries: In two runs of an earlier build on 80 machines, the medians of the map, summaries, traces and KPIs were 17 to 53 ms.

## The main job and ingest, from release 37eeff9 to 747e667b

Commit faa0b79. Three runs of 45 s for each row, which began 5 s after the feed. The rows alternated, each run on a
new cluster. A client reads `GET /v1/commit` every 10 ms.

| Run | Lag p50, ms | Lag p99, ms | Refused | Acknowledgement p99, ms | What-if wait p50, s | p95, s |
|---|---|---|---|---|---|---|
| 80 machines, 20 planners | 167 (165-170) | 211 (196-242) | 0.13% | 33 (33-35) | 2.2 (2.2-2.5) | 2.7 (2.6-3.3) |
| The same, coupled plant | 166 (166-166) | 201 (196-209) | 0.14% | 32 (31-32) | 5.4 (4.5-5.4) | 8.2 (5.9-9.9) |
| Target | | 250 | 0.2% | 20 | | 5 |

Every run meets the lag target and misses that of acknowledgements. The coupled plant misses that of the wait. A run has 16
what-ifs, so their p95 is the longest wait, and unfinished ones count with their wait so far.

The gateways' flush interval and allowance account for 145 ms of the lag. The cluster's *own share* in the first row is therefore
22 ms at p50 and 66 ms (51-97) at p99. [A round of only packets and syncs](release-comparison.md#with-grants) has a lag of
36 and 188 ms on the same machines, so the targets of 1.6 and 1.25 times that are met.

No what-if failed, and `verify` agreed on the last 2 s of each run. In two runs a slow machine was relieved; in the one with the
highest p99 it was the coordinator. The current code has no longer run of this benchmark.

```sh
bench/main_job.py --duration 45 --planners 20 --solo-what-ifs 0 --verify-seconds 2
```

| Cluster, with 20 planners | Runs | Lag p99, ms | Release 7ffd00f | Target |
|---|---|---|---|---|
| 24 nodes on an idle server, with stalls and churn, at a16907fb | Three of 60 s, with three seeds | 313 (278-341) | 1,378 (1,330-1,409), with one seed | 250, missed |
| The same without stalls and churn | Three of 15 s | 169 (168-174) | Not measured | 200 |
| 80 machines with 5 to 8% steal time, with stalls and churn, at 747e667b | One of 150 s | 611 | 2,082 | 250, missed |
| The same without injected stalls and churn | One of 150 s | 367 | 448 | 200, missed |

On those 80 machines with stalls and churn, the planners' p95 wait was 65 s, against 13 s for 7ffd00f. The journal has [all runs](tail-tolerance-machines.md).

No planners. The target is a lag p99 of 500 ms. The runs on five machines used one set, with the forecast on;
0.09% were refused. While one machine lost 13 to 20% of its time to its host, [both loads missed the target](heavy-ingest.md#result).

| Machines | Plant | Readings/s | Runs | Lag p50, ms | Lag p99, ms |
|---|---|---|---|---|---|
| 5 | Reference | 300,000 | Three of 32 s | 234 (230-241) | 341 (329-394) |
| 5 | Reference | 300,000, with 80% on 12 sensors | Three of 32 s | 231 (227-244) | 332 (299-409) |
| 80 | Large | 1,000,000 | One of 600 s | 273 | 1,104 |
| 80 | Large | 1,500,000, which has no target | One of 60 s, before d49a1b0 | 315 | 912 |

At 747e667b, the large plant on 160 machines with 5 to 7% steal time had a lag p50 of 833 ms and a p99 of 2,691, against 413 and 840 for release 7ffd00f. These are
single runs of 60 s, in which the feed's own delay had a p99 of 1,405 and 345 ms.

The table's runs had three copies of the log. Five take [29% more CPU time](quorum-log.md#cpu-time) for a reading, in one run of five local nodes at 300,000 readings/s on a busy machine.

At 1,000,000 readings/s (commit faa0b79), 0.07% were refused and the largest node used 1,192 MiB. The p95 was 473 ms, but the p99 misses the
target: four nodes were [relieved as slow](slow-nodes.md#machines-that-stall), with a stall of about 0.7 s each.

## What-ifs before settling

80 machines under the feed. Times are from the request to the result, for an 8 h horizon, which has 87 million events.

| Case | Reference plant | Target | Coupled plant | Target |
|---|---|---|---|---|
| One run from the commit point with an area stop; three runs | 2.06 s (2.03-2.18) | 2 s, missed | 4.3 s (4.2-4.4) | 5 s |
| The same on 64 and 42 workers, the best fixed numbers tried | 2.06 s (1.82-4.42) | Default within 10% | 4.1 s (3.8-4.3) | Default within 10% |
| Lag p99 during the default runs, and between runs | 203, 187 ms | | 182, 184 ms | |
| 30 paired replications, no cached baselines | 18.6 s (16.3-19.1) | 8 s, missed | 53 s; 45 s | 20 s, missed |
| Their first estimate | 9.2 s (6.8-11.9) | One run | 23 s; 14 s | One run |
| The same, repeated | 2.8 s (1.2-3.9) | 8 s | 42 s; 15 s | 20 s, met once |
| Shift change: median, worst | 28, 38 s; 32, 41 s | 30 s, missed | 84, 121 s | 100 s, missed |
| Five single runs during it | 3.5 to 6.2 s; 3.7 to 4.3 s | 5 s, met once | 7.7 to 9.3 s | 10 s |
| Lag p99 during it, and just before | 258, 220 ms; 231, 216 ms | +10%, met once | 232, 243 ms | +10% |

In a *shift change*, 20 planners each ask for 30 paired replications within 30 s; here it followed the requests above.
A semicolon separates runs. The figures precede the current [scheduling](replication-scheduling.md#decisions) and [`precision`](../docs/what-if.md#precision), which `--cases precise` times.

| Commit of | Reference plant | Coupled plant |
|---|---|---|
| Replications, one run each | 42d0c52, e99eb6d and cd3ffe4 | e99eb6d, with expired baselines, and cd3ffe4 |
| Shift changes and their lag | 42d0c52 and e99eb6d | b7ac1ff |
| Single runs | 37eeff9 | e99eb6d |

```sh
bench/single_run.py --workers 0 36 64    # the first three rows; 0 42 for the coupled plant
bench/what_if.py --cases replicated replicated shift-change --repeats 5
```

## The main job, ingest and what-ifs before takeovers

Commit 2d9dde0c and release 7ffd00f took turns, three runs each, on 80 machines with 20 planners. Each run had a new cluster, and a client read `GET /v1/commit` every 10 ms.
The median machine lost 2 to 6% of its time to its host, the worst 30 to 56%, and the client up to 22%. Each pair of rows has its own set.

| Injected | Build | Lag p50, ms | Lag p99, ms | Highest lag, ms | Refused | What-if wait p50, s | p95, s |
|---|---|---|---|---|---|---|---|
| [Stalls and churn](../docs/performance.md#noisy-machines-and-churn); runs of 100 s | 2d9dde0c | 190 (180-195) | 500 (475-607) | 850; 3,177; 1,003 | 0.14% | 6.8 (5.0-8.3) | 21 (11-25) |
| | 7ffd00f | 278 (246-288) | 1,582 (1,517-1,645) | 1,965; 2,109; 2,145 | 0.07% | 5.7 (4.0-6.4) | 18 (14-19) |
| Nothing; runs of 40 s | 2d9dde0c | 175 (171-176) | 339 (283-467) | 440; 364; 784 | 0.15% | 3.0 (2.9-4.1) | 10 (8-14) |
| | 7ffd00f | 174 (173-176) | 379 (300-393) | 374; 637; 592 | 0.11% | 2.7 (1.8-3.6) | 3.0 (2.7-12.4) |

| Machines | Plant; readings/s | Build | Runs | Lag p50, ms | Lag p99, ms | A node's share of its core |
|---|---|---|---|---|---|---|
| 5 | Reference; 300,000 | 2d9dde0c | Three of 40 s | 2,172 (455-2,841) | 3,684 (1,039-5,908) | 53 to 56% |
| 5 | The same, alternately | 7ffd00f | Three of 40 s | 221 (207-231) | 450 (261-586) | 41 to 42% |

Commit 23498030, on the two sets of 80 machines of those runs, under the feed and without injected faults. Times are from the request to the result, for an 8 h horizon
of the reference plant. In a *shift change*, 20 planners each ask for 30 paired replications within 30 s. Each case ran once, on a new cluster, and **misses its target**.

| Case | Median | Worst | Target |
|---|---|---|---|
| One what-if, five times | 4.1 s | 5.1 s | 1.5 s |
| Shift change: first interval | 9.3 s | 44 s | 5 s |
| The same with [`precision`](../docs/what-if.md#precision), until it is within 3 jobs | 23 s | 114 s | 12 s |
| The same without, for all 30 pairs | 98 s | 142 s | 20 s |

The last row's runs took 3,690 s of CPU time, and were preempted or paused for another 3,500 s. The lag p99 was 354 ms during it, and 317 ms before.
Release 7ffd00f was not run on these sets. On quieter ones, [earlier builds](#what-ifs-before-settling) took 38 to 41 s for that row, and 121 s on the coupled plant.
