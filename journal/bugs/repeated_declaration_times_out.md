# `declare-lost` did not return with a slow coordinator

- **Found by** the model-run test of the fix of `timed_out_declaration_is_chosen`, which caused it.
- **Symptom.** With `failure_timeout` at 3 s and the coordinator 200 ms away, `lost_nodes` listed the node, but each repeat got 503.
- **Cause.** The write without an effect added a round trip, also to a repeat that had nothing to write.
- **Fix.** A repeat skips that write. The command then returned after 6 s, against 3 s before both changes (one run each).
- **Test.** `DeclarationTimeoutTest.ARepeatSucceedsIfTheCoordinatorIsSlow`.
- **Cost.** None.
