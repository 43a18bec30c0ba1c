# Status and refusals listed the wrong nodes

- **Found by:** the model-run test of the operator's tools (`status_omits_added_node`,
  `removed_node_keeps_refusals_incomplete`).
- **Symptom:** After a power cut, `absent_nodes` lacked an added node. `missing_nodes` of the refusals had a
  removed node forever.
- **Cause:** Without a placement, the list came from the genesis' node count. The refusals ignored `drained`.
- **Fix:** The list follows the configuration file. A node that is drained and evicted is not missing, and
  `complete_since` moves to the time at which the answering node saw that in the current epoch.
- **Test:** `tests/end_to_end/operations/test_operator_commands.py`, `test_added_node_is_missing_only_until_it_is_removed`. It fails
  on 37eeff9.
- **Cost:** One status call for a request for refusals that a node does not answer. With a removed node,
  `complete_since` can be later than necessary.
