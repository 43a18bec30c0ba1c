# Choosing the engine and the workers of a what-if

**Problem.** Release 0.1.0 spread a run if the plant had 8,000 objects and 90% of the links between its LPs took 30 s.
With transfers of 12-18 s it therefore used one node, 51 s, where Time Warp took 7 s; and it spread plants with shared pools
where that was slower. Link types do not tell how many rounds a plant needs: in [round-pacing.md](round-pacing.md), the
same 4-6 minute transfers need 68 rounds or 372, depending on the fleets. Nor do they tell what a round costs.

**Decision.** Every full run reports a profile, and `RunCostModel` keeps two numbers for each power of two of workers,
both for one event of the result:

- *Work*: the busy time of all workers, as on nodes of average speed. It includes undone events.
- *Wait*: the time for which the average worker was not busy, divided by the cost of that grid's exchange.

A prediction interpolates both, divides the work by the speeds of the fastest n nodes, and takes the best n. Counting by
events makes runs of any horizon, and across breaks, comparable.

| Source of the first measurements | Why not, or why |
|---|---|
| Only users' runs | The scheduler would never try another size |
| The rolling forecast | It has one size, and can be disabled |
| Race both engines on the first request | Finds the engine, but not the number of workers |
| Short runs on all idle nodes, a quarter of them, and so on (chosen) | About 5 s on 80 nodes. It also measures node speeds and LP costs, and opens connections. |

**Wrong guess 1.** One calibration at the start seemed enough. It ran before the feed, when a round of 16 workers was
cheap, and the first what-if of the coupled plant got 16 workers and took 7.0 s. Measurements now expire when the live
event rate doubles or halves, a long run outweighs a short one, and the calibration runs are twice as long.

**Wrong guess 2.** A slow node should do no harm once it has few LPs. One node, three times slower than the median, was busy
for 3.3 s of a 3.8 s run on 64 workers, while the others needed 0.8 s. It stalled for 50 to 200 ms at a time. Runs that
included it also made their size look bad, and the default fell to 16 workers. The wait is now scaled by the slowest node,
when it is recorded and when it is predicted. The default then left that node out: 2.5 s on 48 or 49 workers, against 4.2 s on 64.

## LPs by CPU time

A worker times one event in 127. An LP's cost is its sampled time over the worker's typical event, the geometric mean, so
that it does not depend on the node. Bisection then finds the consecutive ranges with the least maximum of cost times
slowdown. On 48 nodes with slowdowns from 0.7 to 1.3, the busiest worker needed 1.25 s and the median 0.97 s. With equal object
counts it had been 2.3 and 0.7 s, on 75 other machines. Eight LPs for each worker allow no finer split.

## Result

Seconds at the client for 8 h with an area stop, on 80 one-core machines under the feed, in turn. The first default run is the
cluster's first what-if. `bench/single_run.py` makes this comparison.

| Plant | Default (workers) | 16 workers | 36 | 48 | 64 or 75 |
|---|---|---|---|---|---|
| Coupled | 4.1 (60), 4.1 (42), 4.2 (49) | 5.2, 5.4, 5.3 | 4.4, 4.4, 4.3 | 4.1, 3.9, 4.1 | 8.6, 5.0, 4.3 |
| Reference | 2.5 (56), 2.8 (36), 2.9 (49) | | 2.4, 2.4, 2.9 | 2.3, 2.2, 2.5 | 4.6, 2.2, 2.0 |
| Transfers of 12-18 s, before late workers could join an exchange | 3.9 (56), 4.7 (64), 3.9 (60) | | 3.8, 4.5, 4.3 | 3.9, 4.0, 4.0 | |

The default is 2%, 16% and 6% slower than the best fixed number. On the reference plant that misses the goal of 10%. The
default ran first in each turn, so it alone loaded an uncached fork, and twice it followed a second after 68 cancelled runs.
We did not separate these effects from the choice. After [later work](time-warp-blocks.md), the default was 0% slower on the
reference plant and 7% on the coupled one; [performance](../docs/performance.md#what-ifs) also has shared fleets and the serial line.
