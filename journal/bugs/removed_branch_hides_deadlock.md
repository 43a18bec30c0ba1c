# A removed branch hid a deadlock

- **Found by** the model-run comparison of two builds on random plants. Release 37eeff9 has it too.
- **Symptom.** After the change `remove` of one of a split's successors, a full repair loop stood still, and `deadlocks` was empty.
- **Cause.** The split also waited for the removed object, which waits for nothing and so counted as able to proceed.
- **Fix.** The search ignores a wait for a closed output, unless the object has no other wait.
- **Test.** `InterruptionTest.RemovedBranchDoesNotHideADeadlock`. Only the same plant in `simulate` was run without the fix.
- **Cost.** No change of state. The reader of version 3 keeps these waits.
