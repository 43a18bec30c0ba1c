# A coordinator with cut links evicted two repaired nodes

- **Found by** the model-run test that records clients' requests.
- **Symptom:** commit stopped for 45 s, because the three remaining nodes included one with a full disk.
- **Cause:** a node counted as degraded for a minute after its last report, so two such nodes were cheaper to evict than the coordinator.
  That memory is meant for evicted nodes, which send no reports.
- **Fix:** a node is healthy again once its relief has ended and it has been a member for 5 s without a report.
- **Test:** `DiskSpaceTest.RepairedNodesAreNotEvictedInsteadOfTheCoordinator`.
- **Cost:** none known.
