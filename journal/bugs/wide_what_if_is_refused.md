# A what-if with plant-wide changes was refused although it fitted

- **Found by** an independent model-run test of d824a7e4. With four scenario threads, 16 changes of all stations of the reference plant (331,200 values) got 429. 436a7b59 ran them within its budget.
- **Cause.** The scheduler did not count a run's values, so admission allowed only one thread's share of the memory for runs.
- **Fix.** Each worker reserves its request's values in `NodePool`, and the limit no longer depends on the threads. If objects and values together exceed the memory for runs, the run reserves all of it.
  A run that lacks only that memory does not wait for a shared baseline, so that idle nodes accumulate for it. The forecast's last resort ignores the values, as before.
- **Rejected.** Refusing a run whose objects and values together exceed the memory for runs: the reference plant would get 404,000 values, fewer than it had with one thread.
- **Result.** 16 and 24 such changes finish, with a peak of 435 and 497 MiB for the whole node, against 379 MiB for one change.
- **Cost.** Fewer such runs share a node.
- **Remains.** A run that reserves all the memory for runs can exceed it [by a third](changes_are_listed_before_their_limit.md). The values of a suspended run, like its objects, do not count against the run that suspends it.
- **Tests.** `test_runs_whose_changes_fit_only_one_at_a_time_stay_within_the_budget`, `ScenarioSchedulingTest.RunsWithManyChangeValuesDoNotShareANode`, `NodePoolTest.ReservesTheValuesOfEachRunsChanges` and `RunWithTheMostValuesSharesItsNodeOnlyWithTheForecast`.
