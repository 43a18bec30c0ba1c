# A revoked admin token starts the installed program on a node that is cut off

- **Open.** Found by a review of [an earlier fix](revoked_token_acts_through_absent_node.md), and reproduced by an independent model-run test. It can start only the program that the machine's administrator has installed.
- **Cause.** The upgrade routes need no control node.
- **No fix was built.** The finder proposed a majority for each node that still runs the former program. But after an interrupted upgrade, such a node can reach no voter that has switched, so the command could never finish.
- **Test.** `test_revoked_token_checks_no_upgrade_on_an_isolated_node`, an expected failure.
