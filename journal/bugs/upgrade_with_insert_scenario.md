# A stored what-if aborted every node that ran it

Scripts: `upgrade_with_insert_scenario`, `upgrade_crash_loop_on_unfinished_what_if`,
`watch_in_edited_plant_aborts_nodes`.

**Found by.** The model-run tests of what-ifs and of the operator's tools. All five nodes aborted, again after each
restart.

**Cause.** A run called `.value()` on the conversion of its changes. An earlier release had accepted `insert`; or the
baseline got a `watch` although only the edited plant had a sink.

**Fix.** `RunHost` converts the changes before it starts a driver, and an error fails the scenario as `invalid`. A
baseline without any exit watches nothing. Against crashes that we do not know, a scenario fails after one run has lost
32 nodes, or after 32 adoptions without progress. That count is stored, since such a crash also takes the scheduler.
From 8 adoptions on, scenarios run one at a time, so that the others survive.

**Tests.** `ScenarioFaultTest.ChangeOfAnEarlierReleaseFailsOnlyItsScenario`,
`OnlyTheScenarioThatKeepsLosingSchedulersFails`, `RunThatKeepsLosingANodeFailsItsScenario`, and
`test_watch_with_a_sink_that_only_the_edited_plant_has`.

**Cost.** One more executor task for each run with changes. A new scheduler rewrites each unfinished record, at about 2
MiB/s. A valid what-if that meets 32 unrelated [restarts](partitions_fail_what_if.md) without progress fails. Speed: not measured.
