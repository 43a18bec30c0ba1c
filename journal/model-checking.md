# Model checking the register and recovery

**Problem.** Some violations need two lost disks and a particular order of five replies. The simulator
reaches such orders rarely, and cannot show that none exists.

**Choice.** Spin, because Debian has it and it needs only a C compiler. There are two models, and each
treats the other as atomic; one model of both was not tried. A request and its reply are one step whose
result may be used at any later time. That covers delay and loss without message queues.

**Fitting recovery into a test.**

| Version of `recovery.pml` | States | Time |
|---|---|---|
| First draft | over 23 million | stopped after 60 s |
| The last epoch only collects reports | 64.0 million | 115 s, hash-compacted |
| No stored copy of each old disk; no restarts with a current disk | 6.3 million | 9 s, hash-compacted |
| Next replicas may report, as the code came to allow | 13.5 million | 25 s |
| Only valid next replicas report | 6.8 million | 12 s |

A restart with a current disk only disables steps, so leaving it out loses no violation. An old disk is
now "whatever the first epoch's primary wrote", which is more than any real disk held. The register has
5.4 million states and takes 15 s.

**Result.** Neither model violated an assertion, so they found no bug. Their value is in the 17 rules
that can be removed: each removal gives a violation within seconds. Crash vectors, and the promise that a
rejoining voter copies from its peers, are checked only here.

**A check that passed for the wrong reason, almost.** One removal was a syntax error. The test noticed only
because it requires the words "assertion violated" and not merely a failure.

**What the models assume.** After the grace period an absent node is counted as a fault. A node that is
healthy, but that the recovering node cannot reach, is absent in that sense. So a partial cut can use up
one of the two faults on a machine that has none of its own.
