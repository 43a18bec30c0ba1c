# The forecast answered with the former plant for times after an edit

Scripts: `forecast_ignores_pending_edit`.

**Found by.** The model-run test of earlier leads. A speculative read had 500 jobs where the edited plant makes 10.

**Cause.** A forecast has the revision of its commit point, and a reading with a future time can defer an edit by up to
`max_ahead`.

**Fix.** A read of a time with another revision gets 503, and a new forecast is due as soon as the edit is committed.
We did not try to migrate a run at the switch. `GET /v1/forecast` still describes the plant of its `commit_point`.

**Test.** `test_forecast_does_not_answer_for_the_time_after_a_pending_edit`.

**Cost.** After each edit, those reads are unavailable for the commit lag and one forecast run, plus any deferral.

**Fixed since.** `GET /v1/forecast` gets that 503 too; see [forecast_route_ignores_pending_edit](forecast_route_ignores_pending_edit.md).
