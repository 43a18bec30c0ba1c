# One planner's results kept another planner waiting

**Found by.** The model-run test of the fixes for what-ifs and requests. Six long what-ifs on 80 areas left another
planner's `queued`.

**Cause.** Replicated scenarios started only while all results fitted one budget, whoever had it.

**Fix.** Planners without a started replicated scenario share a further 48 MiB. On 80 areas, that fits five results with
the default intervals, or one with the most.

**Test.** `test_results_of_one_planner_leave_memory_for_another`.

**Cost.** Up to 48 MiB more on the scheduler's node. Larger results still wait.
