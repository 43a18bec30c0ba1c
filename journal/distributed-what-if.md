# How one what-if runs on many machines

The rule for the step that this entry describes was later replaced; see [round-pacing.md](round-pacing.md).

**Problem.** One 8 h run of the reference plant is 87 million events, 23 s on one machine under the live
feed. The target is 2 s on 80 one-core machines. The first version (tag `baseline`) was ordinary asynchronous
Time Warp: direct batches after every 2,000 events, GVT waves back to back over a tree, and a 4 minute window
above GVT. It took 3.9 s on 16 local nodes, and **17 to 20 s on 80 real machines**, where it also raised the live
p99 lag from 266 to 680 ms. A packet costs about 100 us of CPU there, in the kernel and in the tunnel, which the
idle priority of the scenario thread does not cover.

## Rehearsal in virtual time

To compare designs without machines, a throwaway program ran all workers on one thread. It charged each worker
1.8 times its measured CPU time, 270 us for each message sent or received, and 0.7 ms of latency. One run each, on a
busy server. Every run gave the same digest.

| Design | Workers | Peers | Messages for each worker | Undone | Time |
|---|---|---|---|---|---|
| Window of 480 s above GVT | 76 | 43 | 5,406 | 0.1% | 5.8 s |
| Paced by the neighbors' clocks, lead 240 s (commit b9c974f) | 76 | 43 | 6,721 | 0 | 6.8 s |
| The same, lead 480 s | 76 | 43 | 5,259 | 1.0% | 5.9 s |
| The same, lead 900 s | 76 | 43 | 3,415 | 6.2% | 4.7 s |
| Rounds over a 5 x 5 x 3 grid, step 240 s | 75 | 10 | 1,220 | 0 | 1.7 s |
| The same, step 480 s | 75 | 10 | 640 | 4.0% | 2.1 s |

**Wrong guess 1.** We expected about 10 neighbors for each worker, and so took the latency of GVT waves for the
problem and built pacing by neighbors' clocks. A worker had events for 43 of 75 others, so any direct scheme pays
43 messages a step. Routing batches over a grid needs 10, doubles the bytes, and carries the GVT reduction in the
same messages. It also bounds each node's peers whatever the plant.

## On 80 real machines, with the feed

The scheduler's seconds for single runs, mostly one run each. Repeats differ by 10 to 20%.

| Change | Workers | Time |
|---|---|---|
| Grid, step 240 s | 75 | 4.1-5.9 s |
| Steps of 360, 480 and 720 s | 75 | 3.9, 4.4, 4.9 s |
| Step 240 s | 36, 24, 16, 8 | 5.3, 7.3, 9.0, 16 s |
| Snapshots without undoing, no node speeds known yet | 64 | 3.4 s |
| And the fastest nodes | 50-60 | 2.6-2.7 s |
| The same, 48 workers, steps of 240, 300 and 450 s | 48 | 2.6, 2.9, 3.4 s |
| The same, grids 7 x 7, 6 x 6, 8 x 6, 3 x 3 x 3 x 2 | 49, 36, 48, 54 | 2.7, 2.9, 2.9, 2.9 s |

**Wrong guess 2.** The rehearsal predicted 1.7 s and we got 4.5 s. Timers in each worker showed a median of 0.5 s
of CPU and 0.7 s of wall time in the executor, so most workers waited. Two causes:

- **40% of the CPU time was the 32 KPI snapshots.** GVT counted messages at their send time, so it trailed the
  horizon by a round, and each snapshot undid and redid a round of events. At a barrier every message is delivered
  before the commit, so GVT may count messages at their due time (`report_barrier_gvt`). Rounds now also end at
  sample times. A snapshot is then a plain copy.
- **The slowest machine needed 2.3 s where the median needed 0.7 s**, and a round waits for the slowest. See
  [scenario-scheduling.md](scenario-scheduling.md).

**Wrong guess 3.** More optimism should have paid, since it halves the rounds. With only a final sample it does:
steps of 239, 360, 480 and 720 s took 2.5, 2.0-2.1, 2.2 and 2.3 s. With 32 samples it loses, because a step beyond the
240 s delay of the plant's transfers makes GVT trail again. It also costs CPU that other planners need. So the step is
at most 240 s, and the reference plant runs without rollbacks. Plants with shorter delays roll back, and the step
shrinks while over 10% of the events are undone.

## What remains

Of 2.6 s on 48 workers, the slowest worker simulates for 0.9 s. 124 rounds *without events* take 1.5 s on 48 machines,
1.2 s on 36, 0.8 s on 16 and 0.65 s on 4, start included. A round waits for the latest of several hundred messages,
each of which may meet a protocol thread that is busy with the live twin; we did not separate that from the tunnels'
own jitter. The 2 s target is missed for this reason. Not tried: a cheaper snapshot behind the horizon, which would
allow the 360 s step and might reach about 2.3 s, and overlapping an exchange with the next half step, which doubles
the packets.

## Cost elsewhere

`bench phold --processes 8` uses the same worker. The first step rule doubled the step after any round without
rollbacks. It oscillated, undid 26 million events to commit 24 million, and took 6.8-7.4 s against 0.52-0.56 s for the
asynchronous version. With at most 5% growth for each round and a target of 1% undone, alternating runs on a busy
server took 0.70, 1.10 and 1.06 s against 0.76, 1.02 and 1.08 s.
