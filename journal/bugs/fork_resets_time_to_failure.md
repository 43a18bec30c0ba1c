# A fork restarted every time to failure

Scripts: `fork_resets_time_to_failure` and `default_seed_too_few_failures`.

- **Found by** the model-run test of what-ifs.
- **Symptom.** On a twin that had run for an `mtbf`, a what-if with the cluster's seed had a quarter of the downtime.
  With `weibull 24h 3`, every seed had a tenth.
- **Cause.** `schedule_failure` drew the element `failure_count` of the stream again, at its full length. With the same
  seed that is the interval in progress, which is length-biased. With any seed, it ignored the object's age. Changes of
  `mtbf`, removals, edits and released gates did the same, and a fork restarted a reported repair.
- **Fix.** `FailureAgeRecord` keeps the working time at the last failure. With the same seed and distribution, the
  interval continues. Otherwise an independent stream gives a sample that is conditional on the age. Where the age is
  unknown (a counter's line, a state of model version 3) or contradicts the distribution, the renewal process is sampled
  from the last known failure on. A repair in progress is conditional on its duration so far.
- **Test.** `ForkDistributionTest` for nine distributions, and `FailureTimesTest.ForkContinuesAReportedRepair`.
- **Cost.** 24 bytes for each object that has failed. A fork draws up to about 1,100 samples for an object whose `mtbf`
  is not exponential; the time was not measured. Results of what-ifs change.
- **Failed attempt.** The first version chose the stream by the exact working time. Its distribution was right, but
  forks a second apart had unrelated failures, and a change of `mtbf` lost the common random numbers of its baseline.
  Two what-if tests became flaky. A forecast's stream now changes once in a working hour, and a change of the mean
  scales the interval in progress.
- **Limit.** The conditional draw rejects at most 1,024 samples, so an age beyond about the 99.9th percentile counts as
  unknown.
