# The audit log lacked early refusals, and had entries at a wrong time

- **Found by:** an independent model-run test.
- **Symptom:** Requests with an unknown query parameter or an oversized body had no entry. A rejoining node whose
  clock was an hour ahead logged requests an hour later.
- **Cause:** Both refusals preceded the admission. An entry fell back to the node's wall-clock.
- **Fix:** Both refusals are recorded. A request that needs the voters first waits for the cluster's time.
- **Test:** `test_cluster_without_tokens_has_an_audit_log`. No test of the project has the wrong clock.
- **Cost:** A request that gets 503 because the node does not learn that time has no entry.
