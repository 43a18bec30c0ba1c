# Consecutive changes of the settings or the plant stopped commit

- **Found by** the model-run test that checks a record of requests against the promises.
- **Symptom.** After 12 s of `PATCH /v1/settings` without a pause, the lag was 13 s. With edits, commit ran at half of real time.
- **Cause.** Each change needs an epoch, and an epoch does not catch up in its first 200 ms. Only drains and joins waited for that.
- **Fix.** While commit trails by over 400 ms, a change waits until 2 s after the last one. A switch stalls commit only later, so switches are also
  400 ms apart once three are pending. The script's lag is 1.1 s after 406 changes, and 1.4 s after 23 edits (one run each).
- **Tests.** `ChangePacingTest`.
- **Cost.** Changes are slower, down to one in 2 s during a catch-up or an overload. Concurrent changes of the settings can then get 503.
- **Fixed since.** The lag [still grew](short_epochs_do_not_catch_up.md) if a recovery and its catch-up took over 2 s.
