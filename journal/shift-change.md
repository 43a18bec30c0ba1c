# Where a shift change lost its time

**Problem.** After [first replications first](replication-scheduling.md#first-replications-first), 80 noisy machines took 142 s for a shift change, and 7ffd00f had
taken 38 s on quieter ones. We did not know how much of that was the machines.

## The account

On a quieter set (commit 3ad84b9a, the scheduler's log at `SPDLOG_LEVEL=debug`), the median was 49 s and the worst 63 s. What-if threads ran for 2,621 s, were preempted for 915 s and paused for 670 s.
That is 62 s of all 68 threads, so **the wait is the work**, and the 142 s were 7,190 such seconds on slower machines.

A loaded server cannot time threads of idle priority. So a throwaway build of the [simulator](fault-simulator.md) ran the real scheduler, hosts and caches on 80 nodes in virtual time, and replaced only the engines by their
measured costs: 6.3 s for a full run, 8.1 for a recording, 1.0 for a station stop, 5.5 for an area stop and 17 under Time Warp. Nodes were 2.2 times slower than that, lognormally with a sigma of 0.25.
It gave a median of 46 to 60 s and a worst wait of 62 to 72 s, and the same pattern in the log. It was not fitted to that run.

| Thread-seconds, one run of the model | Needed | 3ad84b9a |
|---|---|---|
| 30 recordings | 430 | 424 |
| 120 area stops, 480 station stops | 2,500 | 3,363, of which 1,123 for 64 full runs |
| Five single runs and the forecast, with their waits | 490 | 490 |
| Backups under Time Warp | | 137 |

| Suspect | Finding |
|---|---|
| Station stops that run in full | **The main loss.** The first requests started one beside each recording, to gain 2 s. Suspended by later first replications, these took 20 to 30 s. In the end, more did so because their baseline's node was busy. |
| Copies | **The second.** 110 of them, since a queue of 5 s sufficed, even if every other node had a longer one. Each takes both nodes' time at the twin's priority. On the machines, copies onto nodes that were recording cancelled those recordings for memory. |
| Two fork times | Warm baselines are 15 to 55 s old at the first request, so in over half of all shift changes they expire. That costs 30 more recordings, or 12%. 7ffd00f started cold, and had one. Kept: the alternative is a first interval of 15 s instead of 2 s. |
| A new fault in a stopped area | A wrong guess. It also costs 30 recordings, but an area has 92 fault sensors, and about one request in 20 finds a new fault. |
| Settling | None: an early stop gets no extension. |
| Epochs, failed attempts | None in that run. |
| Pauses for the [duty](what-if-duty.md) | 16% of the threads' time. Kept. |
| Loading a fork | 0.5 to 1.3 s for a recording or a full run, and none for a differential one. |

## The rules

Seconds in the model: the mean and range of four shift changes, which began 10 to 45 s after the cluster's start. All builds have the same costs, although a station stop took 7ffd00f 1.3 times as long.
The last six rows each switch one rule off in commit 994ef9d1.

| Build | Worst first interval: station | Area | All pairs: median | Worst | Thread-seconds | Copies |
|---|---|---|---|---|---|---|
| 7ffd00f | 20.6 | 32 | 39 | 51 (48-56) | 4,070 | 70 |
| 3ad84b9a | 5.3 | 26 | 53 | 66 (62-72) | 4,530 | 110 |
| 994ef9d1 | 4.7 | 19 | 40 | 55 (49-62) | 3,790 | 51 |
| Without: a short run never overtakes its recording | 4.6 | 18 | 44 | 64 (57-69) | 4,140 | 44 |
| Without: a copy needs a queue longer than the cluster's mean | 4.9 | 20 | 46 | 62 (55-68) | 4,100 | 84 |
| Without: the first five long runs suspend later replications | 4.7 | 24 | 44 | 56 (51-60) | 3,790 | 51 |
| Without: an urgent run prefers nodes on which it suspends least | 4.7 | 17 | 45 | 53 (47-59) | 3,800 | 51 |
| Without: long runs leave the baselines' nodes to short ones (**chosen**) | 4.7 | 17 | 43 | 52 (45-62) | 3,780 | 57 |
| Without: a faster backup replaces a slow one (**chosen**) | 4.7 | 19 | 40 | 55 (49-62) | 3,800 | 51 |

**Wrong guess.** We took area stops on the baselines' nodes for the cause, and first kept them off those. That only moves the wait to the area stops, which end last anyway. It and the replacement
of backups were removed. The preference of urgent runs stays for another case: on the machines, two single runs that shared nodes with recordings took 2.5 and 3.0 s, and the next three 1.7 to 2.1 s.

A run is *short* if it changes at most 20 objects, or if its scenario's differential runs take under 0.4 of a full one. The second condition is for plants such as one serial line, where an area stop takes 2%.

**Not built.** An area stop's first interval takes one run, 12 to 18 s. Time Warp for its first two replications would about halve that, and add 10% to the work of a shift change.

## One what-if

Side by side on 80 machines, five single runs on a new cluster took 2.1 to 3.1 s with 977c8e04, and 1.8 to 2.0 s with 7ffd00f. They had 45 to 49 workers instead of 56 to 60, and all threads ran for 164 s instead of 121.
The eight warm baselines were being recorded meanwhile, so the calibration had measured only 45 nodes, and the runs avoided the others. We take that for the price of warm baselines, but did not measure without them.

## The planners' p95

The main job's p95 was 8 to 14 s against 2.7 to 12.4 s for 7ffd00f. It is the worst of 14 requests on a new cluster. With slower nodes, recorded stalls and requests from the fourth second on, the model gave both
builds 7.8 to 11.7 and 9.0 to 12.9 s in three runs each. Those were among the first three requests, which run before any node's speed is known, and later ones took 4 to 5 s. We found no difference between the builds. The logs
of the machines' runs were not kept, so this cause is **inferred, not confirmed**.
