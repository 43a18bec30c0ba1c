# Sources that closed at once overloaded the voters

- **Found by:** a [run on 495 machines](../scale.md#500-again). An independent model-run test reproduced it with 130 nodes on one machine, whose voters had 150 µs added to each socket call.
- **How it showed:** 1,990 closes became 62,000 audited requests, nearly all of which failed, and the lag reached 85 s. Separately, 400 clients that polled the status of 5,000 sources took the lag to 5 to 10 s.
- **Cause:** For each attempt, its node called all voters three times and then confirmed its epoch. With every node doing so, a pass of a voter's event loop exceeded the timeouts of those steps.
  The clients sent a copy after 100 ms. Each status request was likewise its own call to the coordinator.
- **Fix:** `CallBatcher` keeps one call to a server in progress, and merges the waiting requests. Audit rows and token copies [pass up the commit trees](../../docs/internals/reads.md#requests-that-need-the-voters).
  `TableStore` shares page writes. Requests for status within an interval, which grows with the sources and nodes up to 250 ms, share one response. The C++ client sends a copy of a `DELETE` only after 1 s.
- **Test:** `CallBatcherTest`, `AuditRelayTest`, two cases of `VoterTableTest`, `TableStoreTest.MergesDuringOneWriteShareTheNext`, `ClusterClientTest` and `SharedResponseTest`.
- **Cost:** Beyond 11 nodes, an audited request takes one to three more round trips, and fails until the next epoch if both parents of its node have failed. A paused node delays a close by 1 s instead of 100 ms.
- **What failed:** One call in progress for each node and voter was not enough. 130 closed loops still saturated the voters, and no close succeeded.

One run each, on a shared machine:

| Changes | Highest lag, s | Audited requests |
|---|---|---|
| Batches on each node | 47 | 52,119 |
| And the trees | 5.3 | 5,159 |
| And the client's delay | 6.4 | 2,594 |
