# A rolling restart failed a what-if

**Found by.** The model-run test of the fixes for what-ifs and requests. On 48 nodes, a distributed run failed at the
33rd orderly restart.

**Cause.** The guard against runs that crash their nodes counted every lost node up to 32, and the reference cluster has
80.

**Fix.** The first loss of each node does not count.

**Test.** `ScenarioRollingRestartTest.FirstLossOfEachNodeDoesNotCount`.

**Cost.** A run that does crash its nodes may do so once more for each node. A valid run that meets 32 repeated losses
still fails.

**Expected failure.** `ScenarioFaultTest.RunThatKeepsLosingANodeFailsItsScenario`, whose run is valid.
