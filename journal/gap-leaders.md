# Travel times from the bodies behind a gap

## Problem

With readers alone, the car plant was forecast 2.7% too high. Forecasts from the twin's state with the true parameters showed why
(seed 1000, 40 shifts, 4 replications, a standard error of about 0.25 points between rows).

| Parameters of the forecast | Bias with readers, % | With counters, % |
|---|---|---|
| Estimated | 2.72 | 2.62 |
| True, but modeled failures | 1.13 | 2.39 |
| True, but modeled travel and dwell times | 0.73 | 1.85 |
| True | 0.13 | 1.36, from [a surplus](content-drift.md#contents-after-the-backtest) |

**Wrong guess.** A run of 1,600 h showed no effect of travel times, and 0.2% from lines without estimates. But a shift is no steady state:
a model with shorter times needs fewer bodies in its ovens, and ships the others.

## Decision

The least transit time between two readers is not the free one if a queue always stands. A body that follows a gap at both readers has
met no queue. So a reader announces such bodies, and the next one keeps 16 transit times. The stations report their estimated times, and the
conveyors and ovens get the rest. The forecast then has the observed transit time, whichever object is slow.

The car plant's factors are 1.028 to 1.049, where the truth has 1.03. The highest are beside stations without an estimate. Alone, this lowered the bias
from 2.72% to 1.9 and 2.4% in two builds. The constants were not swept. Counters give no factor: their guessed contents are lower by as many bodies.

## Failed: failure rates from readers

A gap that the previous reader has not announced is a failure in the section, unless a queue hides it or the next section blocks. Two rules chose the
jobs in which neither can happen. The true factor is 1.3.

| Exposed jobs | Observed over expected failures in 15 days |
|---|---|
| 32 after an inherited gap | `sealer` 24 / 12, `respot` 9 / 6, all others below 2 |
| While the twin's stores have at most two waiting parts | `sealer` 63 / 38, `respot` 27 / 34, `framing` 5 / 2.5 |

The sections before the bottleneck, which matter most, almost always have a queue. The rollers of two lines hold a queue of up to 9 parts that the stores do not show,
and micro-stops probably passed for failures in `sealer`. With the [median](common-factors.md) of the second row, two seeds had a bias of 0.3 and 1.8%. That median was 1.6, and rested
on three factors between 0.8 and 1.7, so the code was not kept. Unknown failures remain about 1 point of the bias with readers alone.
