# A window before an upgrade mixed the KPI formulas of two model versions

Script: `window_before_upgrade_mixes_formulas`.

**Found by.** The model-run test of what-ifs and the plant model. With an `at` before the upgrade and a window that had
begun, an area had -123 jobs instead of 100.

**Cause.** The totals at the window's start had the earlier model version's formulas, and those of the run the current
ones.

**Fix.** `kForkKpiFunction` migrates the state at the start as it does that of the fork.

**Test.** `test_what_if_window_includes_history_before_the_switch`.

**Cost.** None.
