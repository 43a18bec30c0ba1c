# How far a round of a distributed what-if runs

**Problem.** An 8 h what-if on the coupled plant was 27% done after 40 s on 75 machines. The pacer of 0.1.0 shrank
its step while over 10% of the executed events were undone, and kept the horizon within four steps of GVT. Events that
had run under the earlier horizon were still undone for many rounds, while fewer and fewer ran, so the share rose as the
step fell. The step went below 1 us. A share of undone events is the wrong signal: it says nothing of what they cost.

**Decision.** The horizon never decreases, and leads GVT by one window. The window grows while the busiest worker spends
less time on undone events than it waits for exchanges, and shrinks otherwise. A narrow window has few events to undo,
whatever their share, so this rule cannot collapse. The measured cost of an event is capped at 2 us, because a worker
that is not scheduled would otherwise look like one that wastes time. A worker that is late joins the exchange before
its horizon.

## What a window costs

A throwaway program ran 64 engines in lockstep on one thread. The counts are exact, for 2 h, times four.

| Plant | Window: rounds in 8 h (share undone) |
|---|---|
| Reference | 240 s: 124 (0); 600 s: 84 (3%); 900 s: 68 (5%); 2,400 s: 68 (15%) |
| Transfers of 12-18 s | 60 s: 1,012 (1%); 300 s: 272 (6%); 900 s: 100 (11%); 1,500 s: 96 (17%) |
| Coupled, batched credits | 120 s: 972 (1%); 260 s: 516 (3%); 400 s: 480 (5%) |
| Coupled, immediate credits | 260 s: 452 (4%); 500 s: 312 (6%); 700 s: 252 (8%); 1,600 s: 252 (16%) |
| Buffers between the lines, no delay | 10 s: 9,452 (0); 100 s: 1,108 (2%); 400 s: 572 (8%) |
| Five fleets for 300 routes | 60 s: 724 (0); 300 s: 380 (2%); 500 s: 372 (3%) |
| One line of 60,000 objects | 60 s: 1,372 (0); 500 s: 808 (0) |
| `examples/car-plant.json`, 4 workers | 10 s: 4,236 (0); 100 s: 1,104 (1%); 400 s: 1,076 (4%) |

**Wrong guess 1.** We expected optimism to be expensive on tight coupling. With rollback by object and lazy cancellation,
a window of ten minutes undoes under a tenth of the events. Each plant then has a floor of rounds, set by its longest
chain of messages that really depend on each other. So the window stops growing at seven times GVT's advance in a round.

The coupled plant's floor was the exchange of a part for a credit. A conveyor after a split now grants each credit at
once, which halves it. Granting at once on all conveyors takes the serial line from 808 to 340 rounds, but adds 7 to 11%
of events to every engine. Granting at once only between LPs would make a plant's states depend on its partition.

**Wrong guess 2.** A fixed limit of 160 s on each round's step gave the coupled plant 208 rounds, so we added an adaptive
one. At 1.3 times GVT's mean advance it needed 308 rounds, at 2 times 244, and without it 240; short transfers needed
216, 144 and 136. It is gone.

## On 80 one-core machines

The coupled plant under the feed, with an area stop; seconds at the client, two runs each. The machines differ by up
to a factor of two, and their tunnels use the same core. Immediate credits are on.

| Change | Workers | Rounds | Median busy time | Time |
|---|---|---|---|---|
| Waste up to a quarter of the wait | 64 | 393, 413 | 1.5, 1.4 s | 6.8, 6.6 s |
| Waste up to the wait | 64 | 264, 256 | 1.9, 1.8 s | 6.4, 6.0 s |
| And execute the next step during the exchange | 64 | 280, 289 | 2.0, 1.8 s | 6.2, 5.7 s |
| The same on a grid of 8 x 8, not 4 x 4 x 4 | 64 | 306, 314 | 2.1, 2.0 s | 6.4, 5.6 s |
| 32 MiB for undoing | 25 | 406, 389 | 3.0, 2.9 s | 7.3, 7.4 s |
| 96 MiB | 25 | 338, 324 | 3.2, 3.3 s | 6.4, 6.3 s |
| 64 MiB, as all below | 48 | 320, 304 | 2.3, 2.1 s | 6.1, 5.3 s |
| And indexed snapshots | 48 | 293, 289 | 1.8, 1.6 s | 5.2, 5.0 s |
| And no execution during the exchange (chosen) | 48 | 240, 235 | 1.5, 1.4 s | 5.0, 4.9 s |
| The same | 36, as 6 x 6 | 238, 245 | 1.7, 1.8 s | 4.6, 5.1 s |
| The same | 25 | 279, 277 | 2.3, 2.3 s | 5.6, 5.8 s |
| The same | 16 | 308, 327 | 3.4, 3.1 s | 7.2, 6.9 s |

