# `declare-lost` used an outdated zone, and failed halfway

- **Found by:** an independent model-run test.
- **Symptom:** After a voter was replaced by a machine in another zone, `--zone` omitted it and timed out. A command
  with one node that responded had declared the nodes before it.
- **Cause:** The zones came from the asked node's file. Each node was checked only in its turn.
- **Fix:** Status has `zones`, from the members that a waiting voter has stored. A command with several nodes first
  sends each request with `dry_run`.
- **Test:** `test_cold_start_continues_without_a_zone_that_is_declared_lost`.
- **Cost:** One more probe of each node.
