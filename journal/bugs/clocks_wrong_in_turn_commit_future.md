# Three clocks that were wrong in turn could commit a future time

- **Found by** simulator seeds 2065633 and 3000748.
- **Symptom.** The commit point passed the true time, although at most two clocks were wrong at once.
- **Cause.** The bound on commit was the third-highest of the voters' last samples. Those are from different moments, so the sample of a clock that had since been repaired confirmed two others, of which one was the coordinator's.
- **Fix.** A time is confirmed if three clocks show it both before and after one instant. One of them is right at that instant, and so in one of its two samples.
  A single sample counts only up to the last confirmed time, plus the coordinator's observed time since then, to which a jump adds at most 25 ms. That replaces the reset of the samples at each ballot.
  An epoch does not start from a bound that is over 1 s old, until the health check's timeout.
- **Tests.** `ClusterClockTest.SampleOfARepairedClockBoundsNoTime`, which was the expected failure, and `ClocksThatJumpInTurnAfterThisOneBoundNoTime`. The fixture now samples the running time as a node's ticks do.
- **Cost.** After a suspension of the coordinator, the bound catches up with the second sample, not the first. On seven scripted nodes with random suspensions, 24 pairs of runs showed no systematic difference in the highest lag.
- **Rejected.** Counting only confirmed times would add a sample interval to every commit. Dropping all samples when a clock steps would let one fast clock stop commit.
- **Limit.** A clock that fails, is repaired and fails again between two of its samples counts as wrong throughout. No protocol can do better: clocks are read one at a time,
  and if each is wrong only while it is read, all readings equal those of a run in which that time has really passed.
