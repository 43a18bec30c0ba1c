# A node without a lease acted for a revoked token, and refused a valid one

- **Found by:** an independent model-run test.
- **Symptom:** After its revocation had returned, an admin token set `retention` through a cut-off node whose cut then
  ended, and an export of that token ran to its end. The same node answered 401 for a token that had been added
  meanwhile.
- **Cause:** Requests for an outage proceeded after 250 ms on the node's own tokens. Streams checked the revocations,
  but not the lease. A 401 became 503 only on a node that was ready, which a node that lacks tokens is not.
- **Fix:** Without a lease, a change of settings, a drain or a declaration first reads its token's row from a majority
  of the voters. That needs no coordinator, so it works in a cold start, and none of them has an effect with fewer
  voters. A stream ends with the lease. An unknown token gets 401 only from a ready node with a lease. A request that
  has waited is checked for revocation again before it is sent on.
- **Test:** `test_token_commands_reach_every_node_without_the_file`. No test of the project has the stream on a
  cut-off node, or the request that waited.
- **Cost:** A wrong token gets 503 instead of 401 during an outage.
- **Not chosen:** Checking the token at the coordinator: a declaration also changes what the voters wait for, before
  there is one. Cluster creation and upgrades keep the exception, because a node that restarted with the new program
  reaches no voter.
