# A `declare-lost` that fails takes effect

Scripts: `failed_declaration_skips_voter`, `cut_off_node_declares_healthy_nodes_lost`, `separate_loss_declarations_stall`.

- **Found by** the model-run tests of identity, of open leads and of the operator's tools.
- **Symptom.** After a failed command, a cold start skipped the only current disk and lost 20 committed readings. A command through a cut-off
  node made a healthy node set its database aside.
- **Cause.** Voters kept a declaration until they voted. Only the node that got the request checked whether the target responds.
- **Fix.** A voter skips peers only within 1.4 s of a declaration of one of them, while that request is pending, and only peers that it has failed
  to reach. Those with the same `command_id` combine with it for 8.4 s, because the command sends one request for each node. The coordinator pings the node
  itself, and refuses a participant of its epoch. The request names the disk, so a delayed one cannot hit a replacement.
- **Tests.** The three `IdentityTest` cases on declarations, `VoterTest.ADeclarationHasNoEffectAfterItsRequestHasEnded` and `tests/end_to_end/faults/test_node_identity.py`.
- **Cost.** One more call and one more probe. Two control nodes must be named in one command; separate ones both fail, and name both nodes.
  A request that times out just as the cluster resumes
  has an unknown outcome, like any 503; see `timed_out_declaration_skips_voter`.
- **Rejected.** A plain expiry either ends before the command's next request, or outlasts the command.
