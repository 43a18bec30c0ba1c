# Refused heartbeats of a holder stopped commit

- **Found by** the model-run test of the fix of `heartbeat_after_pause_gets_no_hold`, which caused it.
- **Symptom.** A holder sent only heartbeats, with a `max_disorder` of 1.8 s and each body 0.3 s after its headers. After 5 s, all got 503,
  and after 35 s the commit lag was 33 s.
- **Cause.** Only a current watermark renewed the node's knowledge of the hold. Each 503 counted as waiting for the cluster, so the hold never expired.
- **Fix.** Except just after a suspension, a node accepts the heartbeat of a source whose hold it has registered, or that a wave has named as limiting.
- **Test.** `HeartbeatTest.AHolderAdvancesAlthoughEachIsTooOldToBeCurrent`.
- **Cost.** None.
- **See also** [the same for a source without a hold](slow_heartbeat_starts_no_hold.md).
