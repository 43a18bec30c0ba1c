# A stopped, empty object hid its deadlock

- **Found by** the model-run review of the cases that fixes leave.
- **Cause.** It had no waits, because its blocked predecessor might wait only for the end of the stop.
- **Fix.** It waits for a part, or for a slot beyond its exit. Only a predecessor that waits for its slot counts as able to proceed.
- **Tests.** `InterruptionTest.DeadlockIsListedWhileAnEmptyMemberIsStopped` and `StopOfAnEmptyObjectNeitherAddsNorHidesAFullLoop`. Both failed before.
- **Cost.** No change of state. The reader of version 3 drops these waits.
