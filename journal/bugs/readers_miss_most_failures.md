# Readers alone miss most failures

Partly fixed.

- **Found by** the backtest. With 10 times the modeled failures, forecasts of `counted-line` were 5.1% too high, and P10 to P90 covered none of 8 shifts.
- **Cause.** A reader discarded its stops, since a stop itself causes the queue that makes it a sample.
- **Fix.** The probe for that queue precedes the interval, so the stop is a fair sample. It is compared with the failures of the slowest line and of those behind it.
  The bias is now 2.7%, and with the [drawn factors](forecast_interval_is_too_narrow.md) 7 of 8 shifts are covered. Both runs have 30 replications.
- **Failed.** Using all such counts gave 0.6 to 2.6 times the modeled `mtbf` in the car plants, mostly too high, where the truth has 0.77. Probably queues inside a section hide gaps. So only a significant excess counts.
  Leaving out the 64 intervals after a stop for failures too left only one of three sections with an estimate.
- **Still open.** A failure in one of several lanes causes no gap, so the booths keep their modeled failures. A factor of 1.3 is rarely significant.
- **Tests.** `ReaderSectionTest.ExcessOfGapsGivesTheFailureRate`; `test_readers_remove_the_bias_of_frequent_failures` is still expected to fail.
- **Cost.** None measured.
