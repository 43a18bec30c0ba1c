# A coordinator on slow links and a paused voter delayed commit by about 12 s

Script: `slow_node_delays_recovery`. The [demotion of silent nodes](../failure-detection.md) has since replaced the fix below. The script, which also counts
the duration of its status requests, then showed 2.2 and 2.3 s on a busy server. `FailoverTest.ASlowAndAPausedControlNodeKeepTheLagBelow2Seconds` has replaced it.

- **Found by** the fault simulator, and repeated on five processes with 200 ms of delay each way.
- **Cause.** The slow coordinator needed over 4 s for its first recovery and 2 s to be found slow. It then ran the recovery that
  relieved it, and resigned 3 s later.
- **Fix.** After a failure it asks the other control nodes whether they form a fast quorum. If their answer is slow, it resigns, and a successor whose
  probe of it is slow too relieves it at once. The highest lag fell from 11.8 and 12.5 s to 4.9, 5.6 and 5.6 s. Resigning without the relief gave 7.6 s.
- **Tests.** `SlowCoordinatorTest`.
- **Cost.** Sixteen small calls after each failure, beside the election. Not measured.
- **Remaining.** Detection takes 0.3 s, the check 0.6 s or more, and the successor's health check 1.5 s. A slow follower gives 3.8 s.
- **Failed attempts.** Resigning once it was found slow left 10.4 and 11.4 s. Resigning after a slow poll made elections collide without end in a scripted
  cluster with two slow nodes and a dead one, where the incumbent had recovered in 6 s.
