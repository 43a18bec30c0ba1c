# A flipped bit in the manifest shortened a restore

- **Found by:** the model-run test of leads.
- **Symptom:** `restore` exited with 0 and lacked up to 95 of 100 readings.
- **Cause:** `manifest.json` had no checksum, and its times were not compared with the files.
- **Fix:** The manifest has a SHA-256. For a manifest of an earlier release, the interval is extended as far
  as the files have every LP's history; one that is too long already failed for its missing files.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_damaged_manifest_does_not_shorten_a_restore`. It fails on
  37eeff9.
- **Cost:** New manifest fields. An earlier release's backup may restore slightly more history than it stated.
