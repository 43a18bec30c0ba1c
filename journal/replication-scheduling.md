# Where the time of replications goes

**Problem.** With [shared baselines](shared-baselines.md), 30 pairs took 35 s uncached and 11 to 14 s cached, and a shift change up to
66 s. A run took 9 to 11 CPU seconds on an idle machine and there were 68 workers, so we took most of the wait for overhead.

Figures are from 80 one-core machines with the feed and 8 h, one run each of `bench/what_if.py`. Versions did not alternate, and the
engine became faster between them, so only the *parts* of a wait compare. With `SPDLOG_LEVEL=debug`, the scheduler logs
each run's start-up and total time. The benchmark sums the time that all what-if threads ran, were preempted and paused.

## The account

**Wrong guess 1.** An uncached request has almost no overhead. Its 60 runs start at once, and the wait is the slowest one.

| 30 uncached pairs, seconds | 351ce0f | e99eb6d | Coupled, e99eb6d |
|---|---|---|---|
| From a run's start to its first progress | 1.9 | 1.0 | 1.3 |
| Median recording: the thread runs | 13.5 | 8.6 | 20 |
| is preempted by the twin | 2.7 | 1.7 | 3.8 |
| pauses for [the quota](what-if-duty.md#why-a-thread-got-less-than-its-duty) | 4.5 | 1.8 | 3.4 |
| From the median to the slowest machine | 10.9 | 2.9 | 24 |
| Submission, aggregation and the client's poll | 1.2 | 0.2 | 0.4 |
| Total | 34.8 | 16.3 | 53 |

The three parts of a recording are its wall time, divided as the time of all threads was. Machines that share a host slow each other. A full
run took 3.4 s on the fastest machine and 11.7 s on the median one; of the coupled plant, 7.7 s, 30 s, and 52 s on the slowest.
The roofline is 60 runs of 8.6 CPU seconds on 68 threads with 70% of a core, or 10.8 s. So only cached baselines can meet 8 s.

A cached request, in contrast, was mostly overhead. One took 28.5 s for runs of about 3 s:

| Cause | Cost | Change |
|---|---|---|
| The ensemble recorded on the fastest nodes, which held the previous baselines. Every run first copied its baseline. | 3 s | A baseline that a request could share keeps recordings and the forecast off its node. |
| A run that was still copying had no progress, so it restarted under Time Warp on 3, then on 6 nodes. | 16 s | A slow run continues, and gets a *backup* only if that is predicted to end sooner. |

Since 42d0c52 they took 3.9, 1.2 and 2.8 s. The slowest run accounts for all but 0.3 to 0.6 s of that.

| Thread-seconds of a shift change | 42d0c52 | e99eb6d |
|---|---|---|
| Four area stops | 1,920 | 1,470 |
| Sixteen station stops | 1,260 | 1,050 |
| Recordings | 460 | 560 |
| Five single runs | 440 | 230 |
| Sum, divided by 68 | 60 s | 49 s |
| From the first request to the last result | 64 s | 58 s |

Suspended runs count twice here. A shift change is thus limited by capacity: the last request comes at 30 s, and the work lasts for about 60.
An area request that selects a new fault must start afresh, which adds 30 recordings. On these machines a differential area stop
took 7 to 11 s, against 11 to 13 s for a full run.

## Decisions

**Turns.** Equal shares make all requests end last, and the target is the longest wait, which first-come-first-served minimizes.
Each scenario keeps one thread for its first estimate. A turn ends after one run for each thread, so 200 replications cannot block others.
In a simulated cluster, the second of five equal requests ended at 96% of the last one's time with equal shares, and ends before 70% now.

**A copy is no part of a run.** A run that was bound to a copy waited 3.5 s to compute for 0.6 s. Now the directory copies
a baseline when the expected wait for it exceeds a copy's duration, and runs take whichever node is free first.

**Wrong guess 2 (e99eb6d): copy only to idle nodes**, since 65 copies had cost about 5% of a shift change. But area stops kept the other
38 nodes busy, and all station stops then ended in a chain on the slowest node with a baseline, after 35 to 41 s.

**Wrong guess 3 (b321ca2): copy to any node with a much shorter backlog.** That made 152 copies, and seven baselines were recorded again. We presume that nodes with
two awaited baselines evicted one when a second run started. We stopped that shift change after 59 s, with five requests unfinished after up to 45 s.
A target may now be busy, but must have no awaited baseline. That rule has not been measured.

A copy takes 4 to 5 s, with pauses of a quarter of that time. During 23 copies, the highest lag of 2 s was 194 to 211 ms, as without them.

**Forks are relayed** over a binary tree of the nodes that need them, page by page, and cached for a minute.

| 60 nodes load one fork | Each reads from all 80 | Relay | Cached |
|---|---|---|---|
| Until the first progress, s | 1.9 | 1.0 | 0.5 |
| Added CPU seconds of all protocol threads | 10.6 | About 1 | |

We expected the bytes to matter, but both ways move the same number. A second all-to-all load, by 30 nodes, added only about 1.5 CPU seconds. So the cost was presumably
the TLS handshakes of 4,000 new connections.

**Preemption spares awaited recordings.** In an uncached, coupled shift change, five single runs in a row each took the fastest nodes.
Those ran the recordings, which took 51 s instead of 32 s while all 20 planners waited. The forecast now also avoids single runs: one that started together with it took 18 s instead of 4 s.

**Backups start early, and gain little.** A recording is compared with the projected durations of the others, so a backup
starts after 2 s. Of 23 such backups, about three won: the spare nodes are the ones believed slowest, and a node's durations 40 s apart correlated by only 0.4 to 0.6.
They remain as a guard against a very slow node. A differential backup of a full run, once its recording is done, won 14 of 27 times on the coupled plant and once in 14 on the reference plant.

**The scheduler's own node.** Its ticks came up to 112 ms late, with lags of 292 to 521 ms. Each poll had copied the whole record, and each request all
shared results. A job now also waits eight times as long as an aggregation took, which is 10 to 160 ms, before its next. In three later shift changes that node had one such delay.

**The ensemble still follows demand.** 68 busy nodes left the lag p99 unchanged (186 ms, and 186 ms before), which argues for keeping baselines at all times.
But that would occupy 10 of 68 threads for the reference plant and 21 for the coupled one, and busy machines slow single runs on their neighbors. Each request instead extends the renewals by 3 minutes, up to 30.
While someone reads the forecast, its replications are recorded too, which costs 15% more than running them.
For the coupled plant the ensemble hardly helps on these machines: the last recording ends after 42 to 53 s, and at 60 s the baselines are too old.

**Five nodes.** A recording waits rather than evict a baseline for which a run waits. `SmallCacheTest` passes without this rule, since turns of
five runs keep equal requests in step. We have not measured it on five machines.

## First replications first

At a shift change, a planner waited up to 38 s for any interval: a scenario kept one thread until its turn, and from the 17th on none started.
Figures here are virtual times of `scenario_scheduling_test.cc`, in which every task takes equally long. Each test depends on one of the changes.

| Change | Case | Before | After |
|---|---|---|---|
| The first five replications precede all later ones; 32 scenarios may start | 20 planners ask for 30 pairs on 15 nodes: until all have five | 21.6 s | 5.7 s |
| | Until all have 30 | 28.1 s | 28.2 s |
| Runs outlive their scheduler | A run of 9.3 s loses its scheduler after a third | 12.5 s | 9.6 s |
| | A Time Warp run of 22.8 s; its two seeds differ | 27.6 s | 20.1 s |
| A stall counts as slowness | Five pairs of 30 ms, and one node's thread never runs | 30.1 s | 1.1 s |

**Which run may suspend which.** A request with a `precision` needs particular seeds, and so particular nodes. There are now three
priorities: single runs and the forecast, the first replications of a narrow change, and the rest. An area stop first got no such priority; it [has it now](shift-change.md). It would keep
a baseline's node for five times as long as a station stop and save only 30%, so its first replications take any idle node instead.
A station stop does the same once its expected wait exceeds what the baseline saves.

**Eight warm baselines.** The earlier decision against a permanent ensemble was about 30. Eight of the reference plant cost 1.5 threads of 68, and
a precision of 3 jobs needed 7 replications on average. Every such request needs the same ones, so 16 station stops in 30 s would keep each of their
nodes 80% busy. While requests arrive, they therefore get a second copy and are renewed ahead of the scenarios' runs. These shares are estimates.

**Outliving a scheduler.** A new scheduler could poll the old run ID, but a result is delivered once, and two schedulers may exist briefly.
It could take the run over, but two would then take it from each other. Instead it starts a new run, which waits for the old one on the same node and reads
its result from the cache. If the old one fails, the new one computes. The first version followed a run's backup, which had started later, so the inventory has the progress.

**Wrong guess 4: back up every stalled run.** With stalled Time Warp runs included, a run that kills its nodes spread to the coordinator, and its scenario failed
after 32 lost schedulers instead of backing off. Only runs on one node get such a backup.

**One interface.** The dispatcher named six kinds of runs in a fixed sequence. Each is now a `RunProducer`, which is offered the idle nodes in five stages.
We had planned a producer that returns its next run for the dispatcher to place. But placement is what differs among them: the node of a baseline, the fastest nodes, or all.
