# `cluster wait` succeeded while a node was silent

- **Found** by an independent model-run test: in a saturated cluster, a replica that led no LP was paused, and `cluster wait` exited with 0 after 1.3 s.
- **Cause.** The command watches the status for 1.25 s, which assumed an eviction within that time. A saturated or large cluster waits longer. Until then the status was `healthy`, so no probe marked the node as absent. `drain` and `upgrade` use the same check.
- **Fix.** A cluster is not `healthy` while a member has been silent for the setting `failure_timeout`, however much the load has lengthened the timeouts.
- **Test.** `SaturationTest.StatusShowsASilentMemberThatLeadsNoLp`. The finder's script saturates only one primary, so it no longer reaches that state.
  A variant that saturates all four showed the bug in one of two runs before the fix. With the fix, one run passed, and one did not reach the state on a busy host.
