# A scheduler with an empty disk listed only some scenarios

Scripts: `list_incomplete_after_disk_loss`.

**Found by.** The model-run test of what-ifs. A list had 16 of 200 scenarios, with status 200.

**Cause.** The list and the forecast record read only local records, and ignored those that were known to be missing.

**Fix.** Both fail as unavailable until each record in their range is local. The newest are copied first.

**Test.** `ScenarioFaultTest.SchedulerWithAnEmptyDiskListsAllScenariosOrFails`.

**Cost.** A long list gets 503 during the copy.
