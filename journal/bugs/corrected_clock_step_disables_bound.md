# A corrected step of the wall-clocks disables the bound on commit

- **Found by** the model-run test of the core, with random clock faults on real nodes.
- **Symptom.** All wall-clocks were 1 h ahead for a second, which the cluster did not follow. Once it was healthy again, the coordinator's monotonic
  clock jumped by 10 min. The commit point was then 59 s ahead of the true time.
- **Fault model.** The step is beyond it, but it had ended. Only one clock was wrong when future time was committed.
- **Cause.** A stepped voter counted with the later of its wall-clock and its steady time. The bound never falls, so it limited nothing for an hour.
- **Fix.** Such a voter counts with its steady time, whichever way it stepped. This can only lower the bound.
- **Test.** `ClockSourceTest.AJumpAfterACorrectedStepCommitsNoFutureTime`.
- **Cost.** After a forward step that the cluster follows, commit waits for the next clock samples; not measured.
- **Remaining.** By the code, a step that the cluster follows still raises the bound, as does one during a jump of the coordinator's clock.
