# `cluster wait` misread the status

- **Found by:** the model-run test of the operator's tools (`wait_passes_with_frozen_nodes`,
  `wait_fails_against_first_release`).
- **Symptom:** With a long `failure_timeout`, it passed with two paused nodes. Against 0.1.0, it and `status`
  threw a JSON exception.
- **Cause:** It looked only for the state `evicted`, and required fields that 0.1.0 lacks.
- **Fix:** `wait` and `drain` also fail for the state `absent`, and observe for 1.25 s, which is longer than a
  stall takes to show. The newer fields are optional.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_wait_fails_for_a_paused_node_before_its_eviction` and
  `test_commands_accept_the_status_of_the_first_release`.
- **Cost:** Both commands take 0.25 s longer.
