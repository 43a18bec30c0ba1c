# A failure_timeout above 3 s had no effect

- **Found by** the model-run test of the operator's tools.
- **Symptom:** with 30 s, a paused node was evicted after 3.2 s.
- **Cause:** fixed timeouts also report a failure: 3 s for a silent link, and 5 s for an append and for unacknowledged TCP data.
- **Fix:** each of them is at least twice the setting.
- **Tests:** `LinkFaultTest.ALongFailureTimeoutOutlastsTheFixedTimeouts` and `test_a_cut_within_the_failure_timeout_evicts_no_node`.
- **Cost:** none up to a setting of 1.5 s. Above it, TCP's backoff may keep a link silent for longer after a partition.
