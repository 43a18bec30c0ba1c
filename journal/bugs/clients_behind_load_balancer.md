# A connector that reached only the load balancer stored nothing

- **Found by** an independent model-run test.
- **Symptom.** A firewall dropped the MQTT bridge's packets to nine healthy nodes, but not to their load balancer. It stored 0 of 4,032 readings.
- **Cause.** `ClusterClient` followed the chain of standbys, and used the given URL only when no node of it was usable. A silent node is usable again after 2 s, which was before the chain ended.
- **Fix.** After three silent attempts, or if the next standby was silent last time, every second attempt goes to the endpoint that last decided a request, or to a given URL.
  `twinwarp events` alternates between given and discovered URLs.
- **Failed.** Doing so after two silent attempts broke `AStallOfAllNodesUsesOnlyTheChainOfStandbys`.
- **Test.** `ReturnsToItsLoadBalancerIfNoNodeIsReachable` in `src/client/reading_writer_test.cc`.
- **Also.** `feed` and the bridge exited at a proxy's 413. `ReadingWriter` now halves its requests, and sends the watermark with the last part (`SplitsRequestsThatAProxyRefusesAsTooLarge`).
- **Cost.** In such a network the client keeps trying the nodes, which delays some requests by the hedge delays.
