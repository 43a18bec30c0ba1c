# A what-if that an edit had outgrown blocked the queue

- **Found by** an independent model-run test. After an edit added 200 objects, a what-if with two `workers` stayed queued, and so did another planner's.
- **Cause.** Runs are sized by the newest revision. A request that did not fit was taken to wait for lost nodes, and the idle ones were kept for it.
- **Fix.** Such a request keeps no nodes. It fails as `too_large` if it would not fit after the return of all nodes, [drained ones included](drain_fails_what_if.md).
- **Cost.** Its own revision may still fit. Sizing each run by its revision would need that revision's model in the scheduler.
- **Test.** `test_request_finishes_after_an_edit_has_enlarged_the_plant`. Its runs take hours, so some always wait at the edit.
