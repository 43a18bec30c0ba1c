# An export kept one object's history from being read

**Found by.** The model-run test of the fixes for what-ifs and requests. With a `memory_budget` of 100 MiB, one slow
export made a history of 1.4 MB get 503.

**Cause.** Histories reserved memory from the quota of exports and whole-plant queries.

**Fix.** They have their own quota, an eighth of `memory_budget`.

**Test.** `test_export_leaves_memory_for_the_history_of_an_object`.

**Cost.** Queries together may take 3/8 of the budget instead of a quarter.
