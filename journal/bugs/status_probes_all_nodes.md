# A status request opened a connection to every node

- **Found by** reading the code for [costs that grow with the cluster](../thousand-nodes.md).
- **Showed** in no run. By calculation, a node of 1,000 spends 3 s on TLS handshakes, and names the nodes as absent whose turn comes after 500 ms.
- **Cause:** whenever the status was unhealthy, as after each fault, the node that was asked probed all others on the bulk lane.
- **Fix:** above 128 nodes, it probes only if no epoch is active and commit has stopped for 12 ms for each node. An active coordinator evicts the absent nodes itself.
- **Test:** `ReachabilityProbeTest.ALargeClusterIsProbedOnlyAfterALongStop`.
- **Cost:** in such a cluster, status names a node as absent only from its eviction.
