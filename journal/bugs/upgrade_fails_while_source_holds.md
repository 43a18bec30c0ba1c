# `cluster upgrade` failed while a source held the commit point

- **Found by:** an independent model-run test.
- **Symptom:** It switched all nodes, waited for its timeout and exited with 1. Before the switch, the installed token
  commands refused the running cluster.
- **Cause:** It waited for the commit point to advance. The token commands required their own format version.
- **Fix:** It waits for an active epoch. The token commands need only the first format with the table.
- **Test:** `test_upgrade_succeeds_while_a_source_holds_the_commit_point`.
- **Cost:** None.
