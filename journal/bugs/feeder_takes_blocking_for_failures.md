# A feeder took blocking for failures

- **Found by** the backtest, with counters alone.
- **Symptom.** The car plant's side lines got 0.49 and 0.55 of their modeled `mtbf`, where the truth has 0.77. Of their 108 and 101 counted stops in 15 days, 51 and 35 were no failures.
- **Cause.** The true rack was full in nearly all of those, while the twin's held about 7 of 12, which passed for free space. The assembly is the first of eight stations, and only the last has a counter.
  When the plant's line is down or starved, the twin's fills its 15 slots with components that the plant still has in the rack. The margin below the peak was 3.
- **Fix.** The slots from the assembly to the next gate add to that margin, unless the rack has a level. Such a feeder gives samples only while its rack is empty, which is when it matters, and otherwise gets the common factor.
  The same run now gives 0.58 and 0.72, from 12 and 18 stops. That is within the sampling error of the truth, and a forecast draws that error.
- **Rejected.** Requiring the twin's rack to drain during the gap. It drains alike in true and false stops, as from 7 to 1, because the twin's assembly goes on in both.
- **Tests.** `ConfoundersTest.FeederThatAnUngatedAssemblyBlocksHasNotFailed`, `test_blocked_feeder_gets_its_true_failure_rate`.
- **Cost.** Fewer samples: 643 cycles instead of 4,643 for `left-side`. With readers and counters, both feeders had good estimates from 8 and 15 stops, and now get the common factor of 0.89.
