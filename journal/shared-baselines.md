# Sharing baselines among planners

**Problem.** At a shift change, 20 planners each ask for 30 paired replications within 30 s. That was 1,200 full runs,
and a similar burst was unfinished after 195 s. Half of them were unchanged runs that differed only in a fork time some
seconds apart. A [differential run](differential-simulation.md) needs a recorded baseline with the same fork time and seed.

All figures are from 80 one-core machines, of which 68 run what-ifs, with the feed and 8 h: `bench/what_if.py`. Each is
one run, and the versions did not alternate. Between runs, the lag p99 in the pauses ranged from 210 to 364 ms, and the median
recording from 19 to 43 s. Only large differences therefore mean anything.

## Design

- **The scheduler has a directory, and nodes have caches.** Each result lists its node's cache. A run that misses its
  baseline simulates everything, so an outdated directory costs only time, and none of it is stored.
- **Any recent fork time can be shared.** A request takes the one with the most of its seeds. The choice reserves the
  entries, because simultaneous requests would otherwise all choose before any was submitted. It is a call of its own,
  so that a repeated submission cannot store two fork times under one id.
- **`after` is rewritten.** A separate offset field would have broken the promise that `at`, `horizon`, `changes` and `seed`
  determine the outcome.
- **Live changes are found in the history**, not announced by their route: any source may send a parameter reading, and an
  announcement can be lost. A fault is new if it is reported now and was not at the fork time.
- **The forecast is no member of the ensemble**, although we planned that. Recording needs one node, whose memory holds a
  checkpoint only every 105 minutes, where [reads took seconds](rolling-forecast.md). We did not build that variant.
- **A single run suspends replications** on up to a third of the nodes. Its fair share at a shift change is three nodes.

## Results, reference plant

| Seconds | Target | A: 63fdc86 | B: f282484 | C: 6a9481b |
|---|---|---|---|---|
| 30 pairs, nothing cached | 8 | 32 | 51, 48 | 35 |
| Its first estimate | | 30 | 13, 12 | 18 |
| 30 pairs, baselines cached | 8 | 21; 41 if partly cached and never copied | 11 | 14, 11 |
| Its first estimate | | 5.7 | 0.5 | 1.8, 0.5 |
| Shift change, median and maximum | 30 | 33, 61 | 76, 122 | 45, 66 |
| Its first estimates, median | | 30 | 35 | 5.4 |
| Single runs during it | 5 | 3.6-6.8 | 5.0-7.4 | 3.7-6.8 |
| Lag p99 during it, and in the pause before, in ms | +10% | 229, 231 | 276, 316 | 248, 210 |

Before this work, 30 pairs took 43 s. The shift changes of A and C came 8 to 10 s after a request with the same seeds; in B,
30 recordings were still running. Every speed target of this table is missed.

**A** has sharing, copies and suspension. We have no separate figures for the last two: the shift change without copies
was still running when we stopped it.

**Wrong guess 1: aggregate in the order of the seeds.** All 20 requests need the node with the first baseline, so 11 of them
showed nothing until they were done. A second aggregator now takes replications as they come, and the ordered one
makes the final result reproducible. The median first estimate fell from 30 s (A) to 5.4 s (C).

**Stragglers.** On 15 machines, 6 pairs had a first result after 9 s and the last after 60 s. Since B, a run whose remaining time exceeds
the median duration of its kind restarts on an idle node. The cached case fell from 21 s to 11-14 s, but the stations differ,
and the median differential run took 0.6, 2.9 or 9.7 s depending on the station.

**Wrong guess 2 (B): spend spare nodes on the first replication.** It ran on 34 nodes and still took 12 s. The others
waited for their recordings, 28 s, and then ran differentially for up to 16 s. C runs them in full beside the recordings.

## Results, coupled plant

| Commit b7ac1ff | Target, s | Seconds | Lag p99, and in the pause before, ms |
|---|---|---|---|
| Five single runs with an area stop, alone | 5 | 3.9-4.4 | 195, 210 |
| 30 pairs, nothing cached | 20 | 81; first estimate 25 | 221, 232 |
| 30 pairs, 8 s after those | 20 | 50; first estimate 0.8 | 269, 196 |
| Shift change | 100 | Median 84, maximum 121; 14 of 20 within the target | 232, 243 |
| Five single runs during it | 10 | 7.4-21.9 | |

Three of those single runs got only 6 or 12 workers. We have not traced that, nor the 56 s from the first estimate to the end of
the uncached request.

## Why the targets are missed

The scheduler logged the wall time of each run in B's shift change.

| Runs | Count | Median, s | Sum, s |
|---|---|---|---|
| Recordings | 30 | 43 | 1,284 |
| Full runs beside them | 40 | 35 | 1,260 |
| One station, on a node with the baseline | 371 | 2.8 | 1,550 |
| One station, after a copy | 82 | 6.4 | 620 |
| An area | 112 | 15 | 1,831 |

That is 96 s of 68 nodes, of the 123 s that it lasted, so scheduling leaves little. A recording needs 11 s of CPU time on an otherwise idle machine. On 15
machines with the feed, `top` gave the what-if thread 21 to 55% of its core, at a [duty](what-if-duty.md) of 60 to 86%, with
9 to 58% idle. [The cause](what-if-duty.md#why-a-thread-got-less-than-its-duty) and [the next changes](replication-scheduling.md) came later. Even with whole cores, the measured CPU times add up to
2,700 s, or 40 s of 68 nodes.

## The ensemble

Only cached baselines can approach 8 s, but keeping 30 fresh occupies 15 to 23 of the 68 threads.

**Wrong guess 3: suspension makes that harmless.** With the ensemble renewing, `bench/main_job.py` had a median wait of 3.8 s (B)
and 2.9 s (C), a p95 of 5.9 and 5.1 s, and a lag p99 of 282 and 250 ms. Without one, on other machines, these were 2.3 s, 3.0 s and
about 190 ms. At first any request with the default seed kept 30 baselines fresh for 15 minutes. Now it keeps only its own
number, for 3 minutes, and each request that cannot use them defers the renewal by 10 s. The price is that the first planner after a pause
waits for the recordings. The main job has not been measured after a replicated request since these changes.
