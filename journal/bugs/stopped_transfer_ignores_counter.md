# A stopped transfer blocked counted jobs

- **Found by:** the model-run review of the fixes of edits, with `stopped_transfer_ignores_counter.py`.
- **Symptom:** None of 15 counted jobs left the station before a transfer with a fault. No release has the bug.
- **Cause:** A push rejected suspended credits, and the transfer had no other slot to grant.
- **Fix:** A push at the level of a stoppage uses them, unless the transfer is out of service. Counting such a credit as a free slot of the origin of a search made the search repeat forever.
- **Test:** `EquivalenceTest.CountedJobsEnterAStoppedTransfer`, which failed before the fix.
- **Cost:** None known.
