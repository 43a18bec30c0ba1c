# A request moved forward past its own changes

Scripts: `later_shared_fork_aborts_nodes`, `what_if_moved_across_edit`.

**Found by.** The model-run tests of what-ifs and of earlier leads. Two simultaneous requests aborted all nodes.

**Cause.** A request without `at` could move to the later fork time of another one, past the clock time of a change or
past an edit of the plant.

**Fix.** A request with a clock time never moves. Any other moves only within its version of the plant, and only to a
time that the scheduler knows to be committed. Forbidding all forward moves was simpler, but simultaneous planners would
then record separate baselines.

**Test.** `ScenarioFaultTest.ForkTimeDoesNotMovePastTheClockTimeOfAChange`. Only the script covers the move across an
edit.

**Cost.** Those requests record their own baselines; not measured.
