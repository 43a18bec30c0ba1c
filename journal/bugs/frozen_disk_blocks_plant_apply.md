# An edit of the plant waited for nodes without LPs

Scripts: `frozen_disk_blocks_plant_apply`, `slow_node_delays_plant_apply`.

- **Found by** the model-run tests of scale and of recorded requests.
- **Symptom:** `plant apply` took 39 s with a slow drained node, and never ended with a relieved node whose disk was frozen.
- **Cause:** each round of a switch waited until every participant had loaded and stored the revision.
- **Fix:** a round waits for the active nodes, and for other control nodes only as far as its quorum needs them. The next health check probes the rest,
  and evicts those that still load the revision, so that no recovery waits for them.
- **Test:** `DiskSpaceTest.ARelievedNodeWithAStalledDiskDelaysNoRevision`. With the slow node, the script's edit takes 5 s.
- **Cost:** one probe of each drained or relieved node after an edit or a change of coordinator.
