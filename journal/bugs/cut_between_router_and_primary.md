# A cut link that nobody watched stopped commit or a command

Scripts: `cut_between_router_and_primary`, `drain_through_cut_off_node`.

- **Found by** the model-run tests of commit and of scale.
- **Symptom:** a holding source that retried at one node got 503 for the whole cut, and held the commit point meanwhile. `cluster drain` timed out
  through a node without a link to the coordinator.
- **Cause:** routers and `CoordinatorClient` used only the direct route, and `PeerMonitor` watches few links. The router's wait reports kept the hold alive.
- **Fix:** `RouteFinder` pings a peer whose call is overdue or has failed, and then searches for a relay. No node is evicted for such a link. If no relay
  answers, the router has its epoch probe the primary, which leads to the usual broken link. Speculative reads alternate between direct and relayed attempts.
- **Tests:** `LinkFaultTest.RequestsAreRelayed…`, `…ARouterWithoutAnyRoute…` and `…CommandsAreRelayed…`.
- **Cost:** one ping in 0.6 s to each primary that has not answered for 150 ms, and to each control node while a node searches for the coordinator. Throughput was not measured.
- **Not covered:** `plant apply` through a node without a link to the coordinator, because all nodes fetch the revision from that node.
- **A first attempt failed:** an evicted router's wait reports still reached its former parent, and kept the hold. The parent now drops them.
