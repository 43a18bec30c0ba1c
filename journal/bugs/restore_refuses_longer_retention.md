# A restore refused a longer retention

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** A backup that began after something had expired could not be restored with `0s` or `720h`.
- **Cause:** The check was older than `retention_floor`, which covers its case.
- **Fix:** The check is removed. `restore` warns if the retention will delete restored history.
- **Test:** `tests/end_to_end/backup/test_backup.py`, `test_retention_expires_history_that_a_backup_keeps`, which asserted the
  refusal before.
- **Cost:** None.
