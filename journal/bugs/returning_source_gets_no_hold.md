# A node that had missed an expiry started no hold

- **Found by** the model-run test of the core.
- **Symptom.** A current watermark got 200 from a node that had been paused. The source stayed `expired`, and its backlog was `too_late`.
- **Cause.** The node trusted its list of holders without a time limit.
- **Fix.** It trusts an entry for half of `max_hold` after the source's last current watermark at that node, and otherwise asks the coordinator.
- **Test.** `HoldFaultTest.ANodeThatMissedAnExpiryRegistersTheSourceAgain`.
- **Cost.** One round trip to the coordinator and its quorum after such a silence; not measured.
