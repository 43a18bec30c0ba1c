# Estimates and repaints from readers

## Problem

With readers alone, forecasts were 4 to 10% too high: nothing was estimated, and the twin's faster lanes moved their queue behind them.
In a repaint loop, the sampled number of repaints made the contents a random walk. Moving its surplus before the previous counters overfilled
the lanes, which raised the content error with counters alone. With readers and counters, paint-shop-1 had 1,025 unaccounted bodies.

## Decision

A reader surveys its section like a counter its line. Each line is simulated, weighted by its share of the flow, and the slowest is the model
of the intervals. A queue behind that line pauses it. Bodies that are overtaken behind an inspection replace its sampled rework, and
a surplus before a counter behind such a loop goes through the loop.

Not built: a factor that matches the bodies' transit times blames the stations for a wrong dwell time. The longest mean cycle of
a section, without a simulation, counts the blocking between variable stations twice. A factor from the pauses needs the time that pulls skip.

## Steps

`bench/forecast_accuracy.py`, seed 1000, 40 shifts, 10 replications: the bias in percent of paint-shop-1, -2 and -3.

| Step | Readers | Readers and counters |
|---|---|---|
| Before | 4.88, 5.67, 9.84 | 1.67, 0.01, 1.15 |
| Section estimates and pauses. Bodies in repair looked like a queue before `wax`, which was estimated 6 to 12% slow. | 0.42, 0.50, 0.87 | |
| Failed: each overtaken body is a repaint. A sighting of a body in repair overtakes the next, and so on. | -0.75, 1.40, -0.79 | -6.94, -9.46, -9.48 |
| Only if the sighted body was on the main path; no samples after a stop | 0.91, 1.85, 0.60 | 0.88, 0.76, 2.25 |
| Chosen: a body can be repainted twice; overtaken bodies are no queue; only the slowest line places the queue | 1.17, 1.65, 0.84 | 0.73, 0.62, 1.71 |

The mean content errors with readers fell from 13, 41 and 55% to 6, 8 and 10%. With counters alone they went from 47, 34 and 34% to 40, 16 and 36%;
what remains there is mostly the unknown initial queue. The unaccounted bodies of paint-shop-1 fell from 55 to 0 with counters, and from 1,025 to 112 with both.
The constants of `section_queue.cc` were not swept.

A test found that a station without failures, which no search had reached, got no fork reading, so that forecasts ignored its estimate.

## The cost

With readers, counters and levels, the bias of the four plants with a repaint loop rose from between -0.1 and 0.5% to between 0.5 and 1.2%.
Some repainted bodies are still withdrawn before they reach the loop, which probably lowers the estimated `rework_rate`.

## Not solved

Later changes addressed [the first](common-factors.md) and [the second](content-drift.md#contents-after-the-backtest) of these.

- The car plant stays 2.6% too high with readers, and 2.3% with counters. Its booths are estimated 1 to 2% slower than modeled, where counters find 3%. That was not traced.
- In paint-shop-1 with readers and counters, about 18 bodies stay behind the counted lanes, and `primer` is estimated 9% slow.
- Replications do not draw the parameters or the contents from their uncertainty.
