# Drained nodes counted toward the limits of two faults

Scripts: `drained_nodes_prevent_relief`, `stopping_drained_nodes_stalls_commit`.

- **Found by** the model-run test of scale.
- **Symptom:** stopping three drained nodes stalled commit for `grace_period`. Two drained nodes with full disks kept a third full node from being relieved.
- **Cause:** the counts of absent, degraded, relieved and nearly slow nodes included nodes without LPs.
- **Fix:** all four leave out the nodes that the last epoch had as drained.
- **Tests:** `FaultLimitTest`. The count of nearly slow nodes has no test of its own.
- **Cost:** a cold start does not wait for a drained node, which joins one epoch later.
