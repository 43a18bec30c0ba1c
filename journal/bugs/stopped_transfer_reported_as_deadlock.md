# A stopped transfer caused a false deadlock

- **Found by:** the model-run review of the fixes of edits, with `stopped_transfer_reported_as_deadlock.py`.
- **Symptom:** Diagnostics listed a loop that only waited for a stopped transfer. No release has the bug.
- **Cause:** The wait-for graph took suspended credits for usable ones.
- **Fix:** It uses `has_usable_credit`.
- **Test:** `EquivalenceTest.AStoppedTransferCausesNoDeadlock`, which failed before the fix.
- **Cost:** None known.
