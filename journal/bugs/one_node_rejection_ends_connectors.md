# One node's rejection ended the Python writer

The C++ clients are in [one_node_rejection_ends_bridge](one_node_rejection_ends_bridge.md).

- **Found by** the second model-run test of the connectors.
- **Symptom.** One node with an outdated token file or an expired certificate made the writer fail permanently.
- **Cause.** `Transport` took one 401, 403 or certificate error as the cluster's decision.
- **Fix.** It tries the other nodes. A rejection is final from three nodes, or from most of the known ones.
- **Test.** `test_token_error_needs_a_majority` in `tests/end_to_end/python_client/test_python_faults.py`.
- **Cost.** A rejected call takes up to three requests. If only a minority answers, it ends with `UnavailableError`.
