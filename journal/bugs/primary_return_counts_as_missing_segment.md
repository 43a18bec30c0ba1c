# Status counted a primary's pending return as a missing segment

- **Found by** an independent model-run test, `voter_loss_in_cold_start_blocks_backup`.
- **Symptom.** For about a second after a node had rejoined and copied its history, status said "1 history segments lack a copy".
- **Cause.** The count was at least 1 while any move was deferred, to keep `cluster wait` waiting. Most such moves only exchange the roles of two replicas, and need no copy.
- **Fix.** Only a deferred change of a log's members counts. A pending return has its own warning, for which `cluster wait` and `drain` wait, and the cluster is not `healthy` until then.
- **Test.** `EpochStartTest.APrimaryThatHasYetToReturnIsNoMissingSegment`. The script passed 6 of 6 runs; before, it failed 4 of 4.
- **Remaining.** A rejoined node also counts as 1 while it opens its connections, which took under 0.2 s there.
