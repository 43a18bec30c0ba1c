# A node that missed a decrease of `failure_timeout` stayed evicted

- **Found** by an independent model-run test, which lowered the setting from 10 minutes while a node was cut off. Release 436a7b59 has the bug too.
- **Cause.** The coordinator probes an evicted node only after its request to join, and the node timed those by its outdated setting.
- **Fix.** The setting delays such a request by at most 5 s.
- **Test.** `MembershipTest.ANodeThatMissedAShorterFailureTimeoutRejoins`.
