# Long runs kept the forecast and other planners waiting

Scripts: `distributed_runs_block_forecast`, `unnamed_scenarios_block_planner`.

**Found by.** The model-run test of what-ifs.

**Cause.** Two Time Warp runs reserved all memory for runs. Unnamed scenarios took the one extra run that a node
allowed.

**Fix.** As a last resort, the forecast runs on the fewest nodes, and may also reserve the quarter of the budget that is
meant for its checkpoints. A planner with nothing running may share a node whose runs are all long, however many they
are.

**Remaining.** A third planner's distributed run still waits for memory.

**Tests.** `test_distributed_runs_leave_memory_for_the_forecast` and
`NodePoolTest.WaitingPlannerSharesANodeWhoseExtraRunIsLong`.

**Cost.** In that case, reservations and checkpoints together may exceed the what-if budget by up to a quarter.

**Expected failure.** `model/third_planner_waits_for_memory.py`.
