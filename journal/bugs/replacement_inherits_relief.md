# A replacement inherited the relief of its predecessor

- **Found** by an independent model-run test. With 32 nodes or more, the new machine had no LPs for 10 minutes, and status called it slow.
- **Cause.** `Membership` kept the record of faults by index. And each new coordinator started a whole period for each relieved member, so a relief could last forever.
- **Fix.** Another `disk_id` clears the record. A new coordinator counts the period from the node's last report of its problem, which every voter receives.
- **Tests.** `MembershipTest.AReplacementIsNotRelieved` and `AReliefEndsOnTimeUnderAnotherCoordinator`.
- **A regression.** The first fix also cleared the quarantine, so a crash loop with an empty disk rejoined every time. An independent model-run test found that. The quarantine now stays; see `ACrashLoopWithEmptyDisksGetsLongerQuarantines`.
- **Not changed.** A voter that has restarted since that report still starts a whole period, and each new coordinator restarts the 60 s of a demotion.
