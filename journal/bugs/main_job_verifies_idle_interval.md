# The main job verified an interval without its load

- **Found by** an independent model-run review of the benchmarks.
- **Symptom.** With `--verify-seconds 2`, `is_correct` rested on the last 2 s of history, which follow the feed's end and every fault.
- **Cause.** The interval ended at the commit point after the run.
- **Fix.** It lies within the measured load, around the start of the first fault or the run's middle. A verified interval without readings, or `--churn` without a fault, fails.
- **Test.** `test_verified_interval_is_within_the_load`.
- **Left.** The published runs on 80 machines were not repeated.
