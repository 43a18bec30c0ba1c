# `cluster up` ignored options

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** `--memory-budget` on a running cluster exited with 0 and had no effect.
- **Cause:** Only the settings were compared, and the file is written only when a node starts.
- **Fix:** A changed option of the nodes is refused while all run, and a changed `--initial-downtime` always.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_up_refuses_an_option_that_would_have_no_effect`. It fails
  on 37eeff9.
- **Cost:** None.
