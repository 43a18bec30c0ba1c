# KPIs omitted the jobs that an edit released

Script: `kpis_omit_jobs_at_edit`.

**Found by.** The model-run test of what-ifs and the plant model, which compared what-ifs with the live twin's later
history. An edit enlarged a buffer, and its area had 2 jobs instead of 32.

**Cause.** The sample after a switch was the state 1 ns later, after the resumption events and the moves that they
cause.

**Fix.** It is the migrated state at the switch time. Switches to a model version before 4 keep [their committed answers](second_upgrade_changes_job_count.md).

**Test.** `test_kpis_count_the_jobs_that_an_edit_releases`.

**Cost.** None.
