# A deadlock was not listed off shift

- **Found by:** the model-run test of the plant model.
- **How it showed:** `deadlocks` was empty at the end of a shift, and not a minute earlier.
- **Cause:** Waits were derived from the activities `blocked` and `starved`, which `off_shift` and `down`
  replace.
- **Fix:** A paused object's waits follow from its first part. It has none if the end of the pause could let a
  part leave or enter. The reader of version 3 drops these waits.
- **Test:** `InterruptionTest.DeadlockIsListedWhileDownOrOffShift`. It failed before the fix.
- **Cost:** No change of state. Speed not measured.
- **Rejected or left:** A paused member with `round_robin` or `percentage` routing and a free successor, or
  one that is stopped and empty, still hides its cycle until it runs.
- **Fixed since.** A paused split no longer hides its cycle; see [round_robin_deadlock_hidden_off_shift](round_robin_deadlock_hidden_off_shift.md).
- **Fixed since.** Nor does a stopped, empty object; see [stopped_empty_object_hides_deadlock](stopped_empty_object_hides_deadlock.md).
