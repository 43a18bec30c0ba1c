# A repeated apply returned before the commit

- **Found by:** an independent model-run test of the operator's tools, with `repeated_apply_returns_before_commit.py`.
- **Symptom:** A repeated `plant apply` exited with 0 about 10 s before its revision was committed.
- **Cause:** It waited only if its own request had made the revision.
- **Fix:** It also waits if the newest revision is not committed yet, and then reports the withdrawn parts.
- **Test:** tests/end_to_end/plant/test_repeated_edits.py, which failed before the fix.
- **Cost:** One more request for an apply without a difference.
