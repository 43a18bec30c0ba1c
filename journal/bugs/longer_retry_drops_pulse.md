# A longer retry of line protocol lost a pulse

- **Found by** the seeded writers of `tests/support/line_writer_model.py`; [an earlier fix](rounded_timestamp_drops_values.md) had suspected it.
- **Symptom.** With `precision=s` and ascending heartbeats, `0 1` is stored. The reply to `0` is lost, and the retry is `0 1 0`.
  It got 204, and history had `0 1 0` instead of `0 1 0 1 0`.
- **Cause.** The retry was matched with the longest end of the stored values, which included those of an earlier request.
- **Fix.** A request's record has the sequence of its first value, if that was new. A request with the same first heartbeat and a later last one
  is matched from there, provided that it starts with all values stored since. Every other request is decided as before.
- **A wrong first version** also recorded the sequence of a duplicate. A delayed `0` matches the last stored 0, so after eight more retries
  the pulse was stored twice. The first test below found that.
- **Tests.** `SequenceTest.LongerRetryRepeatsOnlyItsFirstAttempt`, `RetryThatAddsEarlierValuesRepeatsThem`, and the case `pulse_in_longer_retry`
  of `test_each_value_is_stored_once`.
- **Measured** with seeds 1 to 3 and 36,175 runs, each the values of one sensor and timestamp: 30 became right without node faults, 26 with restarts and 26 with failovers.
  Without node faults, writers with fine heartbeats whose retries only add lines now lose values in 0 of 571 runs at whole seconds, instead of 19.
  One run became wrong in all three: its writer had reordered an earlier retry, which counts a pulse twice in both builds, and the lost pulse had cancelled that.
  Another differed after a failover, but is also wrong in three of four trials of the old build.
- **Cost**, not measured: 64 bytes for each sensor of line protocol, and a search of 8 records for a possible retry. No format changes.
- **Left.** The loss remains without a later heartbeat, after a failover, if the first attempt began with a duplicate, and at timestamps that are not rounded.
