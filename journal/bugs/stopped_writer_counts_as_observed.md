# The silence of a polling writer without a hold counted as an observed stop

- **Found by** an independent model-run test.
- **Symptom.** For 40 s after the writer had stopped, a running station had 0 jobs and an `observed_share` of 1. It now has 29 jobs and 0.28.
- **Cause.** Only the end of a hold or a close started an outage.
- **Fix.** The primary [recognizes polls](../outage-sources.md#writers-that-poll), and stores an outage reading when one is overdue.
  An independent test showed that a poller which resumes with the cluster arrives before any wave has passed its deadline, so each reading checks it too.
- **Tests.** `CloseOutageTest.AWriterWithoutAHoldHasAnOutageOnlyIfItHasPolled`, `ANewPrimaryContinuesTheTimeoutOfAPolledSensor` and `test_writer_that_stops_polling_is_marked`.
- **Cost.** About 40 bytes for each KPI sensor, and a pass over the polled ones twice a second; not measured.
- **Limit.** A writer that sends the counters of several stations at each of their evenly spaced changes equals a poller. A stop of its whole line then counts as unobserved.
  A poller of states alone is not recognized.
