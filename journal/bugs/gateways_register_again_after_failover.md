# After a failover in a large cluster, all gateways waited a second for their holds

- **Found** by tracing [the stall after new terms](large_cluster_lag_exceeds_bound.md) on 160 machines.
- **How it showed.** Commit stood for 1 to 2 s in an active epoch. We had guessed a slow first wave, but waves took 0.1 to 0.5 s, and the lowest watermark stood still. Of 39,000 requests that took over 1 s in their node, 30,000 spent most of that time before they were routed.
- **Cause.** A node forgets its holds after 620 ms without a directive, which most failovers of that size exceed. Every request, and each of its copies, then waits for a registration.
  That went up the tree with one request outstanding on each link, so it waited for its predecessor at each of three levels.
- **Fix.** The timeout grows with the cluster, up to the silence that evicts a node: 980 ms on 160 nodes, and 1.5 s on 494. A close waits as much longer for an evicted node. A link may have four requests outstanding, a heartbeat apart.
- **Not built.** A longer timeout would let a delayed directive renew a hold after an eviction and a close. Routing a known holder's readings during its registration would give them the `source_version` from before a close.
- **Tests.** `LargeClusterTest.NoGatewayRegistersAgainAfterAGapOfAFailover` and `AHoldDoesNotWaitForTheReplyToItsPredecessor`.
