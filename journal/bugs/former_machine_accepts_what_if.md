# A replaced machine completes a quorum of the scenario store

- **Found by** the simulator's "duplicate machine", and repeated on real processes by the model-run test of the protocol's fixes.
- **Symptom.** Two nodes were cut off with the former machine of a third. Their scheduler accepted a what-if that the cluster
  did not have, and denied one that the cluster had accepted. Over HTTP, the request guard turned only the denial into 503.
- **Cause.** The store counted replies by index. Nodes that miss the replacement's first epoch do not refuse the former
  machine, and their scheduler counts as ready for some time after the cut.
- **Fix.** After three replies, a read of the commit point must confirm that no later epoch was activated.
- **Test.** `ScenarioFaultTest.FormerMachineCompletesNoQuorum`.
- **Cost.** One read of the commit point for each write and each synchronization, which are repeated if an epoch ends meanwhile. Not measured.
- **Rejected.** Counting only participants misses a former machine that took part in the old epoch.
