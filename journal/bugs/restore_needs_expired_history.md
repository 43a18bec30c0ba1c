# A restore needed space for expired history, and its files

- **Found by:** an independent model-run test.
- **Symptom:** A backup that had outgrown `retention` did not fit on the cluster's disk, and one flipped bit in an
  expired file failed the restore. `backup --data-dir` extended a backup that lacked a file, and exited with 0.
- **Cause:** The restore wrote the whole interval, which the cluster then deleted. The offline backup never verified
  files.
- **Fix:** The restore begins at the retention floor, or at the span that includes it. The offline backup reads all
  files and copies the lost ones again.
- **Test:** `test_restore_reads_no_expired_history` and `test_lost_files_of_an_extended_backup_are_copied_again`.
- **Cost:** An offline run reads the whole backup.
