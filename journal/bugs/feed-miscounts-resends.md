# The feed did not count a resend of a duplicate

- **Found by** the model-run test of the connectors.
- **Symptom.** With `--duplicates` and a backlog, `acknowledged` was 153 to 177 below the count in history.
- **Cause.** A response names one reading for each resend, and the feed skipped it if that was the duplicate.
- **Fix.** It counts and records each resend once, by its sensor, time and sequence.
- **Test.** `test_counts_each_resend_once` in `tests/end_to_end/connectors/test_feed_faults.py`.
- **Cost.** Memory for up to 1,000,000 identities.
- **Fixed since.** A correction was listed only in the response to the first attempt, which may be lost. The primary now searches its tail and checkpoint
  for the resends of each duplicate; see `ARetryListsTheCorrectionOfItsFirstAttempt`. [A later fix](feed_misses_resends_of_late_readings.md) covers sealed resends and late readings.
