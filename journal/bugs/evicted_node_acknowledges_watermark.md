# An evicted node acknowledged a watermark that started no hold

- **Found by** the model-run test of the core, from the code.
- **Symptom.** A node was cut off, and a source was deleted just after the eviction. That node answered the next watermark with 200, and the source had no hold, in 6 of 6 attempts.
- **Cause.** A node can be evicted after `failure_timeout`, but notices a cut after twice that. A close waited only for the participants.
- **Fix.** After an eviction or a change of the coordinator, no close is announced for twice the evicted nodes' `failure_timeout`.
  That wait ends when their directives have timed out, which takes about 2.5 s by default. The node that has the `DELETE` retries meanwhile.
- **Rejected on paper.** Requiring a recent wave for each watermark would send all requests through the coordinator whenever waves are slow.
- **Test.** `SourceCloseTest.AnEvictedNodeAcknowledgesNoWatermarkWithoutAHold`.
- **Cost.** A `DELETE` just after an eviction took 0.65 s instead of 0.02 s. With a `failure_timeout` above about 1.3 s, it may get 503.
- **Remaining.** By the code, a node acknowledges watermarks until its directives time out if the peers that it watches are cut off with it,
  or if it has lengthened its timeout without the coordinator's knowledge. The source's next watermark at another node starts the hold.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
