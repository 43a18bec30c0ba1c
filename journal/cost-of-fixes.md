# What the fixes of version 4 cost

Each file in [bugs/](bugs) names the round trips, state and availability that its fix costs. Most were
not timed alone. This is their sum on the main job: 37eeff9 against 81adfe2, alternately, on an idle server with 32 AMD EPYC
cores. 81adfe2 has the fixes to the protocol, storage, holds, tracking and estimates, but not those to KPIs, files and body queries.

```sh
PYTHONPATH=tests:python python3 bench/main_job.py --nodes 24 --pin --objects 60000 --lps 400 \
  --rate 30000 --duration 25 --warm-up 8 --planners 20 --solo-what-ifs 1
```

| Three runs | 37eeff9 | 81adfe2 |
|---|---|---|
| Commit lag p99, ms | 171, 174, 171 | 171, 173, 171 |
| Acknowledgement p99, ms | 4.9, 8.0, 7.6 | 4.2, 7.1, 7.0 |
| Refused, of about 1,060,000 readings | 1,559, 1,494, 1,472 | 1,604, 1,533, 1,520 |
| Median wait for an 8 h what-if, s | 1.76, 1.91, 1.85 | 1.86, 1.86, 1.86 |
| Largest node at the end, MiB | 261, 257, 259 | 259, 255, 252 |
| Storage growth of a node, kB/s | 242, 242, 250 | 214, 218, 223 |
| CPU time of the whole run, s | 423, 427, 435 | 427, 434, 433 |

The ranges overlap in every row but storage, where states are now deltas. Every run passed `verify`.
Overload was not measured. The [large plant](large-plant-cost.md) has its own entry.

The same command with a9e819a, which has the later fixes too:

| Three runs | 37eeff9 | a9e819a |
|---|---|---|
| Commit lag p99, ms | 167, 165, 165 | 167, 165, 169 |
| Refused, of about 1,060,000 readings | 1,563, 1,585, 1,585 | 1,576, 1,518, 1,539 |
| Median wait for an 8 h what-if, s | 1.86, 1.86, 1.86 | 1.91, 1.96, 1.90 |
| Largest node at the end, MiB | 259, 273, 260 | 297, 266, 265 |
| Storage growth of a node, kB/s | 241, 248, 247 | 226, 223, 219 |
| CPU time of the whole run, s | 445, 434, 410 | 457, 445, 431 |

CPU time and the wait for a what-if are 2 to 5% higher in each pair. Every run passed `verify`.

## Failover

37eeff9 against e324035, alternately, on the same kind of server. Each run has three trials of each fault on two nodes.

```sh
PYTHONPATH=tests:python python3 bench/failures.py two-nodes --nodes 24 --pin --rate 30000 --planners 20 --trials 9
```

| Three runs | 37eeff9 | e324035 |
|---|---|---|
| Median stall of a run, ms | 365, 330, 365 | 355, 393, 374 |
| Killed: median and worst of nine, ms | 140, 247 | 176, 317 |
| Paused | 365, 397 | 393, 445 |
| Cut off | 470, 912 | 452, 630 |
| Median stall at the rejoin, ms | 104, 107, 92 | 107, 134, 103 |
| Highest lag, s | 1.08, 0.71, 1.01 | 0.85, 1.07, 0.87 |
| CPU time of the whole run, s | 757, 756, 729 | 774, 778, 798 |

A failover after a kill or a pause takes about 30 ms longer, which is less than the spread of the trials. CPU time is 3% higher;
it includes the checker, which has more checks. No run violated a promise.

## Since 436a7b59

The fixes up to a38c192c were [compared with 436a7b59 on machines](where-the-time-goes.md#the-main-job-at-a38c192c). On 80, one run each with stalls and churn had a lag p99 of 1,327 against 944 ms, and a median what-if wait
of 7.0 against 5.8 s. The nodes' CPU shares were equal, and two runs of one build differ by over 200 ms, so that shows no cost of the fixes and rules out none. Both builds fell behind on five machines.
[With the later changes for speed](where-the-time-goes.md#after-the-changes), the p99 is lower than that of 436a7b59, and the planners' p95 is longer.

Later, 9356d4cb and fc72b958 [took turns with it again](where-the-time-goes.md#with-all-fixes). Cells are the median and range of four runs, or single runs.

| 80 machines with 20 planners | 436a7b59 | With the fixes |
|---|---|---|
| Stalls and churn: lag p99, ms | 1,263 (837-1,471) | 424 (392-453) |
| Refused | 0.12 to 0.14% | 0.145 to 0.149% |
| What-if wait p50, s | 6.0 (5.3-6.2) | 6.2 (5.4-6.5) |
| p95, s | 13.4 (12.2-14.7) | 13.9 (13.0-16.0) |
| The median machine is idle | 50 to 56% | 48 to 51% |
| Its time for sending and receiving | 18 to 20% | 22% |
| Largest node at the end, MiB | 483 to 529 | 402 to 489 |
| Storage growth of a node, kB/s | 35 to 39 | 33 to 35 |
| No fault: lag p99, ms | 240 | 237 |
| What-if wait p50, s | 2.3 | 2.7 |

Two costs are outside the ranges: 2 to 4% of each core for the network, and a slightly higher refused share, which is expected when the commit point is less often late. The median wait is longer in four of five pairs, by 0.3 to 1.1 s.
On five machines at 300,000 readings/s the p99 fell from 3,851 to 716 ms, against 417 for 7ffd00f.
