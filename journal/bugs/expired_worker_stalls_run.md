# expired_worker_stalls_run

- **Found by** the fault simulator: seed 100034806 at 0f12ce4.
- **Showed** as a Time Warp what-if that made no progress for over 60 s in a repaired cluster. No result was wrong.
- **Cause:** a worker drops its run when its lease of 3 s expires, here through a jump of its monotonic clock. It then ignored the renewals
  of its parent, and the other workers waited for it. Only worker 0 reported an expiry. The scheduler restarts such a run after
  its stall timeout: 15 s, doubled by each failed attempt of the scenario, up to 4 minutes.
- **Fix:** a node answers the renewal of a run that it lacks with a failure, and the scheduler restarts the run.
- **Test:** `ScenarioFaultTest.RunRestartsPromptlyAfterAnyWorkerLosesItsLease`: 10 to 14 s before, and under 1 s now.
- **Cost:** none. The message is the existing `RunFailure`.
