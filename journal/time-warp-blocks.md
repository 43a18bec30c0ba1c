# The CPU time and memory of a distributed what-if

**Problem.** One core runs the reference plant's shift in 9 s, so 60 workers should need 0.15 s. They needed 2.5 to 2.9 s,
and 4.1 s on the coupled plant. With a request every 3 s, the coupled plant's queue grew: 7.4 s at the median, 12.4 s at p95.

## Where the time goes

80 one-core machines under the feed, with the design below; medians of three or four runs. Timers in the workers gave these
figures, and were removed afterwards.

| Milliseconds | Reference, 49 workers | Coupled, 30 workers |
|---|---|---|
| Submission, storing the result, polling | 80 | 110 |
| Loading the fork, merging and aggregating | 180 | 140 |
| The median worker executes, or the live twin preempts it | 700 | 1,490 |
| It waits for an exchange, or for the slowest worker | 1,080 in 91 rounds | 2,030 in 304 rounds |

A message costs about 0.3 ms of CPU time at its two ends, mostly in the tunnel. So the floor of this protocol here is the
plant's longest chain of dependent messages, 66 or 250 rounds, times 7 to 12 ms, plus the execution.

**Wrong guess 1.** We took execution for a small part. But Time Warp needed about 35 s of CPU time for the coupled
plant. Nearly all of its events follow a straggler, so they went through the queue's binary heap, which nothing prefetches.

## Execution

`time_warp_benchmark PLANT 6 600s` on plants of 15,000 objects. The variants of a row ran at once on an otherwise idle machine.

| Change | Reference, s | Coupled, s | Kept |
|---|---|---|---|
| Each tile has its own queue, and runs through the horizon before the next | 7.6 to 7.5 | 8.9 to 9.3 | Yes |
| The log reuses and prefetches chunks of 64 KiB, then on huge pages | 7.5 to 6.8 | 9.3 to 8.5 | Yes, without huge pages, which stall a node |
| Both, with one pool of events and prefetched records | 6.6 to 5.2 | 8.6 to 7.6 | Yes |
| Compact records (commit 1063378, removed by ef5a5fe) | 5.2 to 5.3 | 7.6 to 7.1-8.9 | No |
| The final code, without and with blocks; three runs | 6.2 (5.8-6.5) to 4.7 (4.6-5.3) | 8.3 (7.6-9.3) to 7.4 (7.3-7.6) | |

On the 80 machines, blocks take the reference plant on 36 workers from 2.7 s (2.4-2.9) to 2.4 s (2.1-2.5), and the median
worker's busy time from 1.07 to 0.79 s. They undo half as many events again, and add no rounds. The snapshot index is now two flat
arrays; its gain was within the noise. KPI samples and their copies are under 5% of the profile, so workers still use snapshots.

**Wrong guess 2.** The log takes 400 bytes for each event, so we expected it to be the cost. A *compact record* held only the event,
with one copy of the state in each chunk. A rollback first replayed such records into ordinary ones. That saved 15 to 35% of the memory and
no time: the profile is flat, with a quarter in the handler, a quarter in the loop and queue, and a quarter in rollbacks.

Rolling back whole tiles would let the unlogged loop of the tiled engine do the work. But on the coupled plant every tile gets a
straggler in every round. We estimated that each event would run three times, and did not build it.

## Memory sets the window

Blocks need the whole window's log, so the pacer now keeps the largest log at 80 to 95% of its limit. A worker that exceeds it
runs in time order, as before.

**Wrong guess 3.** We raised the budget from 64 to 77 MiB, and runs took *more* rounds: 173 instead of 133 on the reference plant, and
465 on the coupled one. No local cluster reproduced that. Only separate machines differ in measured speed, and by the number of rounds
some worker had 2.5 times its share of events. With no worker above the share of a median node, the largest has 1.2 times the mean. Runs then
took 103 and 304 rounds, and the coupled plant 3.9 s instead of 4.2 to 4.7 s. Doubling the budget again gained nothing.

## Settings that changed nothing

Three or four runs each, in turn. Repeats differ by 10 to 20%.

| Setting | Reference, 49 workers | Coupled, 30 workers |
|---|---|---|
| As chosen | 2.0 s, 91 rounds | 3.9 s, 304 |
| LPs by object count, not by measured cost | 2.1 s, 97 | 3.9 s, 310 |
| A late worker must reach 1.2 times GVT's usual advance | 2.1 s, 89 | 4.0 s, 306 |
| No worker joins an exchange early | 2.0 s, 64 | 5.3 s against 4.2-4.7 s, in an earlier build |
| The same with twice the memory | 2.3 s, 52 | |

Times are nearly flat from 25 to 49 workers. The scheduler now takes twice the workers only for a gain of 3%, which leaves nodes for the next
request. At 7% it chose 36 for the reference plant (2.1 s) and 16 for the coupled plant's first request (4.2 s).

## PHOLD over processes

It had become 25% slower than at af517d9. We suspected `min_exchange_duration`. The cause was the default waste ratio of 0.5: on
loopback, workers mostly wait for each other, which a wider window does not shorten. It undid 8 to 10% of the events, against 1% before.
With 50% remote events, the medians of 11 runs were 0.375 s at 0.5, 0.299 s at 0.2, 0.311 s at 0.1, and 0.273 s at af517d9. The default is now 0.15.
On an idle eight-core machine, the workload of [performance](../docs/performance.md#kernel) then took 1.25 s (1.12-1.33), against 1.44 s (1.22-1.67)
at d49a1b0 and 1.24 s (0.94-1.54) at af517d9; 11 alternating runs.
