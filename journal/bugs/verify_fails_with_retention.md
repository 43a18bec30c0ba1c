# `verify` failed on correct history

- **Found by:** the model-run test of the operator's tools (`verify_fails_with_retention`,
  `verify_times_out_after_downtime`).
- **Symptom:** Exit code 1 once anything had expired, or after hours without readings.
- **Cause:** It always began at the start, and read one export, which is silent while it finds no readings.
- **Fix:** It begins at `history_start`, and exports five minutes at a time. `query --readings` waits an hour
  for a byte. An export without `from` still gets 410, as documented, and so is never partial without notice.
- **Test:** `tests/end_to_end/backup/test_backup_integrity.py`, `test_backup_and_verify_continue_after_expired_history`, and
  `tests/end_to_end/operations/test_operator_commands.py`, `test_verify_requests_short_exports`.
- **Cost:** One request for each five minutes of history.
- **Not chosen:** Blank lines as a keep-alive, which would break readers of JSON Lines.
