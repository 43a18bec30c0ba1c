# A run on a backup without its manifest dropped the expired history

- **Found by:** the model-run test of the storage fixes.
- **Symptom:** The run exited with 0, and the new manifest began at the cluster's retained history, although
  the older files were intact. Without `genesis`, no run or restore succeeded again.
- **Cause:** A directory without a manifest counted as empty, and only segment files were repaired.
- **Fix:** The run derives the interval from the files, or takes the cluster's genesis, and warns. The usual
  checks of the cluster ID and the digest follow. By reasoning only, and without a test: a new interval
  forgets the spans that a failed step has fetched, because a restore does not read their files.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_backup_replaces_lost_metadata`.
- **Cost:** That one run reads all files (not measured). Intervals before a gap are not recovered.
