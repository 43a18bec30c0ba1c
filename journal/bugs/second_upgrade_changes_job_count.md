# A second upgrade changed the KPIs of an interval around the first

- **Found by** the model-run tests of the operator's tools and of the plant model. A cluster went from 0.1.0 to af517d9 and then to this release, and a committed `job_count` fell from 16 to 15.
- **Cause.** af517d9 read the migrated state at a switch, and 37eeff9 the state 1 ns later, which omits the jobs that the migration ends. This release gave the answers of 37eeff9 for all earlier switches.
- **Fix.** It does so only if the cluster has run model version 3 since that switch (`has_exact_switch`). Any other cluster keeps the exact answers of af517d9.
- **Test.** `VersionHistoryTest.SwitchesKeepTheAnswersOfTheLastEarlierRelease` tests the rule. No stored test cluster has a switch from model version 1 to 2. With the real releases and a job that awaits its `cycle_complete` reading, 37eeff9 changed the answers of af517d9, and this release changed those of neither.
- **Cost.** None.
- **Left.** The upgrade to 37eeff9 had already changed such answers. They stay as that release gave them, unless a restore ends before its switch.
