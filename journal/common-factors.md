# Common factors for lines without estimates

## Problem

With counters, 11 of the car plant's 23 lines had no failure estimate after 15 days, and several no cycle time. They kept the optimistic values of the plant file,
so forecasts drained their queues too fast. With readers, the sections behind the bottleneck rarely have the queue that gives a sample.

## Decision

Such a line gets the median factor of the others. [The backtest's entry](forecast-backtest.md) had rejected this, because the ground truth slows all stations alike.
But the median is near 1 where lines deviate independently or only a minority is slow, so it changes only plants whose file has a common error.
The plant's first gate collects the last 64 reports. The messages take a minute, so they roll back no other LP.

A common factor could make a starved line the bottleneck. So it is limited by the line's own time for 64 jobs.

Bias in percent, with 40 shifts and 4 replications:

| Step | Counters: car 1000, car-repaint 7000 | Readers: car-repaint 3000 and 7000 |
|---|---|---|
| Before | 1.97, 1.27 | 1.79, 2.08 |
| The median, limited by the fastest 64 jobs; and the lanes' idle time, below | 1.58, 0.93 | 1.10, 1.45 |
| Limited by the lower quartile. Behind a slower line, the fastest jobs only drain a queue, which held the factor at 1.00. | | 0.84, 1.35 |

**Lanes.** Readers estimated the booths at 1.018 to 1.022, where the truth has 1.03. The estimate subtracts the modeled failures, but those behind a lane's slowest station
are partly absorbed by free rollers. With that idle time as slack, the booths have 1.027 to 1.029.

**Without effect.** Leaving out the first 64 sightings of each new queue did not stop a queue before `polish` from giving the booths 1.008.

## Feeders

With counters, feeders still took blocking for failures: their `mtbf` was 0.3 to 0.7 of the modeled one, where the truth has 0.77. [That had another cause](bugs/feeder_takes_blocking_for_failures.md).
