# A watermark and a witness's sealer outlived their epochs

- **Found by** an independent model-run review of replication, as leads. Only the scripted tests below have shown them.
- **Symptom.** A watermark that was queued in an epoch without an activation was sent as valid in the next, which may have discarded its readings. Their retry would be too late.
  A witness that became a replica while it was discarding a segment finished that, and for up to 100 ms reported the segment as stored.
- **Cause.** `TreeRelay::start_epoch` kept all unsent watermarks, and a start record kept the sealer.
- **Fix.** Only the watermarks of an activated epoch stay. A start record ends a witness's sealer.
- **Tests.** `TreeRelayTest.DropsTheWatermarksOfAnEpochThatWasNotActivated` and `WitnessSealingTest.ANewReplicaStoresTheSegmentThatItWasDiscarding`, each with a mutation.
- **Cost.** A witness repeats the steps of one segment.
