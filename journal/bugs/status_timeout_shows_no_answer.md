# The dashboard showed `no answer` for a running node after each status timeout

- **Found by** the model-run test of the operator's tools.
- **Symptom:** when a status took over 5 s, `status delayed` changed to `no answer` for about 1 s.
- **Cause:** the timeout discarded the result of the liveness probes, and stopped them until the next request.
- **Fix:** the page repeats a status that has timed out while the probes succeed. They continue meanwhile, so a failure still shows within 2 s.
- **Test:** `test_status_timeout_does_not_make_a_running_node_silent`.
- **Cost:** none.
