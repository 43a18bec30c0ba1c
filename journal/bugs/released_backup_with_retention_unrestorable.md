# An earlier release's backup with a retention could not be restored

- **Found by:** the model-run test of the storage fixes. No release has the bug.
- **Symptom:** `restore` failed with "the backup lacks segment 3 of LP 0" for a backup that began after
  history had expired.
- **Cause:** The interval of a manifest without a checksum is extended as far as the files reach. That
  ended at a segment's begin time, which belongs to the previous segment.
- **Fix:** It ends 1 ns later, except at the cluster's start time.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_manifest_without_checksum_may_begin_after_the_start`.
- **Cost:** None.
