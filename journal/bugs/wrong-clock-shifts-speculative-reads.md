# A wrong clock shifted speculative reads

Script: wrong-clock-shifts-speculative-reads (the model-run test of the client record).

- **Symptom.** On a node whose clock was 1 h ahead, a speculative summary or map described the plant in an hour.
- **Cause.** `query_plant` took the present from the node's own clock. So did the forecast's `age_seconds`, a what-if's submit time, and `refused_at` and
  `complete_since` of the refusals.
- **Fix.** They use the cluster's time.
- **Test.** `test_what_if_forecast_reads_ignore_a_wrong_clock`.
- **Cost.** A node that does not know the cluster's time yet gives 503 for these reads.
