# Slow requests kept the hold of a constant watermark

- **Found by** the model-run test of the connectors.
- **Symptom.** A gateway with a stuck watermark wrote through a node with 70 ms of link delay. Commit stood for all 45 s.
- **Cause.** Each request over 100 ms excused 200 ms, without a bound.
- **Fix.** Between two advances, requests that do not fail excuse at most 5.6 s: one request with the old watermark, and the next.
  A 503, an interruption, or overload of any holder but the lowest renews that.
- **Test.** `SourceTableTest.SlowRequestsDoNotKeepTheHoldOfAConstantWatermark`.
- **Cost.** A source whose slow requests succeed for over `max_hold` + 5.6 s without a higher watermark now expires.
- **Rejected.** Excusing only requests that advance: a source with one request at a time waits just as long for the others.
