# `backup --data-dir` failed on a backup's lost or damaged `genesis`

- **Found by** an independent model-run test.
- **Symptom.** It exited with 1, although each disk had the genesis. A damaged `series-claims` did the same.
- **Cause.** Only the online backup replaced those files.
- **Fix.** The offline one does too, also without new history. The segment files have the cluster's ID, so they refuse the genesis of another cluster.
- **Test.** `test_damaged_genesis_and_claims_are_written_again`.
