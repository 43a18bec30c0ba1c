# One monotonic clock commits the future

Scripts: `clock_jump_commits_future`, `fast_clock_commits_future`.

- **Found by** the model-run test of commit.
- **Symptom.** A jump of the coordinator's clock source put the commit point 599 s ahead. A rate of 1.3 put it up to 1.5 s ahead.
- **Cause.** The cluster's time was one monotonic clock plus an offset, and a difference of over 5 s was blamed on the other clocks.
- **Fix.** Commits, waves, switch times and input times use at most 75 ms past the third-highest time that the voters have reported. Each voter also reports
  its steady time: its wall-clock without the steps since it agreed with the cluster. Three unstepped clocks correct the coordinator by
  any amount. A follower drops a lead of over 2 s at the next recent wave.
- **Tests.** `ClockSourceTest`.
- **Cost.** When samples are over 75 ms apart, as with a `failure_timeout` above 375 ms and slow rounds, the commit point trails by up to 125 ms more; not measured.
- **Remaining.** Such a coordinator can close up to 75 ms of `lateness` early. For followers, see `follower_clock_derives_future_watermarks`.
- **A failed attempt.** At first the bound could fall. With two dead nodes and two late clocks, a wave then carried a time 49 minutes old, and a reading got
  `too_far_ahead` (1 of 20,000 seeds). The bound now only rises, and a wave says when its time is over 1 s behind.
- **Rejected.** A bound by wall-clocks alone stops commits when a time server steps all of them back.
- **Expected failure.** `ClockSourceTest.AJumpOnTheCoordinatorDoesNotShortenLateness`. Commit was 59 ms early with a `lateness` of 200 ms.
  With 1 s, only a fast clock made it early, by 25 ms.
- **Decided since.** [hold-lease.md](../hold-lease.md) has the rule and the tests that replace the remaining case.
