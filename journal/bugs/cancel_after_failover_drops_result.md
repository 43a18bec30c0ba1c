# Cancelling after a failover dropped the result so far

Scripts: `cancel_after_failover_drops_result`.

**Found by.** The model-run test of what-ifs. A planner had read 71 replications, and the cancelled scenario had none.

**Cause.** The new scheduler finished the job with its saved progress, before it had fetched the results that the nodes
had cached.

**Fix.** A cancellation waits for the inventory of the caches. The job then fetches or repeats all runs up to the last
cached replication, for at most 10 s. Fetching alone would lose each replication with a run on the dead node.

**Remaining.** Replications of the dead node are lost if they follow the last cached one, or take longer than that.
Saving each result before it is reported would exceed the 50 kB/s that protect the commit rounds.

**Test.** `ScenarioFaultTest.CancellingAfterAFailoverKeepsTheReportedResult`.

**Cost.** Such a `DELETE` may get 503 for about 10 s.
