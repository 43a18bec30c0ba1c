# The saturated state outlasted its load

- **Found by** an independent model-run test.
- **Symptom.** After one burst of readings, a node paused for 1.4 s in every 4 s. 40 s after the last reading the cluster was still [saturated](../saturation.md), and each pause stalled commit for 1.1 to 1.4 s. Without the burst, it took 0.1 s.
- **Cause.** Each epoch renewed the state for 5 s. The state shortens a demotion to 2 s, so the node regained its LPs before each pause, which caused the next two epochs.
- **Fix.** An epoch renews nothing. The 5 s do not elapse from its start until it commits.
- **Test.** `TimeoutBackoffTest.SaturationOutlastsARecoveryButNotFrequentEpochs`.
- **Cost.** None measured. After a stall of 2 s and its recovery, a primary has 3 s instead of nearly 5 s to report its load again.
