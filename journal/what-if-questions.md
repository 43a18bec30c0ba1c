# Answering the question that a planner asked

**Problem.** A what-if reported means from now until now plus a horizon. "Will 06:00-14:00 make 455?" had no answer at
04:40. A stop in the last hour cost nothing, so the latest maintenance window always won. `460 +/- 3` was read as the
shift's range. Alternatives needed one request each. An unknown, a shipped and a future body all had probability 0.

## The window

The stored horizon remains the whole simulated time, so the scheduler, the baselines and the limits need no second
length. A request adds only the window's start and the length of the extension. Clock times are resolved at submission,
so posting a stored request again reproduces its result on any day.

KPI counters are cumulative. A window that has begun therefore needs one sample of committed history, which is stored in
the request. We refuse such a window across a version switch, where counters are not comparable.

| Where the samples of a window lie | Result |
|---|---|
| On the baselines' grid, which starts at the fork | The window is wrong by up to 15 minutes |
| That grid, plus the window's ends | The series has odd times, and a differential run must leave its baseline at the first extra sample |
| A grid from the window's start (chosen) | Exact, with round times. Such requests use full runs, about 1.3 times the CPU time of a recording and a differential run, by arithmetic. |

Baselines that sample at round clock times would serve windows too. We did not build that.

## The extension

| Source of the lead time | Why not, or why |
|---|---|
| Little's law on committed history | A query of the whole plant for each request, and no value on a new cluster or after a weekend |
| Run until the paired difference is steady | Replications would have different lengths, and could not share baselines |
| The shortest path to a sink from the farthest object, with half-full buffers (chosen) | Depends only on the plant file |

On `examples/body-and-paint.json`, a 30-minute stop of framing at hour 7 of 8 gets an extension of 1 h 45 min; the simulated
lead time is 1 h 40 min. It costs 0 jobs in the window and 21 +/- 4 beyond. A test checks that against a run of 16 h.
The lead time counts working time, or a stop on Friday would end its extension on Saturday. Only requests with a baseline
are extended, since others have no cost to report. The main job's what-ifs therefore simulate no more than before.

A shared baseline does not know a request's window. So each run reports its bottlenecks from the start to every sample.

## Percentiles

They are exact, from the replications' values of each total. Keeping the values of every interval of every area would take
12 MB for 30 replications of the reference plant, so series have only means. The rank is p (n + 1). With the usual
1 + p (n - 1), P10 to P90 of ten runs would cover a further run with probability 0.65 instead of 0.8.

Replicating the forecast of the reference plant 30 times takes several cores for good, and most clusters have no reader
at night. So a costly ensemble runs only while the forecast is read. The baselines that planners share could not serve as
that ensemble: their horizon and number follow the last request, and small plants have none.

## Comparisons

| Design | Result |
|---|---|
| One scenario for each alternative, and a group | No atomic submission or cancellation, and a baseline for each unless they are recorded |
| One scenario whose replication has a run for each alternative and one baseline (chosen) | The scheduler and the store are unchanged |

**Wrong guess.** We believed that the scheduler was generic in the number of runs of a replication. It took a replication
for complete when its first and last runs were. With three runs on five nodes the scheduler crashed. Every answer was
still right after the failover, and only the tests' search for crashes in the logs showed it.

## Watched bodies

The status is read from committed history at submission and stored. The dashboard had asked for it afterwards, which gave other
clients nothing and failed once that history had expired. A run cannot tell: a forecast keeps no directory.
