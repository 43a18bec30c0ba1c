# A node's last error was not a JSON record

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** A plain line at the end of the JSON log.
- **Cause:** `main` printed it, as for any command.
- **Fix:** The `node` command starts the log first, and logs its error as `critical`.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_fatal_error_of_a_node_is_a_log_record`. It fails on
  37eeff9.
- **Cost:** Errors in the configuration file are JSON records too.
