# `cluster upgrade` waited for two absent machines one after the other

- **Found by:** an independent model-run test.
- **Symptom:** With a voter and another machine frozen in the switch, commit stalled for 56 s.
- **Cause:** The 10 s began again whenever `awaited_nodes` changed, and the register and the recovery name their nodes
  in turn. Each attempt also waited for a commit that could not come.
- **Fix:** Each node's absence counts from its first unanswered request, and all absent nodes are declared together
  once one of them is awaited.
- **Test:** `test_absent_machines_are_declared_lost_together`.
- **Cost:** None.
