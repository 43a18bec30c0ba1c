# one_node_rejection_ends_connectors: the C++ clients

- **Found by** the second model-run test of the connectors.
- **Symptom:** one node with an outdated token file or an expired certificate ended a starting bridge.
- **Cause:** `fetch_with_hedging` and `ClusterClient` took one node's 401, 403 or certificate error as the cluster's decision.
- **Fix:** both try the other nodes. A rejection is final from three nodes, or from most of the known ones.
- **Tests:** `HedgedFetchTest.OnlyAMajorityRejectsTheToken`, `ReadingWriterTest.NodeThatRejectsTheTokenIsBypassed`.
- **Cost:** a client with a revoked token that reaches only a minority retries instead of exiting.
