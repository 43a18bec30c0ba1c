# A `declare-lost` that timed out let a cold start skip the node

- **Found by** a model's review of the fix for `failed_declaration_skips_voter`.
- **Symptom.** The command failed, yet the cluster resumed without the node, at any later time, and `lost_nodes` did not list it.
- **Cause.** Skipping the node and recording its loss were two steps, and only the second answered the request.
- **Fix.** A voter's promise names the peers that it has skipped, and the proposer's first write lists them as lost. A voter that has accepted
  no write 2.1 s after the declaration withdraws its vote.
- **Tests.** `IdentityTest.ADeclarationThatTimesOutBeforeAnElectionHasNoEffect` and `AColdStartListsTheNodeThatItHasSkipped`, each with a mutation.
- **Cost.** After a power cut, `declare-lost` needs three control nodes that complete two syncs and an election in those 2.1 s. The command repeats its request until then.
- **No fix exists** for a lost response; see `timed_out_declaration_is_chosen`.
