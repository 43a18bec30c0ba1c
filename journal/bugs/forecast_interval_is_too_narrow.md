# P10 to P90 was too narrow with sparse sensors

- **Found by** the backtest: it covered 55 to 68% of the shifts in four cases of paint-shop-2.
- **Causes.** Every replication used the estimates, or the modeled failures of a line without one, as if they were exact. And a live plant draws no time for a repair that sensors
  report, so its count of draws stayed 0. Each replication then had the same repair times in all forecasts, and a plant whose few samples were short stayed too narrow for good.
- **Fix.** A replication draws a lognormal factor for each line's failure rate, and one for its repair time, with the standard error of 2 + `sample_count` samples. The 2 is the weight that the estimates already give to the model.
  The repair times and the factors change with each 8 hours of the fork's time. The factors are a record of their own, so a change of `mtbf` stays paired with its baseline.

Coverage in percent, for paint-shop-2 with the seeds 1000, 8000, 9000 and 10000, and 10 replications. The last two rows are a prototype with one distribution for all objects.

| Step | Counters | Counters and levels | Readers |
|---|---|---|---|
| Before | 57 | 65 | 64 |
| Repair times that differ between forecasts | 60 | 71 | 64 |
| Those and the factors of failures | 74 | 73 | 77 |
| Rejected: also 0.7% for cycle times, for which the twin has no estimate of the error | 73 | 74 | 82 |

- **Failed.** With factors in every run, a single run was up to 22% off in `ForecastPropertiesTest`. So the replication with the plant's seed draws none. The rule depends on the seed
  and not on the number of replications, since requests share their baselines by seed. Those tests fork without factors, as such a run does.
- **Not built.** Drawing the undetermined contents. It would move bodies that orders and watches refer to.
- **Tests.** `FailureFactorsTest`, `test_percentiles_cover_the_shifts_of_a_counted_paint_shop`.
- **Cost.** Runs vary more, so a requested precision takes more replications; not measured. The standard deviation of a shift rose from 6.4 to about 10 jobs, where the errors have 9. Each observed object has 24 more bytes in a forecast.
