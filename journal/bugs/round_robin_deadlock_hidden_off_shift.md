# A deadlock through a paused split was not listed

- **Found by** the model-run test of known leftovers, one minute after the end of a shift.
- **Cause.** A paused `round_robin` or `percentage` split with any free successor did not count as waiting.
- **Fix.** Detection uses the output that the part must take. It has no seed, so a paused `percentage` split records that output.
- **Test.** `LoopKpisTest.StoppedSplitIsDeadlockedOnlyIfItStaysBlocked`.
- **Cost.** One record in such a split. Not measured.
