# Line protocol dropped values whose timestamps were rounded to less than a second

- **Found by** the model-run test of the connectors, in its review of [regrouped_retry](regrouped_retry.md), which caused it.
- **Symptom.** With a precision of 500 ms, ascending heartbeats and no fault, `1 0 1 0` and then `1 0 1` got 204 and stored `1 0 1 0 1`.
  In 30 s of load, three such sensors lost values at 22 timestamps, once with a wrong last value.
- **Cause.** Only a whole second counted as rounded. At any other time, a run of values that was stored anywhere was a copy.
- **Fix.** A time is also rounded if it and the sensor's recorded times are all multiples of 50 ms. One multiple alone would expose 2% of
  millisecond timestamps to the double count of a regrouped retry; that now holds only for a sensor's first time in an epoch. The same load then lost nothing.
- **Tests.** `SequenceTest.PulseRecursIfAllRecentTimesAreRounded`. The earlier fix had moved `test_each_value_is_stored_once` to a whole second, so none of
  its cases ran with a finer timestamp. It now runs at 0, 100 and 123 ms; at the last, two cases expect one pulse where they once expected two.
- **Cost**, not measured: up to 8 divisions for a run that shares a stored time.
- **Left.** Precisions such as 10 ms count as exact. With a rounded timestamp, values that repeat the end of the stored ones are still lost after a failover,
  a restart or an edit, although their heartbeat differs: line_protocol_restart_drops_pulse. The new primary has the same readings as after a first attempt of that
  request, so only [a stored identity](../line-protocol-identity.md) can separate them. By the code, a longer retry can likewise overlap an earlier request's values.
  Recording each request's first sequence would prevent that; it was not built, because a partly deferred run records a sequence that is too high.
- **Review.** A second model found the test less strict than before, since the earlier version, at an arbitrary nanosecond, fails in those two cases.
  Their bytes are those of a regrouped retry, so no rule passes both. The earlier expectations are now the expected failure line_protocol_exact_time_drops_pulse.