**The busiest worker.** Four instructions had 40% of a worker's samples: the cache misses of `undo_changes`, called by the
32 KPI snapshots. With a window as long as the sample interval, a snapshot undid and redid every event of the run.
`SnapshotIndex` copies a state when an execution first passes a sample time, and the snapshot is taken during the
exchange. Prefetching the log's chunks and keeping more spare ones gave nothing (34, 30, 35 against 35, 33, 30 s of CPU).

**A round.** With few events it takes 12 ms on 64 workers. Two phases of seven messages cost as much as three of three,
so a phase costs about four messages. The grid now minimizes that sum: 36 workers are 6 x 6, and no longer 4 x 3 x 3.

## Designs that hide the exchange

| Design | Rounds | Result |
|---|---|---|
| Exchange when the whole window has run | 244, 252 | Chosen, except for late workers |
| Exchange at 70% of the window, and run the rest meanwhile | 355, 363 | 9.7, 10.1 s against 8.4, 9.5 s, while some hosts were overloaded |
| At 40%; at 15% | 472, 479; 528, 539 | 9.6, 11.9 s; 7.7, 11.5 s |
| Run the whole window, then the next step during the exchange (commit c1e82bf) | 289, 293 | Equal on 48 workers, with a fifth more CPU time; 7% faster on 25 |

**Wrong guess 3.** We took the far end of the window for speculation that can wait. It cannot: the window converges as a
whole, one message hop in each round, and a message that misses its round adds 45% of rounds.

That also speaks against dropping the barrier. A worker has events for over 20 others, so direct messages cost twice the
packets of the grid (see [distributed-what-if.md](distributed-what-if.md) for the two asynchronous designs that were
built). A grid that proceeds without its latest peer was not built. It would shorten a round by perhaps a third, make
messages miss rounds, and send more packets a second, which the live twin pays for.

## Late workers

A trace of the reference plant on 48 workers showed rounds of 35 ms, of which the slowest worker computed for 30. The
average worker was busy for 1.0 s of a 2.5 s run, and none for more than 1.3 s. So the slowest was a different one in
each round, which no assignment of LPs can fix.

Now a worker stops for the exchange after the mean busy time of recent rounds, if it has run 30% of the window, and catches up
while it waits. Unlike the designs above, this delays only the messages of late workers. Three runs each on 48 workers, in turn:

| Timeout, as a multiple of the mean; required share | Transfers of 12-18 s | Coupled |
|---|---|---|
| None | 3.9, 4.0, 4.0 s; 131 rounds | 5.6, 5.4, 5.6 s; 244 rounds |
| 1.5; 30% | | 4.5, 4.6, 4.7 s; 261 |
| 1; 50% | 2.8, 3.6, 2.9 s; 151 | |
| 1; 30% (chosen) | | 4.2, 4.1, 4.8 s; 265 |
| 1; 20% | 2.9, 3.0, 3.1 s; 152 | |
| 0.7; 20% | 2.8, 2.8, 3.1 s; 168 | |

The first version took 9.8 s on 75 workers, against 7.2-8.0 s before, in 380 rounds instead of 230. A very slow node was now always
busy, so the pacer saw no wait and narrowed the window. The wait is now taken midway between the busiest worker and the
mean. [engine-choice.md](engine-choice.md) has the final times. The reference plant gained least, from 2.7 to 2.3 s on 48 workers, and misses
its 2 s target. Its floor here is about 1.7 s: 1.0 s of execution, 70 exchanges, and 0.2 s for the fork and the result.

## The test

`PacingTest` runs six plant shapes on up to 75 workers in virtual time, with one worker 10 or 1,000 times slower, and
bounds the rounds. With the former rule put back, one shape never finishes and two exceed their bounds.
