# `backup` reported success for a directory that could not be restored

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** After a damaged file was deleted, `backup` printed the whole interval, and `restore` failed.
- **Cause:** A missing file was taken for a new one, and older files were never looked at.
- **Fix:** After copying, `BackupCopier::repair_files` checks that every file exists, reads the next 1 GiB
  from a cursor in the manifest, and copies lost segments again. It fails if they have expired.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_backup_copies_lost_files_again`. It fails on 37eeff9.
- **Cost:** Each run reads up to 1 GiB and calls `stat` for every file (not measured). In a larger backup,
  damage inside an old file is found only when the cursor reaches it.
- **Not chosen:** Reading everything in each run: a run would take longer than the period between runs, and
  hold the lock while history expires.
