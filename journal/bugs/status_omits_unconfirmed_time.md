# Status did not say that commit waited for the clocks

- **Found by** the simulator, in seed 110017512.
- **Symptom.** With two nodes off and a wrong clock on a third, `holding_commit` was "wall-clock minus lateness".
- **Cause.** `describe_limit` had no case for a time that no quorum confirms.
- **Fix.** It names the clocks then.
- **Test.** `ClockSourceTest.CommitResumesOnceAThirdClockConfirmsTheTime`.
