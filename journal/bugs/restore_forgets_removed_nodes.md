# A restore placed LPs on removed machines

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** The restored cluster waited for machines that had been drained and stopped.
- **Cause:** The configuration file keeps their entries, and the backup did not say that they were drained.
- **Fix:** The manifest has the addresses of the drained nodes, and an entry with such an address starts
  drained.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_restore_needs_no_removed_node`. It fails on 37eeff9.
- **Cost:** One status request for each run. An earlier release's backup has the addresses only after one more
  run.
