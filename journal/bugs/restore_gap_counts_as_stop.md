# The gap after a restore was committed as a production stop

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** The gates stayed closed, and a station was `down` without a job until its sensor reported
  again.
- **Cause:** A backup has neither the sources nor the gates' bindings, so no hold was ever lost.
- **Fix:** `restore` logs the bad-quality reading of a lost hold for each gate whose last reading is valid.
  The readings after that time are known to be missing, whoever sent them.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_gap_after_a_restore_is_no_production_stop`. It fails on
  37eeff9.
- **Cost:** The export of a restored cluster has these readings. Status still lists no former source.
- **Not chosen:** Storing the bindings: earlier backups lack them, and they would be wrong for `--at`.
