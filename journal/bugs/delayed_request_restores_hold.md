# A close did not survive an epoch

- **Found by** the model-run tests of commit and of the known issues (`delayed_request_restores_hold`, `closed_source_after_failover`).
- **Symptom.** A heartbeat in a paused node, or a repeat after a failover, made a closed source hold for `max_hold`.
- **Cause.** Closes were only in the coordinator's memory, and their versions were valid for one epoch.
- **Fix.** The register has the last 1,000 closes, with their times and current watermarks. A request that may have arrived before one
  gets 503, so that only a client that still runs can start a new hold.
- **Test.** `HoldFaultTest.ARequestInAPausedNodeDoesNotUndoAClose` and `ARepeatedRequestDoesNotUndoACloseAfterAFailover`.
- **Cost.** Every `DELETE` writes the register. A source that restarts through a restarting node may get one 503. Not measured.
- **Rejected.** Ignoring such a request with 200: it may also come from a source that has restarted.
