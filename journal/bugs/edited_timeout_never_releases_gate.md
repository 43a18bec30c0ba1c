# An added timeout never released its gate

- **Found by:** an independent model-run test of the plant, with `edited_timeout_never_releases_gate.py`.
- **Symptom:** The gate of a dead counter stayed closed after an edit gave it a `timeout`.
- **Cause:** Only a reading or the end of a job set the timer.
- **Fix:** `revise_tracking` sets it too.
- **Test:** `AnAddedTimeoutReleasesAClosedGate` in src/model/revision/equivalence_test.cc, which failed before
  the fix.
- **Cost:** Model version 4.
