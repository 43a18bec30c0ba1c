# Repair filled the disks and stopped the cluster

- **Found by** the model-run test of storage.
- **Symptom:** with disks sized as documented, stopping one of 24 nodes filled over half of them. Commit did not resume when it returned.
- **Cause:** the three successors of an absent node each gain a third, while the sizing rule assumed an even spread. Copying ignored the log's reserve.
  Each full node then passed its LPs on to the next ones.
- **Fix:** `SegmentLoader` stores no copy below a margin above the reserve, so copying makes no node full. The margin is larger while a home node is absent,
  so that a returning node can still complete its own share. Queries keep such segments only in a cache. Status names the node. The sizing rule has a factor of 5, not 3.
- **Test:** `DiskSpaceTest.RepairAndQueriesLeaveTheReserveFree`.
- **Cost:** on disks that are too small, history stays at fewer than three copies, and its queries fetch it over the network. The documented disks are up to 5/3 as large.
- **Not covered:** surplus copies are still deleted only when all history is complete. Tails may still use the reserve, because no epoch starts without them.
