# Why two forecast rows are worse than at 37eeff9

## Problem

With line-end counters alone, `bench/forecast_accuracy.py` has a higher bias than at 37eeff9 in two rows: with modeled
parameters, and with a known start.

## Measurement

Both builds got the same readings: seeds 101 to 112, 168 h, 10 replications. The known start with estimates has 36 seeds.
An exact file means a ground truth with `Deviations(1, 1, 0)`.

The twin's seed was 1,000 times the ground truth's. Replication N uses the seed plus N, so the benchmark's consecutive
seeds share most of their replications' seeds, and its standard error leaves out that correlation. It did not cause the difference.

| Plant file | Start | Parameters | Bias at 37eeff9, % | Bias at 0f12ce4, % |
|---|---|---|---|---|
| Overstates the plant | Known | Modeled | +4.75 ± 0.35 | +4.79 ± 0.31 |
| | | **Estimated** | +0.13 ± 0.24 | +1.17 ± 0.18 |
| | Empty | **Modeled** | -0.57 ± 0.84 | +4.84 ± 0.33 |
| | | Estimated | -3.76 ± 0.84 | +1.53 ± 0.27 |
| Exact | Known | Modeled | +0.40 ± 0.19 | +0.49 ± 0.24 |
| | | Estimated | -0.42 ± 0.23 | +0.22 ± 0.23 |
| | Empty | Modeled | -6.06 ± 0.71 | +1.60 ± 0.55 |
| | | Estimated | -6.47 ± 0.77 | +1.20 ± 0.58 |

## Causes

Neither row is sampling error. In each, two errors of 37eeff9 cancelled.

- **Modeled, empty start.** The file overstates the plant by 4.8% in both builds. 37eeff9
  [held too few parts](bugs/counters_alone_bias_forecast.md), which cost 5 to 6 points, with an exact file too.
- **Estimated, known start.** The paired difference is 1.04 ± 0.12 points. With an exact file, estimates should change nothing.
  Those of 37eeff9 cost 0.8 points, and those of model version 4 cost 0.3. For a true failure rate of 1.3 times the file's,
  37eeff9 estimated 6.6 for the carrier loader in 11 of 12 seeds, and 1.8 to 2.0 for the booths. Version 4 estimates 4.8 in
  4 seeds, and 1.2 to 1.3. The excess hid [losses that nothing estimates](bugs/variable_line_estimated_too_slow.md).

The fork is not a cause: 1,000 replications of two shifts have the same means in both builds within 0.1 jobs, and the same
P10 and P90 within one job.

## Attempt

A `kLinePriorCount` of 0.25 instead of 2 lowered the known start's bias by 0.19 ± 0.02 points on 24 seeds. It was not kept:
the row stays worse, and estimates from five failures would vary more. Estimating travel and dwell times was not tried.

## The tracking benchmarks

No mean of `bench/tracking_accuracy.py` is worse. In the 70 rows of `bench/tracking_convergence.py`, on three seeds, 18 means are better
and 31 worse, and no target is missed. Of those, 29 are the error of one forecast with modeled parameters, whose mean
over all rows rose from 5.0 to 5.3%. With all situations together, work in progress with counters and levels is 3.3% off instead of 2.8%,
and readers and counters have 87.6% of the bodies in the right area instead of 87.9%.

Counters and levels were repeated on seeds 24 to 35. Without a situation, the forecast error is 4.8% instead of 4.9%, so that difference was
sampling error. The one in work in progress repeats, with 3.3% instead of 2.7%. Its cause was not traced.
