# A stalled disk on a drained node stopped commit and edits

- **Found by** an independent model-run test of replication.
- **Symptom.** A drained node replaced a dead one, and its disk stalled. Commit stopped for 31 s or without a limit. With the stall on a drained coordinator, `plant apply` hung.
- **Cause.** Slowness was a state, `RELIEVED`, which a drained node never gets. Its replacement so counted as a planned move, which waited for a wave that the node blocked.
  A switch awaited fixed voters, and only writes to the log revealed a stall, of which a node without LPs has none.
- **Fix.** `Membership::is_impaired` holds in any state. It forces the epoch that takes a node out of a log, and makes a coordinator without LPs resign. A planned move waits for at most 2 s.
  A switch needs any three voters, and syncs through the log. Earlier stalls of three disks no longer prevent the relief of a node that blocks a log.
- **Tests.** `DiskSpaceTest.AReserveNodeWithAStalledDiskDelaysNoRecovery`, `ADrainedNodeWithAStalledDiskDelaysNoRevision` and `EarlierStallsOfOtherDisksLeaveNoLogBlocked`.
  With real processes, commit resumed after 2.2 and 0.7 s, and the edit took 2.9 s.
- **What failed.** The resignation alone changed nothing, because the coordinator did not notice its stall.
