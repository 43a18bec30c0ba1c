# A node that had missed an edit used the former plant for a what-if

Scripts: `paused_scheduler_stores_wrong_result`, `paused_scheduler_fails_scenario`, `paused_scheduler_corrupts_memory`,
`stale_what_if_aborts_nodes`.

**Found by.** The model-run test of what-ifs and the model-run review. Equal requests had 469, 0 or 2.3e-39 jobs, or
failed as `expired`, and nodes crashed.

**Cause.** Nodes chose the plant by the fork time in their own genesis, and ignored the request's `revision`.

**Fix.** `ScenarioContext::check_revision` precedes submission, adoption, each run and each aggregation. A node that
lacks the revision is unavailable for that scenario, and a mismatch is refused. A node validates a request only with the
switches through its fork time. Stores refuse the final records of a deposed scheduler. A stored result with too few
rows reads as null there; other garbage in a stored result cannot be detected.

**Tests.** `test_scheduler_that_missed_an_edit_stores_no_result` and
`ScenarioFaultTest.SchedulerRefusesARevisionThatItLacks`.

**Cost.** Such a node answers 503 until it has rejoined.
