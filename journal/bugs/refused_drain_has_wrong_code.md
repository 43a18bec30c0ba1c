# A refused drain had the code `not_committed`

- **Found by:** the model-run test of the operator's tools.
- **Symptom:** 409 `not_committed` for a drain that would leave too few nodes.
- **Cause:** HTTP maps `kFailedPrecondition` to that code.
- **Fix:** The operator routes convert it in one function; a drain gets `conflict`.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_refused_drain_is_a_conflict`. It fails on 37eeff9.
- **Cost:** None.
