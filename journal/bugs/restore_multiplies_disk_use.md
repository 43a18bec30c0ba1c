# A backup expanded the spans of a catch-up

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** The restored cluster took 680 MiB in place of about 60 MiB.
- **Cause:** Each segment of a span was copied unpacked, with a checkpoint of its own.
- **Fix:** `GET /v1/segment?span=1` returns the stored span. The backup keeps it with its first copied
  segment, so every prefix of the files is complete, and a restore stores it as a span. The script now
  measures 45 MiB against 63 MiB (one run).
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_catch_up_history_keeps_its_size`. It fails on 37eeff9.
- **Cost:** A new field in backups of format 4. The four connections share the LPs of one file and no longer
  take a file each (not measured). History that an earlier release has copied stays expanded.
