# A request that had waited in a cut-off node got no hold

- **Found by** the model-run review of the fixes of holds.
- **Symptom.** A gateway retried at a node that was cut off for longer than `max_hold`. Its first 200 started no hold, and its backlog was `too_late`.
- **Cause.** The node checked the hold when the request arrived, and learned of the expiry only while the request waited.
- **Fix.** Before it answers, the router registers a current watermark once more if it no longer knows the hold.
  The entry keeps its arrival time, so a close in between still counts.
- **Test.** `HoldFaultTest.ARequestThatWaitedInACutOffNodeRegistersTheSourceAgain`.
- **Cost.** One more round trip for such a request (not measured).
