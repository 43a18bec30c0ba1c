# A first heartbeat at a resumed node got 200 but no hold

- **Found by** the model-run test of the core, with sources that open and close their holds during faults.
- **Symptom.** After a node's pause of 3 s, 6 of 20 first heartbeats with `max_disorder` got 200 without a hold, so the commit point passed their sources.
- **Cause.** For up to 1 s after a suspension, a node dates each request at the start of the suspension. The heartbeat's watermark was then not current,
  which its sender cannot see.
- **Fix.** Such a heartbeat gets 503 if only its possible delay keeps it from being current, unless the node knows that the source holds.
- **Test.** `HeartbeatTest.EachThatAResumedNodeAcknowledgesStartsAHold`.
- **Cost.** Retries for up to 1 s after a pause.
