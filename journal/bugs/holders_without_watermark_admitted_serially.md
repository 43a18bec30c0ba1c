# Holders whose watermarks followed their readings were admitted one at a time

- **Found by** the model-run test of admission.
- **Symptom.** Forty sources sent 100,000 readings/s to five nodes with budgets of 64 MiB, each watermark in a request of its own and without
  `Twinwarp-Source`. After a silence of 7 s, the commit lag kept growing, to 32 s after 40 s. Nothing was lost.
- **Cause.** Such a request counted as that of a writer without a hold. An exhausted node thus admitted only
  [the limiting source](backlog_without_watermark_stops_commit.md), and the next one had to wait out its `Retry-After`.
- **Fix.** A request counts as a holder's if its node has registered the source's hold, or a wave has named the source as limiting.
  The same load is current again after 15 s (one run).
- **Test.** `test_second_holder_is_admitted_without_a_watermark`.
- **Cost.** Such requests now also wait for the admission horizon, and can [exceed the budget](overload_exceeds_memory.md), like those with watermarks.
  With a restart of all nodes, the highest peak was 183 MiB before and 253 MiB after; with the watermarks in the requests it is 243 MiB.
- **Remaining.** A restarted node knows no holder that is behind, so each source's first request is still admitted alone. After 20 s of downtime,
  commit stalled for about 45 s and was current after 125 s. `Twinwarp-Source` identifies a holder to any node.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
