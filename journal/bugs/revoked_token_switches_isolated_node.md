# A revoked admin token started the installed program on a node that was cut off

- **Found by** a review of [an earlier fix](revoked_token_acts_through_absent_node.md), and reproduced by an independent model-run test. It could start only the program that the machine's administrator had installed.
- **Cause.** The upgrade routes needed no control node.
- **Fix.** The check, without which no node switches, needs a valid lease or the revocations of a majority. After an interrupted upgrade, a node with the former program cannot get those.
  So it does without them if a peer has refused it for its release in the last 10 s.
- **Test.** `test_isolated_node_checks_an_upgrade_only_if_a_peer_has_upgraded`.
- **Remaining.** In that state, a token that was revoked without the node's knowledge can still make it start the installed program, as its peer already has.
