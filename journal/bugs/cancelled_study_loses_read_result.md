# A study that was cancelled after a failover lost its partial result

- **Found by** an independent model-run test, in 4 of 4 runs.
- **Cause.** Before a read, the scheduler stored the bound on the reported replications in the last saved record. That could have an earlier stage, whose result is never shown.
- **Fix.** It stores the bound with the request of the current stage.
- **Test.** `test_cancelled_study_keeps_the_result_that_a_client_has_read`.
