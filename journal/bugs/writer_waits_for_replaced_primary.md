# After a Retry-After, a writer waited 3 s for a primary that was replaced

- **Found** by reading the client, after [a run on 160 machines](../zone-return.md#on-160-machines) in which a few gateways were 5 to 13 s behind.
- **Cause.** For 5 s after a `Retry-After`, `ClusterClient` sends a copy of a request only after 3 s, because a node that works answers by then. It kept that delay when the routing showed that the node was evicted or demoted, and a writer with one request learned no new routing.
- **Fix.** A request moves to the standby as soon as the routing shows that its node is evicted or has lost its primary roles. In an overload, the client fetches the routing from that standby once a request has waited 1 s.
- **Test.** `ReadingWriterTest.AnOverloadedPrimaryIsLeftOnceItIsReplaced`.
- **Cost.** At most one request for the routing a second from each client, while its requests wait in an overload.
- **Not changed.** The Python writer sends no copies in an overload, and leaves a silent node after 3.5 s.
